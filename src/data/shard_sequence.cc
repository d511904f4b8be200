#include "data/shard_sequence.h"

#include <algorithm>

#include "base/descriptor_limit.h"

namespace farpipe {

ShardSequence::ShardSequence(const std::vector<std::string>& paths) {
  RaiseDescriptorLimit();  // Every shard stays open.
  for (const std::string& path : paths) {
    offsets_.push_back(offsets_.back() + shards_.emplace_back(OpenShard(path)).token_count);
  }
}

size_t ShardSequence::FindShard(int64_t position) const {
  FARPIPE_CHECK(position >= 0 && position < token_count());
  return std::upper_bound(offsets_.begin(), offsets_.end(), position) - offsets_.begin() - 1;
}

void ShardSequence::ReadTokens(int64_t position, std::span<int32_t> output) const {
  while (!output.empty()) {
    const size_t index = FindShard(position);
    const int64_t count = std::min(std::ssize(output), offsets_[index + 1] - position);
    shards_[index].ReadTokens(position - offsets_[index], output.first(count));
    output = output.subspan(count);
    position += count;
  }
}

Digest ShardSequence::ComputeMetadataDigest() const {
  std::vector<int64_t> values;
  for (const Shard& shard : shards_) {
    const struct stat& status = shard.file->status();
    values.insert(values.end(), {static_cast<int64_t>(status.st_ino), status.st_size,
                                 status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                 status.st_ctim.tv_sec, status.st_ctim.tv_nsec, shard.token_count});
  }
  return ComputeDigest(AsBytes(std::span(values)));
}

}  // namespace farpipe
