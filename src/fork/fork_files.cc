#include "fork/fork_files.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>

#include "data/data_pattern.h"
#include "data/file_identity.h"
#include "data/recorded_data.h"
#include "data/source_weights.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

// An earlier release recorded no list, so the run's files are sought among the matches of its own
// patterns, and of the fork's without the last ones.
std::optional<TokenFileList> RecoverFileList(const RunRecord& run, int run_index,
                                             DataConfig fork_data, const DataRecord& record) {
  if (!run.data_digest) return std::nullopt;
  std::vector<DataConfig> candidates = ListDataCandidates(record.directory, {}, run_index);
  candidates.insert(candidates.begin(), ReadOverrides(run.data_overrides).data);
  candidates.insert(candidates.end(), record.tables.begin(), record.tables.end());
  for (; !fork_data.train.empty(); fork_data.train.pop_back()) {
    if (!fork_data.train_weights.empty()) fork_data.train_weights.resize(fork_data.train.size());
    candidates.push_back(fork_data);
  }
  for (const DataConfig& data : candidates) {
    try {
      const RunInputs inputs = OpenWorkerInputs(
          CreateDataConfig({.data = data}, run), record.directory, /*is_existing_run=*/true,
          {.data_digest = run.data_digest, .logs_notes = false});
      if (inputs.dataset->digest() == *run.data_digest) return inputs.dataset->file_list();
    } catch (const Error&) {
      continue;  // The fork may replace data that no longer exists.
    }
  }
  return std::nullopt;
}

// Whether the run at `base_index` precedes the run at `index`, or continues a rollback of its data.
bool IsOutsideBase(const RunHistory& history, int base_index, int index) {
  if (index > base_index) return true;
  const Step step = history.at(index).fork_step;
  const auto is_rollback = [&](const RunRecord& run) {
    return run.fork_step < step ||
           (run.fork_step == step && HasSameData(history.at(run.parent_index), run));
  };
  return std::any_of(history.begin() + index + 1, history.begin() + base_index + 1, is_rollback);
}

// Returns that of the base run first, and those of abandoned runs last. Otherwise later runs
// precede earlier ones.
std::vector<TokenFileList> CollectFileLists(const RunHistory& history, int base_index,
                                            const DataConfig& fork_data, const DataRecord& record) {
  std::vector<TokenFileList> lists = record.file_lists;
  std::vector<int> run_indices(history.size());
  std::iota(run_indices.rbegin(), run_indices.rend(), 0);
  std::ranges::stable_sort(run_indices, {},
                           std::bind_front(IsOutsideBase, std::cref(history), base_index));
  const auto get_rank = [&](const TokenFileList& list) {
    const auto has_data = [&](int index) { return HasData(history[index], list.data_digest); };
    return std::ranges::find_if(run_indices, has_data) - run_indices.begin();
  };
  for (const int index : {base_index, std::max(history.at(base_index).parent_index, 0)}) {
    const auto is_listed = std::bind_front(HasData, std::cref(history.at(index)));
    if (std::ranges::any_of(lists, is_listed, &TokenFileList::data_digest)) continue;
    if (auto list = RecoverFileList(history.at(index), index, fork_data, record)) {
      lists.push_back(std::move(*list));
    }
  }
  std::ranges::stable_sort(lists, {}, get_rank);
  return lists;
}

// New weights may join or divide the sources, and a weight of 0 leaves a pattern's files out.
bool HasBaseTrainingFiles(const DataConfig& table, const std::vector<double>& base_weights,
                          const RunHistory& history, const DataIdentity& data) {
  const std::span<const SourceFiles> base_sources = data.base_file_list.sources;
  if (base_sources.empty()) {
    return std::ranges::all_of(data.mixture, [&](const MixtureSource& source) {
      return std::ranges::any_of(history, [&](const RunRecord& run) {
        return std::ranges::count(run.mixture, source.digest, &MixtureSource::digest) > 0;
      });
    });
  }
  std::vector<std::string> omitted_patterns;
  for (size_t index = 0; index < table.train_weights.size(); ++index) {
    if (table.train_weights[index] == 0) omitted_patterns.push_back(table.train.at(index));
  }
  ptrdiff_t omitted_count = 0;
  for (const SourceFiles& source : base_sources.first(base_sources.size() - 1)) {
    const size_t shared_count = CountSharedFiles(source, data.file_list.sources);
    if (shared_count == 0) {
      ++omitted_count;
    } else if (shared_count < source.files.size() &&
               shared_count +
                       FilterRecordedFiles({&source, 1}, ExpandPatterns(omitted_patterns)).size() <
                   source.files.size()) {
      return false;
    }
  }
  for (size_t index = 0; index < std::min(base_weights.size(), table.train_weights.size());
       ++index) {
    if (base_weights[index] > 0 && table.train_weights[index] == 0) --omitted_count;
  }
  return omitted_count <= 0;
}

void CheckKeptFiles(const DataConfig& table, const RunHistory& history, const RunRecord& base,
                    const KeptSettings& kept, const DataIdentity& data) {
  if (base.mixture.empty()) return;
  const char* name = nullptr;
  if (kept.keeps_validation && HasOtherValidationData(base, data)) {
    name = "data.validation";
  } else if (kept.keeps_train &&
             !(kept.keeps_weights
                   ? std::ranges::equal(data.mixture, base.mixture, {}, &MixtureSource::digest,
                                        &MixtureSource::digest)
                   : HasBaseTrainingFiles(table, kept.base_weights, history, data))) {
    name = "data.train";
  }
  if (name == nullptr) return;
  throw Error(
      "{0} no longer matches the files that the run has read, and the fork does not name it; "
      "restore them, or add --set {0} with the files that the fork should read",
      name);
}

}  // namespace

DataRecord ReadDataRecord(const std::filesystem::path& directory,
                          const InputRecord& worker_inputs) {
  DataRecord record{directory, ParseTokenFileLists(worker_inputs)};
  if (directory.empty()) return record;
  std::ranges::move(ParseTokenFileLists(ReadStoredInputs(directory, InputKind::kTokenFiles)),
                    std::inserter(record.file_lists, record.file_lists.begin()));
  return record;
}

DataIdentity OpenForkFiles(const Config& config, const RunHistory& history, int base_index,
                           const KeptSettings& kept, const DataRecord& record) {
  const RunRecord& base = history.at(base_index);
  if (kept.keeps_weights && !base.mixture.empty() &&
      !HasSourceWeights(base.mixture, config.data.train_weights)) {
    throw Error("the run's data.train_weights is not recorded; add --set data.train_weights");
  }
  const KeptFiles files{kept.keeps_train, kept.keeps_validation,
                        CollectFileLists(history, base_index, config.data, record), base.mixture,
                        std::bind_front(HasData, base)};
  DataIdentity data =
      GetDataIdentity(OpenNewRunInputs(CreateDataConfig(config, base), record.directory, files));
  if (!files.file_lists.empty() && HasData(base, files.file_lists.front().data_digest)) {
    data.base_file_list = files.file_lists.front();
  }
  data.growths = ListGrownSources(files.file_lists, data.file_list);
  CheckKeptFiles(config.data, history, base, kept, data);
  return data;
}

size_t CountSharedFiles(const SourceFiles& source, std::span<const SourceFiles> sources) {
  std::set<FileIdentity> identities;
  for (const SourceFiles& other : sources) {
    if (other.digest == source.digest) return source.files.size();  // It may have other shards.
    for (const TokenFile& file : other.files) identities.insert(GetIdentity(file));
  }
  return std::ranges::count_if(
      source.files, [&](const TokenFile& file) { return identities.contains(GetIdentity(file)); });
}

}  // namespace farpipe
