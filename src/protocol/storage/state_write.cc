#include "protocol/storage/state_write.h"

#include <algorithm>

namespace farpipe {

void StateWrite::Append(SharedBytes bytes) {
  appended_bytes_ += bytes.size();
  if (status_ != Status::kOpen) return;
  queued_bytes_ += bytes.size();
  queue_.push_back(std::move(bytes));
}

bool StateWrite::HasBlock(size_t min_size_bytes) const {
  return !queue_.empty() &&
         (queued_bytes_ >= min_size_bytes || appended_bytes_ == header().state_size_bytes);
}

std::vector<SharedBytes> StateWrite::TakeBlock(size_t max_size_bytes) {
  std::vector<SharedBytes> parts;
  while (!queue_.empty() && max_size_bytes > 0) {
    SharedBytes& front = queue_.front();
    const size_t size_bytes = std::min(front.size(), max_size_bytes);
    parts.push_back(front.GetSlice(0, size_bytes));
    front = front.GetSlice(size_bytes, front.size() - size_bytes);
    if (front.empty()) queue_.pop_front();
    queued_bytes_ -= size_bytes;
    max_size_bytes -= size_bytes;
  }
  return parts;
}

void StateWrite::Close(Status status) {
  if (status_ == Status::kOpen) status_ = status;
  queue_.clear();
  queued_bytes_ = 0;
}

}  // namespace farpipe
