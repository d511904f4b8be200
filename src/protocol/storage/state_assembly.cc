#include "protocol/storage/state_assembly.h"

namespace farpipe {

void StateAssembly::Append(ByteSpan bytes) {
  FARPIPE_CHECK(bytes.size() <= buffer_.size() - appended_bytes_);
  std::copy(bytes.begin(), bytes.end(), &buffer_[appended_bytes_]);
  appended_bytes_ += bytes.size();
  StartHashJob();
}

void StateAssembly::StartHashJob() {
  if (is_hashing_) return;
  const uint64_t hashed_bytes = digest_builder_.GetSize();
  if (hashed_bytes == buffer_.size()) {
    digest_ = digest_builder_.GetDigest();
    context_.has_completion = true;
    return;
  }
  const ByteSpan block = buffer_.span().subspan(hashed_bytes, appended_bytes_ - hashed_bytes);
  if (block.size() < context_.options.disk_block_bytes && appended_bytes_ < buffer_.size()) return;
  is_hashing_ = true;
  context_.host.SubmitCompute({"load", step_},
                              [self = shared_from_this(), block](ThreadPool&) -> Completion {
                                self->digest_builder_.Append(block);
                                return [self] {
                                  self->is_hashing_ = false;
                                  self->StartHashJob();
                                };
                              });
}

}  // namespace farpipe
