#pragma once

#include <algorithm>

#include "protocol/messages/transfer.h"

namespace farpipe {

// How much of one class of chunks this worker may have waiting at the gateway of one link. Every
// chunk and probe carries the position, so lost chunks or credits only delay it.
class LinkWindow {
 public:
  explicit LinkWindow(uint32_t window_bytes) : window_bytes_(window_bytes) {}

  // A new gateway holds none of the earlier chunks.
  void SetGateway(const WorkerName& gateway) {
    if (gateway_ == gateway) return;
    gateway_ = gateway;
    credited_position_ = position_;
  }
  void OnCredit(const LinkCredit& credit) {
    credited_position_ = std::clamp(credit.link_position, credited_position_, position_);
    window_bytes_ = std::max(credit.window_bytes, uint32_t{2});
  }

  bool IsOpen() const { return position_ - credited_position_ < window_bytes_; }
  // One chunk can wait while the credit for the previous one returns.
  size_t GetMaxChunkBytes() const { return window_bytes_ / 2; }
  // Returns the position after the chunk.
  uint64_t AddChunk(size_t size_bytes) { return position_ += size_bytes; }

 private:
  WorkerName gateway_;
  uint32_t window_bytes_;
  uint64_t position_ = 0;
  uint64_t credited_position_ = 0;
};

}  // namespace farpipe
