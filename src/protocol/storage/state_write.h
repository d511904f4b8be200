#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "store/checkpoint_writer.h"

namespace farpipe {

// A state on its way to the disk: the queue between whoever has its bytes and the
// CheckpointManager.
class StateWrite {
 public:
  enum class Status : uint8_t {
    kOpen,
    kSaved,
    kRefused,  // The bytes have another digest.
    kFailed,   // The disk has failed.
    kCancelled,
  };

  StateWrite(const CheckpointHeader& header, StateOrigin origin)
      : writer_(std::make_shared<CheckpointWriter>(header, origin)) {}

  void Append(SharedBytes bytes);
  uint64_t GetAppendedSize() const { return appended_bytes_; }
  uint64_t GetQueuedSize() const { return queued_bytes_; }
  // Whether `min_size_bytes` are queued, or the end of the state is.
  bool HasBlock(size_t min_size_bytes) const;
  // Removes up to `max_size_bytes` from the front of the queue.
  std::vector<SharedBytes> TakeBlock(size_t max_size_bytes);

  // The first call decides the status.
  void Close(Status status);
  Status status() const { return status_; }
  const CheckpointHeader& header() const { return writer_->header(); }
  // For disk jobs.
  const std::shared_ptr<CheckpointWriter>& writer() const { return writer_; }

 private:
  std::shared_ptr<CheckpointWriter> writer_;
  std::deque<SharedBytes> queue_;
  uint64_t appended_bytes_ = 0;
  uint64_t queued_bytes_ = 0;
  Status status_ = Status::kOpen;
};

}  // namespace farpipe
