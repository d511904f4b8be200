#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "data/shard_writer.h"

namespace farpipe {

// Returns whether a document with this hash of its content is validation text.
bool IsHeldOut(uint64_t document_hash, double validation_fraction);

// Divides documents between the shards train_*.bin and val_*.bin of a directory, by IsHeldOut.
// With few documents, that can leave either side far from its share. Finish() then divides them
// again, and cuts a document only if it is more than half of the input. Documents with equal hashes
// are always treated alike.
class CorpusWriter {
 public:
  CorpusWriter(std::filesystem::path directory, const TokenizerIdentity& tokenizer,
               int32_t max_shard_tokens, double validation_fraction, bool has_prompt_flags);

  int64_t train_token_count() const { return writers_.train.token_count(); }
  int64_t validation_token_count() const { return writers_.validation.token_count(); }

  void StartDocument(uint64_t hash);
  void AppendTokens(std::span<const int32_t> tokens);
  // Returns whether a document was cut. Throws Error if either side has no tokens.
  bool Finish();

 private:
  struct Writers {
    ShardWriter train;
    ShardWriter validation;
  };

  struct Document {
    uint64_t hash = 0;
    int64_t token_count = 0;
    int64_t validation_token_count = 0;  // its last tokens
  };

  Writers CreateWriters() const;
  bool IsUnbalanced() const;
  bool AssignValidationTokens();
  void RewriteShards();

  std::filesystem::path directory_;
  TokenizerIdentity tokenizer_;
  int32_t max_shard_tokens_;
  double validation_fraction_;
  bool has_prompt_flags_;
  Writers writers_;
  bool is_held_out_ = false;
  int64_t document_count_ = 0;
  std::vector<Document> documents_;  // the first kMaxListedDocuments
};

}  // namespace farpipe
