#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "data/tokenizer_file.h"

namespace farpipe {

// Writes a token sequence as the llm.c shards <prefix>_000000.bin, <prefix>_000001.bin and so on.
// Methods throw Error if a write fails.
class ShardWriter {
 public:
  // Tokens take 16 bits if the vocabulary allows it and they have no prompt flags, and
  // otherwise 32.
  ShardWriter(std::filesystem::path prefix, const TokenizerIdentity& tokenizer,
              int32_t max_shard_tokens, bool has_prompt_flags = false);

  int64_t token_count() const { return token_count_; }
  const std::vector<std::string>& paths() const { return paths_; }

  void AppendTokens(std::span<const int32_t> tokens);
  // Completes the current shard, if there is one. Call it after the last token.
  void CloseShard();

 private:
  void OpenNextShard();
  void WriteHeader();
  void ThrowIfFailed() const;

  std::filesystem::path prefix_;
  TokenizerIdentity tokenizer_;
  bool has_prompt_flags_;
  int token_size_bytes_;
  int32_t max_shard_tokens_;
  std::vector<std::string> paths_;
  std::ofstream file_;
  int32_t shard_token_count_ = 0;
  int64_t token_count_ = 0;
};

}  // namespace farpipe
