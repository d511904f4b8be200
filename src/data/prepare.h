#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "data/document_tokens.h"
#include "data/passage_reader.h"
#include "data/progress.h"
#include "data/tokenizer_file.h"

namespace farpipe {

struct PrepareOptions {
  std::vector<std::filesystem::path> input_paths;  // files, directories and "-"
  std::filesystem::path output_directory;
  // An existing tokenizer; if empty, one of vocab_size tokens is trained on the input.
  std::filesystem::path tokenizer_path;
  // With tokenizer_path, an upper bound on the model's size, or 0 for none.
  int vocab_size = 0;
  // Trains the tokenizer as release 0.3.1 did, to rebuild an existing corpus. It is off because
  // llama.cpp adds that space for Qwen models anyway (journal/bug-t205-other-consumers.md).
  bool omits_leading_space = false;
  GivenDocumentTokens document_tokens;
  bool parses_special_tokens = false;  // see DocumentTokens
  // These two need a tokenizer.json.
  std::vector<std::string> added_special_tokens;
  std::filesystem::path chat_template_path;
  ReadOptions reading;
  double validation_fraction = 0.01;
  int32_t max_shard_tokens = 100'000'000;
  int thread_count = 1;
  bool overwrite = false;
};

struct PrepareResult {
  TokenizerIdentity tokenizer;
  int32_t start_of_document_id = -1;
  int32_t separator_id = -1;               // follows each document that no other token delimits
  std::vector<std::string> skipped_paths;  // see InputListing
  int64_t empty_file_count = 0;
  bool is_world_readable_input = true;
  int64_t document_count = 0;
  int64_t text_bytes = 0;
  int64_t train_token_count = 0;
  int64_t validation_token_count = 0;
  int64_t answer_token_count = 0;  // of chats
  // The end token, if a document spells it out and it was encoded as ordinary text.
  std::string unparsed_token;
  bool has_cut_document = false;  // see CorpusWriter
};

// Writes the tokenizer, train_*.bin and val_*.bin. With tokenizer_path, the input is read once,
// unless it can contain the start or end token. The output does not depend on thread_count, and
// memory does not grow with the input. If it throws Error, existing output is unchanged. It is
// accessible only to those who can read every input.
PrepareResult PrepareCorpus(const PrepareOptions& options, const ProgressCallback& report_progress);

}  // namespace farpipe
