#include <CLI/CLI.hpp>
#include <memory>

#include "base/terminal_text.h"
#include "cli/commands.h"
#include "cli/model_options.h"
#include "data/tokenizer_merge.h"
#include "inference/export.h"

namespace farpipe {
namespace {

struct ExportOptions {
  ModelOptions model;
  std::string tokenizer_path;
  std::string output_directory;
  std::string dtype = "fp32";
};

void WriteExport(const ExportOptions& options, const StoredModel& model) {
  const CommittedStep& step = model.step;
  const std::optional<TokenizerFile> tokenizer = model.SelectTokenizer(options.tokenizer_path);
  const bool is_bf16 = options.dtype == "bf16" || options.dtype == "bfloat16";
  ExportModel(step, tokenizer, is_bf16 ? ExportType::kBf16 : ExportType::kFp32,
              options.output_directory,
              options.model.ComputeDeniedOutputModes(options.output_directory));
  const bool has_tokenizer = tokenizer && (!tokenizer->content.empty() ||
                                           tokenizer->source_files.contains(kVocabularyFileName));
  PrintEscaped("exported step {} to {}{}\n", step.record.step, options.output_directory,
               has_tokenizer ? "" : ", without a tokenizer: pass --tokenizer to include one");
}

// A running job may delete its newest commit before the last stage is read.
void RunExport(const ExportOptions& options) {
  constexpr int kMaxAttemptCount = 3;
  StoredModel model = options.model.LoadModel(StateLoading::kOnDemand);
  for (int attempt = 1;; ++attempt) {
    try {
      return WriteExport(options, model);
    } catch (const StateUnavailableError&) {
      if (options.model.step > 0 || attempt == kMaxAttemptCount) throw;
      const Step failed_step = model.step.record.step;
      model = options.model.LoadModel(StateLoading::kOnDemand);
      if (model.step.record.step == failed_step) throw;
    }
  }
}

}  // namespace

void AddExportCommand(CLI::App& app) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App* command =
      app.add_subcommand("export", "Writes a commit as a Hugging Face transformers model");
  command->footer(
      "Examples:\n  farpipe export runs/main --output models/main\n"
      "  farpipe export 10.0.0.5:7400 --secret-file secret --step 300 --output models/300");
  AddModelOptions(*command, options->model);
  AddTokenizerOption(*command, options->tokenizer_path);
  command->add_option("--output", options->output_directory, "A new or empty directory")
      ->type_name("DIR")
      ->required();
  command->add_option("--dtype", options->dtype, "The type of the stored weights")
      ->check(CLI::IsMember({"fp32", "bf16", "float32", "bfloat16"}))
      ->capture_default_str();
  command->callback([options] { RunExport(*options); });
}

}  // namespace farpipe
