#include "cli/model_options.h"

#include <CLI/CLI.hpp>

#include "base/permissions.h"
#include "base/url_check.h"
#include "client/run_locator.h"
#include "data/added_token_lists.h"
#include "data/added_tokens.h"
#include "data/tokenizer_merge.h"
#include "data/vocabulary.h"
#include "inference/run_tokenizer.h"
#include "model/fingerprint.h"
#include "stage/run_inputs.h"
#include "store/run_directory.h"
#include "store/step_selection.h"
#include "trainer/run_report.h"

namespace farpipe {

std::vector<CheckpointSource> ModelOptions::ListSources() const {
  std::vector<CheckpointSource> holders;
  for (const std::string& source : sources) {
    if (IsSourceArchive(source)) continue;
    const std::vector<CheckpointSource> found =
        secret_file.empty() ? ListDirectorySources(source) : ListWorkerSources(source, secret_file);
    holders.insert(holders.end(), found.begin(), found.end());
  }
  if (secret_file.empty()) {
    std::vector<std::filesystem::path> directories;
    std::ranges::transform(holders, std::back_inserter(directories), &CheckpointSource::name);
    CheckNewestRunIsKnown(directories);
  }
  return holders;
}

StoredModel ModelOptions::LoadModel(StateLoading loading) const {
  SelectVerifiedIsa();
  StoredModel model{.record_directories = sources};
  std::vector<CheckpointSource> holders = ListSources();
  for (std::string& source : model.record_directories) {
    if (!IsSourceArchive(source)) continue;
    std::shared_ptr<const SourceArchive>& archive = model.archives[source];
    if (!archive) archive = std::make_shared<const SourceArchive>(source);
    holders.push_back({source, std::bind_front(&SourceArchive::AnswerQuery, archive),
                       [archive] { return ReadInputRecord(archive->record_directory()); }});
    source = archive->record_directory();
  }
  std::vector<CheckpointSource> input_sources;
  for (const std::string& source : model.record_directories) {
    if (!secret_file.empty()) break;
    input_sources.push_back(
        {.name = source, .read_inputs = [&source] { return ReadInputRecord(source); }});
  }
  input_sources.insert(input_sources.end(), holders.begin(), holders.end());
  TokenizerCollector collector(std::move(input_sources));
  model.step =
      LoadCommittedStep(holders, step > 0 ? std::optional(Step(step)) : std::nullopt, run, loading);
  auto [tokenizer, error] =
      collector.FindTokenizer(model.step, [&] { return model.IdentifyDataTokenizer(); });
  model.tokenizer = std::move(tokenizer);
  model.tokenizer_error = std::move(error);
  return model;
}

void ModelOptions::ComputeWithModel(const std::function<void(const StoredModel&)>& compute) const {
  if (std::ranges::all_of(sources, IsSourceArchive)) {
    return compute(LoadModel(StateLoading::kOnDemand));
  }
  if (step > 0 || !secret_file.empty()) return compute(LoadModel(StateLoading::kAll));
  try {
    compute(LoadModel(StateLoading::kOnDemand));
  } catch (const StateUnavailableError&) {
    compute(LoadModel(StateLoading::kAll));
  }
}

mode_t ModelOptions::ComputeDeniedOutputModes(const std::filesystem::path& output_path) const {
  if (!secret_file.empty()) return ComputeDeniedModes(secret_file, output_path);
  mode_t modes = 0;
  for (const std::string& source : sources) {
    if (IsSourceArchive(source) && !IsS3Url(source))
      modes |= ComputeDeniedModes(source, output_path);
  }
  for (const CheckpointSource& source : ListSources()) {
    const StoreReader reader(GetPosixFileSystem(), source.name);
    modes |= ComputeDeniedModes(reader.GetDirectory() / kCheckpointDirectoryName, output_path);
    for (const RunDirectory& stored : ListRunDirectories(reader.file_system(), source.name)) {
      modes |= ComputeDeniedModes(stored.path / kCheckpointDirectoryName, output_path);
    }
  }
  return modes;
}

DataConfig StoredModel::ReadRecordedData() const {
  for (const std::filesystem::path directory : record_directories) {
    const std::filesystem::path path = directory / kResolvedConfigName;
    if (IsDirectoryTarget(directory) && exists(path)) return ReadConfig(path, {}).data;
  }
  return {};
}

DataTokenizer StoredModel::IdentifyDataTokenizer() const {
  // No release that lacked the copy has written an archive.
  if (archives.size() == record_directories.size()) return {};
  try {
    const RunInputs inputs = OpenRunInputs(
        {.definition = step.definition, .data = ReadRecordedData()}, record_directories.front());
    if (inputs.run_id == step.run_id) return inputs.dataset->tokenizer();
  } catch (const Error&) {
    // The model remains usable without its data.
  }
  return {};
}

std::optional<TokenizerFile> StoredModel::SelectTokenizer(const std::string& given_path) const {
  if (given_path.empty() && !tokenizer_error.empty()) throw Error("{}", tokenizer_error);
  std::optional<TokenizerFile> recorded = tokenizer.file;
  const FileContents checkpoint_files = TakeCheckpointFiles(recorded);
  // A fork may have added chats with the checkpoint's tokenizer.json to data of another file.
  if (recorded && recorded->ParsesSpecialTokens() &&
      recorded->source_files.contains(kTokenizerJsonFileName)) {
    const std::string& source = recorded->source_files.at(kTokenizerJsonFileName);
    if (recorded->content != source) recorded->content = MergeAddedTokens(source, *recorded);
  }
  if (recorded) RemoveUntrainedTokens(*recorded);
  if (given_path.empty()) return recorded ? recorded : tokenizer.file;
  TokenizerFile given = ReadTokenizerFile(given_path);
  RestorePreparedContent(tokenizer.FindDigest(), given);
  if (tokenizer.DiffersFrom({.file = given})) {
    throw Error("{} is not the tokenizer of this run{}", given_path,
                recorded ? ", which is " + recorded->name : "'s data");
  }
  // Only the user knows which of a checkpoint's two files encoded the tokens of another pipeline.
  if (recorded && !recorded->document_tokens && !tokenizer.identity &&
      recorded->IsJson() != given.IsJson()) {
    recorded->name = given.name;
    recorded->content = given.IsJson() ? MergeAddedTokens(given.content, *recorded) : given.content;
  }
  if (recorded && (HasTokenizerSources(recorded->source_files) || given.source_files.empty())) {
    return recorded;
  }
  if (const FileContents& files = recorded ? recorded->source_files : checkpoint_files;
      !files.empty()) {
    MergeCheckpointSettings(files, std::nullopt, given);
  }
  if (recorded && recorded->document_tokens) {
    given.document_tokens = recorded->document_tokens;
  } else if (tokenizer.identity && tokenizer_error.empty()) {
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
      .add_option(
          "SOURCE", options.sources,
          "The output directory of train or launch, workers' state directories, an archive, or the "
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
