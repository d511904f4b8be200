#include "data/dataset.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <string_view>
#include <utility>

#include "data/corpus_directory.h"
#include "data/data_pattern.h"
#include "data/mixture_record.h"
#include "data/source_weights.h"
#include "data/tokenizer_record.h"
#include "data/window_order.h"

namespace farpipe {
namespace {

// Returns the stride nearest above count / golden ratio that is coprime to `count`. Its multiples
// visit all of [0, count), and every prefix of them is close to evenly spaced.
uint64_t ChooseSpreadingStride(uint64_t count) {
  auto stride = static_cast<uint64_t>((__uint128_t{count} * 0x9e3779b97f4a7c15ULL) >> 64);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

void AppendWindow(const TokenStream& stream, int64_t position, const SamplingSettings& settings,
                  PromptFlags flags, std::vector<int32_t>& tokens) {
  const size_t row_size = settings.sequence_length + 1;
  tokens.resize(tokens.size() + row_size);
  const std::span<int32_t> row = std::span(tokens).last(row_size);
  stream.ReadTokens(position, row);
  if (flags == PromptFlags::kKept) return;
  for (int32_t& token : row) token &= ~kPromptFlag;
}

void CheckTokenCount(int64_t token_count, std::string_view name, const SamplingSettings& settings) {
  if (token_count > settings.sequence_length) return;
  throw Error("{} has {} tokens, but training.sequence_length ({}) needs at least {}", name,
              token_count, settings.sequence_length, settings.sequence_length + 1);
}

void CheckFilesAreDistinct(const std::vector<Shard>& shards, std::string_view setting_name) {
  std::set<std::string> file_ids;
  for (const Shard& shard : shards) {
    if (file_ids.insert(shard.file->GetFileId()).second) continue;
    throw Error("{} matches {} twice, which would repeat its tokens; name each file once",
                setting_name, shard.file->name());
  }
}

void CheckDisjoint(const std::vector<Shard>& train, const std::vector<Shard>& validation) {
  std::map<std::string, std::string> names;
  for (const Shard& shard : validation) names[shard.file->GetFileId()] = shard.file->name();
  for (const Shard& shard : train) {
    if (const auto entry = names.find(shard.file->GetFileId()); entry != names.end()) {
      throw Error(
          "data.train and data.validation both match {}{}; validation must be held out from "
          "training",
          shard.file->name(), entry->second == shard.file->name() ? "" : ", as " + entry->second);
    }
  }
}

// Files whose first `position` tokens are equal.
struct EqualPrefixGroup {
  int64_t position = 0;
  std::vector<const Shard*> train;
  std::vector<const Shard*> validation;
};

// Appends those parts of `group` to `groups` that have one key and files of both kinds.
template <typename KeyFunction>
void SplitGroup(const EqualPrefixGroup& group, int64_t position, KeyFunction get_key,
                std::vector<EqualPrefixGroup>& groups) {
  std::map<std::decay_t<std::invoke_result_t<KeyFunction, const Shard&>>, EqualPrefixGroup> parts;
  for (const Shard* shard : group.validation) parts[get_key(*shard)].validation.push_back(shard);
  for (const Shard* shard : group.train) {
    if (const auto part = parts.find(get_key(*shard)); part != parts.end()) {
      part->second.train.push_back(shard);
    }
  }
  for (auto& [key, part] : parts) {
    part.position = position;
    if (!part.train.empty()) groups.push_back(std::move(part));
  }
}

// Reads each file at most once, and only up to its first difference from those of the other kind.
void CheckValidationIsNoCopy(std::span<const Shard> train, const std::vector<Shard>& validation) {
  constexpr int64_t kBlockTokens = 4096;
  EqualPrefixGroup all_files;
  for (const Shard& shard : train) all_files.train.push_back(&shard);
  for (const Shard& shard : validation) {
    if (shard.token_count > 0) all_files.validation.push_back(&shard);
  }
  std::vector<EqualPrefixGroup> groups;
  SplitGroup(all_files, 0, std::mem_fn(&Shard::token_count), groups);
  while (!groups.empty()) {
    const EqualPrefixGroup group = std::move(groups.back());
    groups.pop_back();
    const Shard& held_out = *group.validation.front();
    std::vector<int32_t> tokens(std::min(kBlockTokens, held_out.token_count - group.position));
    if (tokens.empty()) {
      throw Error(
          "{} of data.validation has the same tokens as {} of data.train; validation must be held "
          "out from training",
          held_out.file->name(), group.train.front()->file->name());
    }
    const auto read_block_digest = [&](const Shard& shard) {
      shard.ReadTokens(group.position, tokens);
      return ComputeDigest(AsBytes(std::span(tokens)));
    };
    SplitGroup(group, group.position + std::ssize(tokens), read_block_digest, groups);
  }
}

void CheckDirectories(const DataSources& sources) {
  for (const auto* patterns : {&sources.train_patterns, &sources.validation_patterns}) {
    for (const std::string& pattern : *patterns) {
      for (const std::string& directory : ExpandPatternDirectory(pattern)) {
        CheckCorpusIsComplete(directory);
      }
    }
  }
}

}  // namespace

bool HasCommits(const std::filesystem::path& directory) {
  std::error_code error;
  std::vector<std::filesystem::path> paths = {directory / "commits", directory / "commits.jsonl"};
  for (const auto& run : std::filesystem::directory_iterator(directory / "runs", error)) {
    paths.push_back(run.path() / "commits");
  }
  return std::ranges::any_of(paths, [&](const std::filesystem::path& path) {
    return !std::filesystem::is_empty(path, error) && !error;
  });
}

FileSelection MatchDataFiles(const DataSources& sources) {
  CheckDirectories(sources);
  FileSelection selection;
  if (!sources.train_weights.empty()) {
    if (sources.train_weights.size() != sources.train_patterns.size()) {
      throw Error("data.train_weights has {} entries, but data.train has {}",
                  sources.train_weights.size(), sources.train_patterns.size());
    }
    const std::vector<uint64_t> weights = QuantizeSourceWeights(sources.train_weights);
    for (size_t i = 0; i < weights.size(); ++i) {
      if (weights[i] == 0) continue;
      selection.push_back(
          {fmt::format("data.train[{}]", i), {sources.train_patterns[i]}, weights[i]});
    }
  } else if (!sources.train_patterns.empty()) {
    selection.push_back({"data.train", sources.train_patterns});
  }
  selection.push_back({"data.validation", sources.validation_patterns});
  for (SourcePaths& source : selection) source.paths = ExpandPatterns(source.patterns);
  return selection;
}

Dataset::Dataset(std::vector<Source> sources, TokenStream validation, DataTokenizer tokenizer,
                 const SamplingSettings& settings)
    : sources_(std::move(sources)),
      validation_(std::move(validation)),
      tokenizer_(std::move(tokenizer)),
      settings_(settings) {
  FARPIPE_CHECK(settings.sequence_length > 0 && settings.microbatch_size > 0);
  for (const Source& source : sources_) mixture_.push_back({source.stream.digest(), source.weight});
  digest_ = ComputeDigestWith(mixture_);
}

Digest ComputeDataDigest(const Mixture& mixture, Digest validation_digest) {
  std::vector<Digest> digests;
  for (const auto& [digest, weight] : mixture) {
    digests.push_back(digest);
    if (mixture.size() > 1) digests.push_back({.low = weight});
  }
  digests.push_back(validation_digest);
  return ComputeDigest(AsBytes(std::span(digests)));
}

Dataset Dataset::Open(const DataSources& sources, const SamplingSettings& settings,
                      const ProgressCallback& report_progress) {
  return OpenFiles(sources, MatchDataFiles(sources), settings, report_progress);
}

Dataset Dataset::OpenFiles(const DataSources& sources, const FileSelection& selection,
                           const SamplingSettings& settings,
                           const ProgressCallback& report_progress) {
  // Every check that needs no tokens comes before the long read.
  std::vector<std::pair<ShardSequence, uint64_t>> weighted_files;
  std::vector<Shard> shards;
  for (const SourcePaths& source : std::span(selection).first(selection.size() - 1)) {
    const ShardSequence& files = weighted_files.emplace_back(source.paths, source.weight).first;
    CheckTokenCount(files.token_count(), source.setting_name, settings);
    shards.insert(shards.end(), files.shards().begin(), files.shards().end());
  }
  ShardSequence validation(selection.back().paths);
  if (!sources.validation_patterns.empty()) {
    CheckTokenCount(validation.token_count(), "data.validation", settings);
  }
  CheckDisjoint(shards, validation.shards());
  const size_t train_shard_count = shards.size();
  shards.insert(shards.end(), validation.shards().begin(), validation.shards().end());
  DataTokenizer tokenizer = IdentifyTokenizer(shards, settings.vocab_size);
  // Earlier releases lacked these checks, so they spare data that the run has already used.
  const std::map<Digest, Mixture> used_data = sources.record_directory.empty()
                                                  ? std::map<Digest, Mixture>()
                                                  : ReadMixtureRecords(sources.record_directory);
  // Releases before 0.3.0 did not record which data a run has used.
  const bool may_be_new_data = !sources.record_directory.empty() &&
                               (!used_data.empty() || !HasCommits(sources.record_directory));
  std::string new_data_error;
  try {
    ResolveRunTokenizer(sources.record_directory, sources.checkpoint_directory, tokenizer);
    if (may_be_new_data) {
      for (const auto& source : weighted_files) {
        CheckFilesAreDistinct(source.first.shards(), "data.train");
      }
      CheckFilesAreDistinct(validation.shards(), "data.validation");
      CheckCorporaAgree(shards);
      CheckRunAddedTokens(sources.record_directory, tokenizer);
      CheckValidationIsNoCopy(std::span(shards).first(train_shard_count), validation.shards());
    }
  } catch (const RemoteReadError&) {
    throw;
  } catch (const Error& error) {
    if (sources.record_directory.empty() ||
        ContradictsRecord(sources.record_directory, tokenizer)) {
      throw;
    }
    if (!sources.is_existing_run) new_data_error = error.what();
  }
  if (!new_data_error.empty() && used_data.empty()) throw NewDataError("{}", new_data_error);

  const auto open_stream = [&](ShardSequence& files) {
    return TokenStream(std::move(files), settings.vocab_size,
                       {sources.record_directory, sources.peer_inputs, sources.max_download_bytes},
                       report_progress);
  };
  std::vector<Source> train;
  train.reserve(weighted_files.size());
  for (auto& [files, weight] : weighted_files) train.push_back({open_stream(files), weight});
  Dataset dataset(std::move(train), open_stream(validation), std::move(tokenizer), settings);
  if (!new_data_error.empty() && !used_data.contains(dataset.digest())) {
    throw NewDataError("{}", new_data_error);
  }
  dataset.lineage_ = sources.lineage;
  dataset.file_list_ = dataset.ListFiles(sources);
  return dataset;
}

Dataset Dataset::CreateFromTokens(std::vector<int32_t> train_tokens,
                                  std::vector<int32_t> validation_tokens,
                                  const SamplingSettings& settings) {
  CheckTokenCount(std::ssize(train_tokens), "data.train", settings);
  CheckTokenCount(std::ssize(validation_tokens), "data.validation", settings);
  return {{{TokenStream(std::move(train_tokens))}},
          TokenStream(std::move(validation_tokens)),
          {},
          settings};
}

int64_t Dataset::train_token_count() const {
  int64_t count = 0;
  for (const Source& source : sources_) count += source.stream.token_count();
  return count;
}

TokenFileList Dataset::ListFiles(const DataSources& sources) const {
  std::vector<TokenFileList> lists;
  if (!sources.record_directory.empty()) {
    lists = ParseTokenFileLists(ReadStoredInputs(sources.record_directory, InputKind::kTokenFiles));
  }
  if (sources.peer_inputs) {
    std::ranges::move(ParseTokenFileLists(*sources.peer_inputs), std::back_inserter(lists));
  }
  for (const TokenFileList& list : lists) {
    bool has_layout = list.data_digest == digest_;
    for (size_t index = 0; has_layout && index < list.sources.size(); ++index) {
      has_layout = HasRecordedLayout(GetStream(index).files(), list.sources[index]);
    }
    if (has_layout) return list;
  }
  TokenFileList list{digest_};
  for (size_t index = 0; index <= sources_.size(); ++index) {
    list.sources.push_back(ListSourceFiles(GetStream(index)));
  }
  return list;
}

std::set<std::filesystem::path> Dataset::SaveIndexes(const std::filesystem::path& directory) const {
  std::filesystem::create_directory(GetIndexDirectory(directory));
  std::set<std::filesystem::path> paths = {validation_.SaveIndex(directory)};
  for (const Source& source : sources_) paths.insert(source.stream.SaveIndex(directory));
  return paths;
}

void Dataset::SaveRecord(const std::filesystem::path& directory) const {
  const bool lacks_chat_settings = std::ranges::any_of(sources_, [](const Source& source) {
    return LacksChatSettings(source.stream.files().shards());
  });
  UpdateTokenizerRecord(directory, lineage_, &tokenizer_, lacks_chat_settings);
  WriteTokenFileList(directory, file_list_);
  WriteMixtureRecord(directory, digest_, mixture_);
  const std::set<std::filesystem::path> paths = SaveIndexes(directory);
  for (const auto& entry : std::filesystem::directory_iterator(GetIndexDirectory(directory))) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() == ".blocks" && !paths.contains(path)) std::filesystem::remove(path);
  }
}

Dataset::Window Dataset::LocateTrainingWindow(uint64_t sequence_index) const {
  const SourceRow row =
      LocateRow(mixture_, settings_.mixture_start, settings_.sequence_length, sequence_index);
  const TokenStream& stream = sources_[row.source_index].stream;
  return {&stream,
          LocateWindow(row, stream.token_count(), settings_.sequence_length, settings_.seed)};
}

bool Dataset::PrefetchSequences(uint64_t first_sequence_index, int count, bool is_urgent) const {
  bool has_begun = true;
  for (int i = 0; i < count; ++i) {
    const auto [stream, position] = LocateTrainingWindow(first_sequence_index + i);
    if (!stream->PrefetchTokens(position, settings_.sequence_length + 1, is_urgent))
      has_begun = false;
  }
  return has_begun;
}

// A replica usually gets the same microbatches in the next step. After a wrong prediction, its
// share has changed, and probably includes the next microbatch too.
void Dataset::ReadAhead(uint64_t first_sequence_index, int count) const {
  if (std::ranges::none_of(sources_, &TokenStream::is_remote, &Source::stream)) return;
  if (!PrefetchSequences(first_sequence_index, count, /*is_urgent=*/true)) {
    PrefetchSequences(first_sequence_index + count, count, /*is_urgent=*/false);
  }
  PrefetchSequences(first_sequence_index + settings_.sequences_per_step, count,
                    /*is_urgent=*/false);
}

std::vector<int32_t> Dataset::ReadTrainingSequences(uint64_t first_sequence_index, int count,
                                                    PromptFlags flags) const {
  FARPIPE_CHECK(!sources_.empty());
  ReadAhead(first_sequence_index, count);
  std::vector<int32_t> tokens;
  for (int i = 0; i < count; ++i) {
    const auto [stream, position] = LocateTrainingWindow(first_sequence_index + i);
    AppendWindow(*stream, position, settings_, flags, tokens);
  }
  return tokens;
}

std::vector<int32_t> Dataset::ReadValidationMicrobatch(Microbatch microbatch,
                                                       PromptFlags flags) const {
  FARPIPE_CHECK(microbatch.value() >= 0 && validation_.token_count() > 0);
  const uint64_t window_count = CountWindows(validation_.token_count(), settings_.sequence_length);
  const uint64_t stride = ChooseSpreadingStride(window_count);
  const auto locate_window = [&](int index) {
    const uint64_t row =
        static_cast<uint64_t>(microbatch.value()) * settings_.microbatch_size + index;
    return static_cast<int64_t>(__uint128_t{row} * stride % window_count) *
           settings_.sequence_length;
  };
  constexpr int kReadAheadRowCount = 8;
  for (int i = 0; validation_.is_remote() && i < settings_.microbatch_size + kReadAheadRowCount;
       ++i) {
    validation_.PrefetchTokens(locate_window(i), settings_.sequence_length + 1,
                               /*is_urgent=*/i < settings_.microbatch_size);
  }
  std::vector<int32_t> tokens;
  for (int i = 0; i < settings_.microbatch_size; ++i) {
    AppendWindow(validation_, locate_window(i), settings_, flags, tokens);
  }
  return tokens;
}

}  // namespace farpipe
