#pragma once

// Token files: llm.c shards, Megatron .bin/.idx pairs, NumPy arrays and nanoGPT's headerless .bin.
// docs/formats.md describes the layouts.

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "data/data_file.h"
#include "data/tokenizer_file.h"

namespace farpipe {

// In a file of chats, this bit is set in each token that is not part of an assistant's answer. The
// digests of the data cover it, and Dataset removes it.
inline constexpr int32_t kPromptFlag = 1 << 30;

// The tokens of one file.
struct Shard {
  std::shared_ptr<const DataFile> file;
  int64_t offset_bytes = 0;  // of the first token
  int64_t token_count = 0;
  int token_size_bytes = 2;  // 1, 2, 4 or 8
  bool is_signed = false;    // of 1 or 2 bytes; wider tokens are always read as signed
  bool is_big_endian = false;
  std::vector<int64_t> column_major_shape;  // empty if the tokens are stored in their order
  std::optional<TokenizerIdentity> tokenizer;
  bool has_prompt_flags = false;

  // Clamps 64-bit values to the range of the output. Throws Error if the file has become shorter.
  void ReadTokens(int64_t position, std::span<int32_t> output,
                  ReadMode mode = ReadMode::kCached) const;
};

// Opens a token file and detects its format. Throws Error if it is malformed or truncated, or holds
// something other than tokens.
Shard OpenShard(const std::filesystem::path& path);

using LlmcHeader = std::array<int32_t, 256>;

// Returns the header of an llm.c shard whose tokens have `token_size_bytes` (2 or 4). Prompt
// flags need 4.
LlmcHeader CreateLlmcHeader(int token_size_bytes, int32_t token_count,
                            const std::optional<TokenizerIdentity>& tokenizer = std::nullopt,
                            bool has_prompt_flags = false);

}  // namespace farpipe
