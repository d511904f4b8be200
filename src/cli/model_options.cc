#include "cli/model_options.h"

#include <CLI/CLI.hpp>

#include "model/fingerprint.h"
#include "stage/run_inputs.h"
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

DataTokenizer ModelOptions::IdentifyRunTokenizer(const CommittedStep& step) const {
  for (const std::string& source : sources) {
    if (auto file = FindRecordedTokenizer(source)) return {.file = std::move(file)};
  }
  // The run has no copy, so the tokenizer beside its data counts if that data is unchanged.
  try {
    const RunInputs inputs =
        OpenRunInputs({.definition = step.definition, .data = ReadRecordedData()}, sources.front());
    if (inputs.run_id == step.run_id) return inputs.dataset->tokenizer();
  } catch (const Error&) {
    // The model remains usable without its data.
  }
  return {};
}

std::unique_ptr<Tokenizer> ModelOptions::LoadRunTokenizer(const CommittedStep& step,
                                                          const std::string& given_path) const {
  const DataTokenizer known = IdentifyRunTokenizer(step);
  const std::optional<Digest> digest = known.FindDigest();
  std::optional<TokenizerFile> file = known.file;
  if (!given_path.empty()) {
    const TokenizerFile given = ReadTokenizerFile(given_path);
    if (digest && *digest != given.ComputeContentDigest()) {
      throw Error("{} is not the tokenizer of this run{}", given_path,
                  file ? ", which is " + file->name : "'s data");
    }
    if (!file || !given.config.empty()) file = given;
  }
  if (!file) return nullptr;
  auto tokenizer = LoadTokenizer(*file);
  // Models pad their vocabulary, but by less than this share.
  constexpr int kPaddingDivisor = 8;
  const int vocab_size = step.definition.model.vocab_size;
  if (tokenizer->GetVocabSize() > vocab_size ||
      (!digest && tokenizer->GetVocabSize() < vocab_size - vocab_size / kPaddingDivisor)) {
    throw Error("{} has {} tokens, but the run's model.vocab_size is {}", file->name,
                tokenizer->GetVocabSize(), vocab_size);
  }
  return tokenizer;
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
      .add_option(
          "--tokenizer", path,
          "A SentencePiece model or a tokenizer.json; default: the one that the run recorded")
      ->check(CLI::ExistingFile);
}

}  // namespace farpipe
