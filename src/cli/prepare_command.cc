#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "data/prepare.h"

namespace farpipe {
namespace {

// Prints a line to stderr when the phase changes, and then at intervals.
class ProgressPrinter {
 public:
  void operator()(std::string_view phase, int64_t processed_bytes, int64_t total_bytes) {
    const Clock::time_point now = Clock::now();
    if (phase != phase_) {
      phase_ = phase;
      phase_start_ = last_line_time_ = now;
      fmt::print(stderr, "{}\n", phase);
    }
    if (now - last_line_time_ < kInterval) return;
    last_line_time_ = now;
    const double megabytes = static_cast<double>(processed_bytes) / 1e6;
    const double rate = megabytes / std::chrono::duration<double>(now - phase_start_).count();
    std::string line = fmt::format("{}: {:.0f} MB, {:.1f} MB/s", phase, megabytes, rate);
    if (total_bytes > 0) {
      line += fmt::format(", {}%, {:.0f} s left", 100 * processed_bytes / total_bytes,
                          static_cast<double>(total_bytes - processed_bytes) / 1e6 / rate);
    }
    fmt::print(stderr, "{}\n", line);
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kInterval{5};

  std::string phase_;
  Clock::time_point phase_start_;
  Clock::time_point last_line_time_;
};

void RunPrepare(const PrepareOptions& options) {
  if (options.vocab_size == 0 && options.tokenizer_path.empty()) {
    throw Error("prepare needs --vocab-size to train a tokenizer, or --tokenizer to use one");
  }
  const PrepareResult result = PrepareCorpus(options, ProgressPrinter());
  fmt::print("{}: {} training and {} validation tokens from {} bytes of text; vocabulary size {}\n",
             options.output_directory.string(), result.train_token_count,
             result.validation_token_count, result.text_bytes, result.vocab_size);
  if (result.has_cut_document) {
    fmt::print("one document is most of the input, so its end is validation text\n");
  }
}

}  // namespace

void AddPrepareCommand(CLI::App& app) {
  constexpr int kMaxInt = std::numeric_limits<int>::max();
  const auto options = std::make_shared<PrepareOptions>();
  CLI::App* command =
      app.add_subcommand("prepare", "Converts text to a tokenizer and token shards");
  command->footer(
      "Example:\n  farpipe prepare books.txt web.jsonl --vocab-size 4096 --output data/corpus");
  command
      ->add_option("FILE", options->input_paths,
                   "UTF-8 text: one document per file, or per line of a .jsonl or .json file")
      ->required();
  command
      ->add_option("--output", options->output_directory,
                   "Directory for tokenizer.model, train_*.bin and val_*.bin")
      ->required();
  command->add_option("--vocab-size", options->vocab_size, "Maximum number of distinct tokens")
      ->check(CLI::Range(1, 1 << 20));
  command
      ->add_option("--tokenizer", options->tokenizer_path,
                   "Use this SentencePiece model instead of training one")
      ->check(CLI::ExistingFile);
  command->add_option("--text-field", options->text_field, "JSON field that holds the document")
      ->capture_default_str();
  command
      ->add_option("--validation-fraction", options->validation_fraction,
                   "Share of the text that is held out for validation")
      ->check(CLI::Range(1e-6, 0.5))
      ->capture_default_str();
  command->add_option("--shard-tokens", options->max_shard_tokens, "Maximum tokens per shard")
      ->check(CLI::Range(1, kMaxInt))
      ->capture_default_str();
  AddThreadsOption(*command, options->thread_count);
  command->add_flag("--overwrite", options->overwrite,
                    "Replace the corpus in the output directory");
  command->callback([options] { RunPrepare(*options); });
}

}  // namespace farpipe
