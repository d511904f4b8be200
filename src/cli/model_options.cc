#include "cli/model_options.h"

#include <CLI/CLI.hpp>

#include "base/permissions.h"
#include "client/run_locator.h"
#include "data/added_token_lists.h"
#include "data/added_tokens.h"
#include "data/tokenizer_merge.h"
#include "data/tokenizer_record.h"
#include "data/vocabulary.h"
#include "model/fingerprint.h"
#include "stage/run_inputs.h"
#include "store/run_directory.h"
#include "store/step_selection.h"
#include "trainer/run_report.h"

namespace farpipe {
namespace {

std::optional<TokenizerFile> SelectRunFile(const DataTokenizer& record, Digest run_key) {
  const TokenizerFile* file = record.FindRunFile(run_key);
  return file != nullptr ? *file : record.file;
}

// Returns the settings of one run. Reads `sources` only while `record`, which has a file, and those
// read so far are partial or have missed that run.
TokenizerFile CollectRunSettings(DataTokenizer record, const std::vector<CheckpointSource>& sources,
                                 Digest run_key) {
  const TokenizerFile first_file = record.file.value();
  std::optional<TokenizerFile> partial_file;
  std::optional<TokenizerFile> stale_file;
  for (auto source = sources.begin();; record = FindRecordedTokenizer({*source++})) {
    if (const TokenizerFile* file = record.FindRunFile(run_key)) {
      if (!record.is_partial) return *file;
      if (!partial_file) partial_file = *file;
    } else if (!record.is_partial && !stale_file) {
      stale_file = record.file;
    }
    if (source == sources.end()) break;
  }
  if (!stale_file) return partial_file.value_or(first_file);
  if (partial_file) MergeCorpusSettings(*partial_file, *stale_file);
  return *stale_file;
}

// Up to release 0.3.0, a record that lacks the initial weights' settings is not marked as partial.
void AdoptChatTemplate(const std::vector<CheckpointSource>& sources, Digest run_key,
                       TokenizerFile& file) {
  for (const CheckpointSource& source : sources) {
    if (!ReadChatTemplates(file).empty()) return;
    std::optional<TokenizerFile> other = SelectRunFile(FindRecordedTokenizer({source}), run_key);
    if (!other || ReadChatTemplates(*other).empty()) continue;
    MergeCorpusSettings(file, *other);
    file = std::move(*other);
  }
}

}  // namespace

std::vector<CheckpointSource> ModelOptions::ListSources() const {
  std::vector<CheckpointSource> holders;
  for (const std::string& source : sources) {
    const std::vector<CheckpointSource> found =
        secret_file.empty() ? ListDirectorySources(source) : ListWorkerSources(source, secret_file);
    holders.insert(holders.end(), found.begin(), found.end());
  }
  return holders;
}

StoredModel ModelOptions::LoadModel() const {
  SelectVerifiedIsa();
  const std::vector<CheckpointSource> holders = ListSources();
  // The tokenizer comes first, because running workers may exit during a long download.
  std::vector<CheckpointSource> tokenizer_sources;
  for (const std::string& source : sources) {
    if (!secret_file.empty()) break;
    tokenizer_sources.push_back(
        {.name = source, .read_tokenizer = [&source] { return ReadRecordedTokenizer(source); }});
  }
  tokenizer_sources.insert(tokenizer_sources.end(), holders.begin(), holders.end());
  DataTokenizer tokenizer = FindRecordedTokenizer(tokenizer_sources);
  CommittedStep committed =
      LoadCommittedStep(holders, step > 0 ? std::optional(Step(step)) : std::nullopt, run);
  if (!tokenizer.file) {
    DataTokenizer of_data = IdentifyDataTokenizer(committed);
    if (of_data.FindDigest()) tokenizer = std::move(of_data);
  }
  const Digest run_key = ComputeLineageKey(committed.definition);
  if (tokenizer.file && !tokenizer.run_keys.empty()) {
    tokenizer.file = CollectRunSettings(tokenizer, tokenizer_sources, run_key);
  }
  if (tokenizer.file && !committed.definition.origin.initial_weights_digest.empty()) {
    AdoptChatTemplate(tokenizer_sources, run_key, *tokenizer.file);
  }
  return {std::move(committed), std::move(tokenizer)};
}

mode_t ModelOptions::ComputeDeniedOutputModes(const std::filesystem::path& output_path) const {
  if (!secret_file.empty()) return ComputeDeniedModes(secret_file, output_path);
  mode_t modes = 0;
  for (const CheckpointSource& source : ListSources()) {
    const StoreReader reader(GetPosixFileSystem(), source.name);
    modes |= ComputeDeniedModes(reader.GetDirectory() / kCheckpointDirectoryName, output_path);
    for (const RunDirectory& stored : ListRunDirectories(reader.file_system(), source.name)) {
      modes |= ComputeDeniedModes(stored.path / kCheckpointDirectoryName, output_path);
    }
  }
  return modes;
}

DataConfig ModelOptions::ReadRecordedData() const {
  for (const std::filesystem::path directory : sources) {
    const std::filesystem::path path = directory / kResolvedConfigName;
    if (IsDirectoryTarget(directory) && exists(path)) return ReadConfig(path, {}).data;
  }
  return {};
}

DataTokenizer ModelOptions::IdentifyDataTokenizer(const CommittedStep& step) const {
  try {
    const RunInputs inputs =
        OpenRunInputs({.definition = step.definition, .data = ReadRecordedData()}, sources.front());
    if (inputs.run_id == step.run_id) return inputs.dataset->tokenizer();
  } catch (const Error&) {
    // The model remains usable without its data.
  }
  return {};
}

std::optional<TokenizerFile> StoredModel::SelectTokenizer(const std::string& given_path) const {
  std::optional<TokenizerFile> recorded = tokenizer.file;
  // A fork may have added chats with the checkpoint's tokenizer.json to data of another file.
  if (recorded && recorded->ParsesSpecialTokens() &&
      recorded->source_files.contains(kTokenizerJsonFileName)) {
    const std::string& source = recorded->source_files.at(kTokenizerJsonFileName);
    if (recorded->content != source) recorded->content = MergeAddedTokens(source, *recorded);
  }
  if (recorded) RemoveUntrainedTokens(*recorded);
  if (given_path.empty()) return recorded;
  TokenizerFile given = ReadTokenizerFile(given_path);
  RestorePreparedContent(tokenizer.FindDigest(), given);
  if (tokenizer.DiffersFrom({.file = given})) {
    throw Error("{} is not the tokenizer of this run{}", given_path,
                tokenizer.file ? ", which is " + tokenizer.file->name : "'s data");
  }
  if (tokenizer.file && (!tokenizer.file->source_files.empty() || given.source_files.empty())) {
    return recorded;
  }
  if (recorded && recorded->document_tokens) {
    given.document_tokens = recorded->document_tokens;
  } else if (tokenizer.identity) {
    AdoptDocumentTokens(*tokenizer.identity, given);
  }
  RemoveUntrainedTokens(given);
  // Models pad their vocabulary, but by less than this share.
  constexpr int kPaddingDivisor = 8;
  const int vocab_size = step.definition.model.vocab_size;
  const int token_count = Vocabulary(given).GetSize();
  if ((token_count > vocab_size && !FitsWithoutAddedTokens(given, vocab_size)) ||
      (!tokenizer.FindDigest() && token_count < vocab_size - vocab_size / kPaddingDivisor)) {
    throw Error("{} has {} tokens, but the run's model.vocab_size is {}", given_path, token_count,
                vocab_size);
  }
  return given;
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
  command.add_option("--run", options.run, kRunOptionHelp)->type_name("ID|INDEX");
}

void AddTokenizerOption(CLI::App& command, std::string& path) {
  command
      .add_option(
          "--tokenizer", path,
          "A SentencePiece model or a tokenizer.json; default: the one that the run recorded")
      ->check(CLI::ExistingFile);
}

}  // namespace farpipe
