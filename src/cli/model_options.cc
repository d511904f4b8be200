#include "cli/model_options.h"

#include <CLI/CLI.hpp>
#include <regex>

#include "model/fingerprint.h"
#include "trainer/run_report.h"

namespace farpipe {

CommittedStep ModelOptions::Load() const {
  SelectVerifiedIsa();
  std::vector<CheckpointSource> holders;
  for (const std::string& source : sources) {
    const std::vector<CheckpointSource> found =
        secret_file.empty() ? ListDirectorySources(source) : ListWorkerSources(source, secret_file);
    holders.insert(holders.end(), found.begin(), found.end());
  }
  return LoadCommittedStep(holders, step > 0 ? std::optional(Step(step)) : std::nullopt);
}

DataConfig ModelOptions::ReadRecordedData() const {
  for (const std::filesystem::path directory : sources) {
    const std::filesystem::path path = directory / kResolvedConfigName;
    if (std::filesystem::exists(path)) return ReadConfig(path, {}).data;
  }
  return {};
}

std::optional<std::filesystem::path> ModelOptions::FindTokenizer(
    const std::string& given_path) const {
  if (!given_path.empty()) return given_path;
  for (const std::string& pattern : ReadRecordedData().train) {
    std::filesystem::path path = std::regex_replace(pattern, std::regex(R"(\\(.))"), "$1");
    if (std::filesystem::exists(path.replace_filename("tokenizer.model"))) return path;
  }
  return std::nullopt;
}

void AddModelOptions(CLI::App& command, ModelOptions& options) {
  command
      .add_option("SOURCE", options.sources,
                  "The output directory of train or launch, workers' state directories, or the "
                  "address of any running worker")
      ->required();
  command.add_option("--secret-file", options.secret_file, "The run's secret, for an address")
      ->type_name("FILE");
  command.add_option("--step", options.step, "A retained commit; default: the newest")
      ->check(CLI::PositiveNumber);
}

void AddTokenizerOption(CLI::App& command, std::string& path) {
  command
      .add_option("--tokenizer", path,
                  "A SentencePiece model; default: tokenizer.model beside the training data")
      ->check(CLI::ExistingFile);
}

}  // namespace farpipe
