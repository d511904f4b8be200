#pragma once

// Token files: llm.c shards, Megatron .bin/.idx pairs and nanoGPT's headerless .bin.
// docs/formats.md describes the layouts.

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "base/bytes.h"

namespace farpipe {

// The little-endian tokens of one file, without its header.
struct Shard {
  std::string name;  // for error messages
  SharedBytes tokens;
  int token_size_bytes = 2;  // 2 (unsigned) or 4 (signed)
  bool is_mapped = false;    // `tokens` is a mapped file, whose pages do not stay resident

  int64_t GetTokenCount() const { return static_cast<int64_t>(tokens.size()) / token_size_bytes; }
  void ReadTokens(int64_t position, std::span<int32_t> output) const;
};

// Maps a token file and detects its format. Throws Error if it is malformed or truncated.
Shard OpenShard(const std::filesystem::path& path);

using LlmcHeader = std::array<int32_t, 256>;

// Returns the header of an llm.c shard whose tokens have `token_size_bytes` (2 or 4).
LlmcHeader CreateLlmcHeader(int token_size_bytes, int32_t token_count);

}  // namespace farpipe
