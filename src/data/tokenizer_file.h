#pragma once

// Tokenizers as files. Nothing here needs a tokenizer library.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/digest.h"

namespace farpipe {

inline constexpr const char* kSentencePieceFileName = "tokenizer.model";
inline constexpr const char* kTokenizerJsonFileName = "tokenizer.json";
inline constexpr const char* kTokenizerConfigFileName = "tokenizer_config.json";
inline constexpr const char* kModelConfigFileName = "config.json";
inline constexpr const char* kGenerationConfigFileName = "generation_config.json";
// What WriteTokenizerFile adds for TokenizerFile::document_tokens and source_files.
inline constexpr const char* kDocumentTokensFileName = "document_tokens.json";
inline constexpr const char* kTokenizerSourceDirectoryName = "tokenizer_source";
inline constexpr const char* kChatTemplateDirectoryName = "additional_chat_templates";
inline constexpr size_t kMaxTokenizerBytes = size_t{256} << 20;

// Whether ReadSourceFiles reads a file of this name.
bool IsTokenizerSourceFile(const std::string& name);

// The tokens around each document, where -1 stands for none, and whether it can hold others.
struct DocumentTokens {
  int32_t start_id = -1;
  int32_t end_id = -1;
  bool parses_special_tokens = false;  // Their spelling in a text is the token. Needs IsJson().
  std::set<int32_t> other_end_ids;     // Those of a run's other corpora.
  FARPIPE_FIELDS(start_id, end_id, parses_special_tokens, other_end_ids)
};

// Tokens that start or end every document and occur nowhere else, or -1.
struct DocumentDelimiters {
  int32_t start_id = -1;
  int32_t end_id = -1;
  FARPIPE_FIELDS(start_id, end_id)
};

// The rest of a corpus's DocumentTokens, and its delimiters.
struct DocumentLayout {
  int32_t start_id = -1;
  bool parses_special_tokens = false;
  DocumentDelimiters delimiters;
  FARPIPE_FIELDS(start_id, parses_special_tokens, delimiters)
};

// The content of files, by relative path.
using FileContents = std::map<std::string, std::string>;

// A SentencePiece model or a Hugging Face tokenizer.json.
struct TokenizerFile {
  std::string name;  // for error messages
  std::string content;
  std::string config;  // the tokenizer_config.json beside a tokenizer.json
  // The unchanged files from which transformers loads this tokenizer, and the config.json and
  // generation_config.json of its model. Empty unless it came from such a directory.
  FileContents source_files;
  std::optional<DocumentTokens> document_tokens;  // if `prepare` chose them
  FARPIPE_FIELDS(name, content, config, source_files, document_tokens)

  bool IsJson() const;
  bool ParsesSpecialTokens() const {
    return document_tokens && document_tokens->parses_special_tokens;
  }
  Digest ComputeContentDigest() const;
  // Whether `digest` is that of the content, or of the same tokenizer in the other format.
  bool MatchesDigest(Digest digest) const;
};

// What `prepare` records in each shard about the tokenizer that wrote it.
struct TokenizerIdentity {
  Digest digest;  // of the file's content
  int32_t vocab_size = 0;
  int32_t end_of_document_id = -1;
  std::optional<DocumentLayout> layout;  // absent up to release 0.3.0
  FARPIPE_FIELDS(digest, vocab_size, end_of_document_id, layout)

  DocumentDelimiters GetDelimiters() const {
    return layout ? layout->delimiters : DocumentDelimiters{.end_id = end_of_document_id};
  }
};

// Returns the files of `directory` that belong to TokenizerFile::source_files. Throws Error.
FileContents ReadSourceFiles(const std::filesystem::path& directory);
// Whether `files` suffice for transformers' AutoTokenizer to select a class.
bool HasTokenizerSettings(const FileContents& files);
// Writes in place, and syncs the files and their directories.
void WriteFileContents(const FileContents& files, const std::filesystem::path& directory);

// Reads the tokenizer at `path`, with the settings that transformers or WriteTokenizerFile put
// beside it. Throws Error.
TokenizerFile ReadTokenizerFile(const std::filesystem::path& path);
// The same for a directory that only WriteTokenizerFile wrote to.
TokenizerFile ReadStoredTokenizerFile(const std::filesystem::path& path);

// Returns the path of the tokenizer.model, or else of the tokenizer.json, in `directory`.
std::optional<std::filesystem::path> FindTokenizerFile(const std::filesystem::path& directory);

// FindTokenizerFile finds the result only once it is complete.
void WriteTokenizerFile(const TokenizerFile& file, const std::filesystem::path& directory);

}  // namespace farpipe
