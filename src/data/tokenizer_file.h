#pragma once

// Tokenizers as files. Nothing here needs a tokenizer library.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/digest.h"

namespace farpipe {

inline constexpr const char* kSentencePieceFileName = "tokenizer.model";
inline constexpr const char* kTokenizerJsonFileName = "tokenizer.json";
inline constexpr const char* kTokenizerConfigFileName = "tokenizer_config.json";

// A SentencePiece model or a Hugging Face tokenizer.json.
struct TokenizerFile {
  std::string name;  // for error messages
  std::string content;
  // A tokenizer.json does not say which token ends a document; its tokenizer_config.json does.
  std::string config;

  bool IsJson() const;
  // Returns eos_token of `config`, or nothing. Throws Error if `config` is malformed.
  std::string ReadEndToken() const;
  void SetEndToken(const std::string& token);
  Digest ComputeContentDigest() const;
};

// What `prepare` records in each shard about the tokenizer that wrote it.
struct TokenizerIdentity {
  Digest digest;  // of the file's content
  int32_t vocab_size = 0;
  int32_t end_of_document_id = -1;
};

// Also reads the tokenizer_config.json beside a tokenizer.json, if there is one. Throws Error.
TokenizerFile ReadTokenizerFile(const std::filesystem::path& path);

// Returns the path of the tokenizer.model, or else of the tokenizer.json, in `directory`.
std::optional<std::filesystem::path> FindTokenizerFile(const std::filesystem::path& directory);

// Writes the files that FindTokenizerFile and ReadTokenizerFile read.
void WriteTokenizerFile(const TokenizerFile& file, const std::filesystem::path& directory);

}  // namespace farpipe
