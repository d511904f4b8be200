#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace farpipe {

struct PrepareOptions {
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path output_directory;
  // An existing SentencePiece model; if empty, one of vocab_size tokens is trained on the input.
  std::filesystem::path tokenizer_path;
  // With tokenizer_path, an upper bound on the model's size, or 0 for none.
  int vocab_size = 0;
  std::string text_field = "text";
  double validation_fraction = 0.01;
  int32_t max_shard_tokens = 100'000'000;
  int thread_count = 1;
  bool overwrite = false;
};

struct PrepareResult {
  int vocab_size = 0;
  int64_t text_bytes = 0;
  int64_t train_token_count = 0;
  int64_t validation_token_count = 0;
  bool has_cut_document = false;  // see CorpusWriter
};

// Receives the name of the current phase and the bytes of text that it has processed.
// `total_bytes` is 0 while it is unknown.
using ProgressCallback =
    std::function<void(std::string_view phase, int64_t processed_bytes, int64_t total_bytes)>;

// Writes tokenizer.model, train_*.bin and val_*.bin. The output does not depend on thread_count,
// and memory does not grow with the input. If it throws Error, existing output is unchanged.
PrepareResult PrepareCorpus(const PrepareOptions& options, const ProgressCallback& report_progress);

}  // namespace farpipe
