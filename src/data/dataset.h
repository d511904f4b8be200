#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/ids.h"
#include "data/token_stream.h"

namespace farpipe {

// The part of a run's definition that decides which tokens form a microbatch.
struct SamplingSettings {
  uint64_t seed = 0;
  int vocab_size = 0;
  int microbatch_count = 1;  // per step
  int microbatch_size = 1;   // sequences
  int sequence_length = 0;
};

// The training and validation tokens of a run. Immutable and thread-safe; copies share the tokens.
//
// A microbatch is [microbatch_size][sequence_length + 1] token IDs: of each row, the first
// sequence_length are the inputs and the last sequence_length are the targets.
class Dataset {
 public:
  // Maps the shards that match the glob patterns, and reads them once. Throws Error, naming the
  // file and the cause, for a pattern without a match, a malformed or truncated shard, a token that
  // is not below vocab_size, or fewer than sequence_length + 1 tokens. Without validation patterns,
  // there are no validation microbatches.
  static Dataset Open(const std::vector<std::string>& train_patterns,
                      const std::vector<std::string>& validation_patterns,
                      const SamplingSettings& settings);

  // The same for tokens in memory.
  static Dataset CreateFromTokens(std::vector<int32_t> train_tokens,
                                  std::vector<int32_t> validation_tokens,
                                  const SamplingSettings& settings);

  // Covers the two token sequences, but not their paths, file formats or division into shards.
  const Digest& digest() const { return digest_; }
  int64_t train_token_count() const { return train_.token_count(); }
  int64_t validation_token_count() const { return validation_.token_count(); }

  // Depends only on the tokens, the settings and the arguments. Each epoch visits every window of
  // sequence_length targets once, in an order keyed by the seed and the epoch. `step` is >= 1.
  std::vector<int32_t> ReadTrainingMicrobatch(Step step, Microbatch microbatch) const;

  // Independent of the seed. Any microbatches 0..n-1 are spread over the whole validation set, and
  // repeat a window only once all windows are used.
  std::vector<int32_t> ReadValidationMicrobatch(Microbatch microbatch) const;

 private:
  Dataset(TokenStream train, TokenStream validation, const SamplingSettings& settings);

  TokenStream train_;
  TokenStream validation_;
  SamplingSettings settings_;
  Digest digest_;
};

}  // namespace farpipe
