#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "data/shard.h"

namespace farpipe {

// The concatenation of shards, addressed by token position. Immutable and thread-safe.
class ShardSequence {
 public:
  // Throws Error as OpenShard does.
  explicit ShardSequence(const std::vector<std::string>& paths);

  const std::vector<Shard>& shards() const { return shards_; }
  int64_t token_count() const { return offsets_.back(); }
  int64_t SumFileSizes() const;
  bool HasRemoteFile() const;

  // Copies the tokens from `position` onward; the range may span shards.
  void ReadTokens(int64_t position, std::span<int32_t> output,
                  ReadMode mode = ReadMode::kCached) const;

  size_t FindShard(int64_t position) const;
  int64_t GetShardStart(size_t shard_index) const { return offsets_[shard_index]; }

  // Returns a digest of the files' versions, which any write changes.
  Digest ComputeMetadataDigest() const;

 private:
  std::vector<Shard> shards_;
  std::vector<int64_t> offsets_ = {0};  // position of each shard's first token, then the total
};

}  // namespace farpipe
