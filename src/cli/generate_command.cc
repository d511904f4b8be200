#include <CLI/CLI.hpp>
#include <memory>

#include "base/log_output.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/model_options.h"
#include "data/added_tokens.h"
#include "data/json_tokenizer.h"
#include "data/tokenizer_export.h"
#include "inference/generate.h"

namespace farpipe {
namespace {

struct GenerateOptions {
  ModelOptions model;
  SamplingOptions sampling;
  std::string tokenizer_path;
  std::string prompt;
  int thread_count = 1;
};

void RunGenerate(const GenerateOptions& options, const StoredModel& stored) {
  std::optional<TokenizerFile> file = stored.SelectTokenizer(options.tokenizer_path);
  if (!file || file->content.empty())
    throw Error("the tokenizer of this run is not recorded; pass --tokenizer");
  const std::optional<std::string> rules =
      FindExportRulesForPrompt(*file, GetTokenizerUse(stored.step.definition), options.prompt);
  // The settings may list added tokens that have no embedding.
  const int vocab_size = stored.step.definition.model.vocab_size;
  if (file->IsJson()) file->content = TruncateAddedTokens(file->content, vocab_size);
  const std::unique_ptr<Tokenizer> tokenizer =
      rules ? LoadParsingTokenizer(*file, TruncateAddedTokens(*rules, vocab_size))
            : LoadTokenizer(*file);
  ThreadPool pool(options.thread_count);
  const std::string warning =
      GenerateText(CollectModelTensors(stored.step), *tokenizer, options.prompt, options.sampling,
                   pool, [](std::string_view text) {
                     fmt::print("{}", text);
                     std::fflush(stdout);
                   });
  fmt::print("\n");
  std::fflush(stdout);
  if (!warning.empty()) LogToStderr("farpipe: warning: {}", warning);
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  const auto options = std::make_shared<GenerateOptions>();
  SamplingOptions& sampling = options->sampling;
  CLI::App* command = app.add_subcommand("generate", "Samples text from a commit");
  command->footer("Example:\n  farpipe generate runs/main --prompt 'The kernel' --max-tokens 100");
  AddModelOptions(*command, options->model);
  AddTokenizerOption(*command, options->tokenizer_path);
  command->add_option("--prompt", options->prompt, "The start of the document");
  command->add_option("--max-tokens", sampling.max_token_count, "Tokens to add at most")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command->add_option("--temperature", sampling.temperature, "0 takes the most likely token")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  command->add_option("--top-k", sampling.top_k, "Candidates per token; 0 keeps all")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command->add_option("--seed", sampling.seed, "Equal seeds give equal text")
      ->capture_default_str();
  AddThreadsOption(*command, options->thread_count);
  command->callback([options] {
    options->model.ComputeWithModel(
        [&](const StoredModel& model) { RunGenerate(*options, model); });
  });
}

}  // namespace farpipe
