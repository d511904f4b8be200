#include "data/shard_sequence.h"

#include <algorithm>

#include "base/descriptor_limit.h"
#include "data/open_file_limit.h"
#include "data/remote_file.h"

namespace farpipe {

ShardSequence::ShardSequence(const std::vector<std::string>& paths) {
  RaiseDescriptorLimit();
  for (const std::string& path : paths) {
    PrefetchHeaders(paths, shards_.size());
    Shard& shard = shards_.emplace_back(OpenShard(path));
    shard.file = ApplyOpenFileLimit(std::move(shard.file));
    offsets_.push_back(offsets_.back() + shard.token_count);
  }
}

int64_t ShardSequence::SumFileSizes() const {
  int64_t size_bytes = 0;
  for (const Shard& shard : shards_) size_bytes += shard.file->size_bytes();
  return size_bytes;
}

bool ShardSequence::HasRemoteFile() const {
  return std::ranges::any_of(shards_,
                             [](const Shard& shard) { return IsS3Url(shard.file->name()); });
}

size_t ShardSequence::FindShard(int64_t position) const {
  FARPIPE_CHECK(position >= 0 && position < token_count());
  return std::upper_bound(offsets_.begin(), offsets_.end(), position) - offsets_.begin() - 1;
}

void ShardSequence::ReadTokens(int64_t position, std::span<int32_t> output, ReadMode mode) const {
  while (!output.empty()) {
    const size_t index = FindShard(position);
    const int64_t count = std::min(std::ssize(output), offsets_[index + 1] - position);
    shards_[index].ReadTokens(position - offsets_[index], output.first(count), mode);
    output = output.subspan(count);
    position += count;
  }
}

Digest ShardSequence::ComputeMetadataDigest() const {
  std::vector<int64_t> values;
  for (const Shard& shard : shards_) {
    std::ranges::copy(shard.file->ListVersionValues(), std::back_inserter(values));
    values.push_back(shard.token_count);
  }
  return ComputeDigest(AsBytes(std::span(values)));
}

}  // namespace farpipe
