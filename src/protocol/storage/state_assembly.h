#pragma once

#include <memory>
#include <optional>

#include "kernels/buffer.h"
#include "protocol/context.h"

namespace farpipe {

// A received state in the buffer that the replica will compute from, so a joiner needs neither
// further memory nor a working disk. Compute jobs hash it while it arrives.
class StateAssembly : public std::enable_shared_from_this<StateAssembly> {
 public:
  StateAssembly(Context& context, Step step, uint64_t state_size_bytes)
      : context_(context), step_(step), buffer_(state_size_bytes) {}

  void Append(ByteSpan bytes);
  uint64_t GetAppendedSize() const { return appended_bytes_; }
  // Empty until the state is complete and hashed.
  const std::optional<Digest>& digest() const { return digest_; }
  SharedBytes GetBytes() const { return {shared_from_this(), buffer_.span()}; }

 private:
  void StartHashJob();

  Context& context_;
  Step step_;
  Buffer<uint8_t> buffer_;
  uint64_t appended_bytes_ = 0;
  bool is_hashing_ = false;
  DigestBuilder digest_builder_;  // Belongs to the job while `is_hashing_`.
  std::optional<Digest> digest_;
};

}  // namespace farpipe
