#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "data/shard.h"

namespace farpipe {

// The concatenation of shards, addressed by token position. Immutable and thread-safe.
class TokenStream {
 public:
  explicit TokenStream(std::vector<Shard> shards);

  // Opens the matches of each glob pattern in byte order of their paths. Throws Error if a pattern
  // matches no file.
  static TokenStream OpenPatterns(const std::vector<std::string>& patterns);

  bool has_shards() const { return !shards_.empty(); }
  int64_t token_count() const { return offsets_.back(); }

  // Copies the tokens from `position` onward; the range may span shards.
  void ReadTokens(int64_t position, std::span<int32_t> output) const;

  // Reads every token, in parallel, and returns the digest of the sequence. Throws Error, naming
  // the shard and the position, for the first token outside [0, vocab_size).
  Digest VerifyTokens(int vocab_size) const;

 private:
  size_t FindShard(int64_t position) const;

  std::vector<Shard> shards_;
  std::vector<int64_t> offsets_;  // position of each shard's first token, then the total
};

}  // namespace farpipe
