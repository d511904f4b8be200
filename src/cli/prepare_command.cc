#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>
#include <memory>

#include "base/error.h"
#include "base/log_output.h"
#include "base/terminal_text.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "data/prepare.h"

namespace farpipe {
namespace {

struct PrepareArguments {
  PrepareOptions options;
  bool skips_bad_lines = false;
};

void RunPrepare(const PrepareArguments& arguments) {
  constexpr int64_t kMaxPrintedBadLines = 10;
  PrepareOptions options = arguments.options;
  if (options.vocab_size == 0 && options.tokenizer_path.empty()) {
    throw Error("prepare needs --vocab-size to train a tokenizer, or --tokenizer to use one");
  }
  int64_t bad_line_count = 0;
  if (arguments.skips_bad_lines) {
    options.reading.report_bad_line = [&](const std::string& message) {
      if (++bad_line_count <= kMaxPrintedBadLines)
        LogToStderr("skipped {}", message.substr(0, message.rfind("; ")));
    };
  }
  const PrepareResult result = PrepareCorpus(options, ProgressPrinter(true));
  PrintEscaped(
      "{}: {} training and {} validation tokens from {} bytes of text; vocabulary size {}\n",
      options.output_directory.string(), result.train_token_count, result.validation_token_count,
      result.text_bytes, result.tokenizer.vocab_size);
  const int32_t end_id = result.tokenizer.end_of_document_id;
  PrintEscaped("documents: {}; end-of-document token: {}\n", result.document_count,
               end_id >= 0 ? std::to_string(end_id) : "none");
  if (result.start_of_document_id >= 0) {
    PrintEscaped("start-of-document token: {}\n", result.start_of_document_id);
  }
  if (result.separator_id >= 0) {
    PrintEscaped("the end token occurs inside documents too, so token {} separates them\n",
                 result.separator_id);
  }
  if (result.answer_token_count > 0) {
    PrintEscaped("answers: {} tokens; training.assistant_only_loss = true trains on those alone\n",
                 result.answer_token_count);
  }
  if (!result.skipped_paths.empty()) {
    PrintEscaped("repeated, hidden, special or metadata files skipped: {}, such as {}\n",
                 result.skipped_paths.size(), result.skipped_paths.front());
  }
  if (result.empty_file_count > 0) PrintEscaped("empty text files: {}\n", result.empty_file_count);
  if (!result.unparsed_token.empty()) {
    PrintEscaped(
        "the input spells out {}, which stays text; rendered chats need --parse-special-tokens\n",
        result.unparsed_token);
  }
  if (!result.is_world_readable_input) {
    PrintEscaped("other users cannot read an input, so they cannot read the output either\n");
  }
  if (arguments.skips_bad_lines) PrintEscaped("bad lines skipped: {}\n", bad_line_count);
  if (result.has_cut_document) {
    PrintEscaped("one document is most of the input, so its end is validation text\n");
  }
}

}  // namespace

void AddPrepareCommand(CLI::App& app) {
  constexpr int kMaxInt = std::numeric_limits<int>::max();
  const auto arguments = std::make_shared<PrepareArguments>();
  PrepareOptions* options = &arguments->options;
  CLI::App* command =
      app.add_subcommand("prepare", "Converts text to a tokenizer and token shards");
  command->footer(
      "Example:\n  farpipe prepare books.txt web.jsonl --vocab-size 4096 --output data/corpus");
  command
      ->add_option("FILE", options->input_paths,
                   "Text, JSON Lines or Parquet, directories of them, or - for standard input; "
                   "gzip and zstd are decompressed")
      ->required();
  command
      ->add_option("--output", options->output_directory,
                   "Directory for the tokenizer, train_*.bin and val_*.bin")
      ->required();
  command->add_option("--vocab-size", options->vocab_size, "Maximum number of distinct tokens")
      ->check(CLI::Range(1, 1 << 20));
  CLI::Option* tokenizer =
      command->add_option("--tokenizer", options->tokenizer_path,
                          "Use this SentencePiece model or tokenizer.json instead of training one");
  command
      ->add_flag("--no-leading-space", options->omits_leading_space,
                 "Train a tokenizer that puts no space before a document, as release 0.3.1 did")
      ->excludes(tokenizer);
  command->add_option_function<std::string>(
      "--start-token",
      [options](const std::string& token) { options->document_tokens.start_token = token; },
      "The token that starts a document, or '' for none; default: the one that transformers adds");
  command->add_option_function<std::string>(
      "--end-token",
      [options](const std::string& token) { options->document_tokens.end_token = token; },
      "The token that ends a document; default: that of the tokenizer's model");
  command->add_flag("--parse-special-tokens", options->parses_special_tokens,
                    "Encode a special token that a document spells out as that token, as for "
                    "rendered chats; by default it stays text");
  command
      ->add_option("--add-special-token", options->added_special_tokens,
                   "Adds this special token to the tokenizer; may be repeated")
      ->type_name("TEXT")
      ->allow_extra_args(false);
  command
      ->add_option("--chat-template", options->chat_template_path,
                   "A Jinja template that replaces the tokenizer's")
      ->check(CLI::ExistingFile);
  static const std::map<std::string, TextFormat> kFormats = {{"auto", TextFormat::kAutomatic},
                                                             {"text", TextFormat::kPlainText},
                                                             {"jsonl", TextFormat::kJsonLines},
                                                             {"chat", TextFormat::kChats}};
  command
      ->add_option_function<std::string>(
          "--format",
          [options](const std::string& name) { options->reading.format = kFormats.at(name); },
          "text: a document per file; jsonl: per line; chat: a list of messages per line or row; "
          "default: by name and content")
      ->check(CLI::IsMember(kFormats));
  command->add_flag("--skip-bad-lines", arguments->skips_bad_lines,
                    "Skip and count lines that are not UTF-8, are not JSON or lack the field");
  command
      ->add_option("--text-field", options->reading.text_field,
                   "JSON field or Parquet column that holds the document")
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
  command->callback([arguments] { RunPrepare(*arguments); });
}

}  // namespace farpipe
