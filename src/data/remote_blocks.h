#pragma once

// The blocks of a TokenStream whose files are in a bucket. The cache holds them by their digests,
// and only after it has checked them.

#include <memory>
#include <vector>

#include "data/shard_sequence.h"

namespace farpipe {

struct RemoteBlock {
  std::shared_ptr<const ShardSequence> files;
  int64_t position = 0;
  int64_t token_count = 0;
  Digest digest;
};

// Returns the block's tokens, or none if the files have other tokens. Waits for the
// end of an outage, unless ReportRemoteOutages was called.
std::vector<int32_t> LoadRemoteBlock(const RemoteBlock& block);
// Returns whether the block is already cached or loading.
bool PrefetchRemoteBlock(const RemoteBlock& block, bool is_urgent);
void CacheRemoteBlock(Digest digest, std::span<const int32_t> tokens);

// Makes LoadRemoteBlock throw RemoteOutageError, in a process that can give its work to another.
void ReportRemoteOutages();

}  // namespace farpipe
