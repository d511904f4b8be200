#include "fork/fork_data.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "data/data_pattern.h"
#include "data/file_identity.h"
#include "data/tokenizer_merge.h"
#include "data/tokenizer_record.h"
#include "fork/data_description.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

constexpr const char* kTrainName = "data.train";
constexpr const char* kWeightsName = "data.train_weights";
constexpr const char* kValidationName = "data.validation";

using Patterns = std::vector<std::string> DataConfig::*;

std::span<const SourceFiles> GetSources(const TokenFileList& list, Patterns setting) {
  const std::span<const SourceFiles> sources = list.sources;
  if (sources.empty()) return {};
  return setting == &DataConfig::validation ? sources.last(1) : sources.first(sources.size() - 1);
}

size_t CountFiles(std::span<const SourceFiles> sources) {
  size_t count = 0;
  for (const SourceFiles& source : sources) count += source.files.size();
  return count;
}

class DataSelector {
 public:
  DataSelector(const ForkRequest& request, const RunHistory& history, ForkChanges& changes)
      : request_(request), history_(history), changes_(changes) {}

  void SelectData() {
    changes_.config.data = SelectNamedData();
    if (changes_.config.data.train.empty()) {
      SelectBaseData();
    } else {
      SelectChangedData();
    }
    if (HasData(current_, changes_.data.digest)) return;
    const DataIdentity& data = changes_.data;
    changes_.data_description = fmt::format(
        "Data of the current run:\n{}Data of the fork:\n{}",
        DescribeData(GetRunTable(GetCurrentRunIndex(history_)), current_.mixture,
                     FindFileList(current_)),
        DescribeData(ReadOverrides(changes_.data_overrides).data, data.mixture,
                     data.file_list.sources.empty() ? FindFileList(base_) : data.file_list));
  }

 private:
  bool IsOverridden(const std::string& name) const {
    return changes_.overridden_settings.contains(name);
  }

  // Returns an empty list if none is recorded.
  const TokenFileList& FindFileList(const RunRecord& run) {
    static const TokenFileList kEmptyList;
    const std::vector<TokenFileList>& lists = GetRecord().file_lists;
    const auto list = std::ranges::find_if(lists, std::bind_front(HasData, std::cref(run)),
                                           &TokenFileList::data_digest);
    return list == lists.end() ? kEmptyList : *list;
  }

  DataRecord& GetRecord() {
    if (!record_) record_ = ReadDataRecord(request_.record_directory, request_.inputs);
    return *record_;
  }

  // The paths may no longer hold the run's files.
  DataConfig GetRunTable(int run_index) {
    const RunRecord& run = history_.at(run_index);
    if (!run.data_overrides.empty()) return ReadOverrides(run.data_overrides).data;
    return FindTable(HasSameData(history_.front(), run) ? 0 : run_index);
  }

  const DataConfig& FindTable(int run_index) {
    const auto [entry, is_new] = tables_.try_emplace(run_index);
    DataConfig& table = entry->second;
    if (!is_new) return table;
    // A fork that keeps no path does not wait for the replaced data, whose bucket may be silent.
    if (IsOverridden(kTrainName) && IsOverridden(kValidationName) && file_data_.train.empty()) {
      table = FindTargetData(request_, history_, run_index, /*verifies_table=*/false);
    }
    if (table.train.empty()) table = FindTargetData(request_, history_, run_index);
    return table;
  }

  // Returns the runs for which `has_value` holds, or none if the base or the current run is one.
  std::vector<int> ListReplacedRuns(const std::function<bool(int)>& has_value) const {
    std::vector<int> indices;
    if (std::ranges::all_of(history_,
                            [&](const RunRecord& run) { return HasSameData(run, current_); }) ||
        has_value(changes_.base_index) || has_value(GetCurrentRunIndex(history_))) {
      return indices;
    }
    for (int index = 0; index < std::ssize(history_); ++index) {
      if (has_value(index)) indices.push_back(index);
    }
    return indices;
  }

  template <typename Value>
  std::vector<int> ListRunsWithReplacedValue(Value DataConfig::*setting) {
    return ListReplacedRuns([&](int index) {
      const DataConfig table = GetRunTable(index);
      return !table.train.empty() && table.*setting == file_data_.*setting;
    });
  }

  // A replaced pattern counts again if it matches only new files. Other patterns are replaced if
  // they match exactly the replaced files, as on a machine with other paths.
  bool ArePatternsReplaced(Patterns setting) {
    const std::vector<int> runs = ListRunsWithReplacedValue(setting);
    std::vector<std::string> paths;
    try {
      paths = ExpandPatterns(file_data_.*setting);
    } catch (const Error&) {
      return !runs.empty();
    }
    const auto get_sources = [&](int index) {
      return GetSources(FindFileList(history_[index]), setting);
    };
    const auto matches_any_file = [&](int index) {
      return CountFiles(get_sources(index)) == 0 ||
             !FilterRecordedFiles(get_sources(index), paths).empty();
    };
    if (!runs.empty()) return std::ranges::any_of(runs, matches_any_file);
    const auto matches_exactly = [&](int index) {
      return !paths.empty() && CountFiles(get_sources(index)) == paths.size() &&
             FilterRecordedFiles(get_sources(index), paths).size() == paths.size();
    };
    return !ListReplacedRuns(matches_exactly).empty();
  }

  // This also recognizes re-sharded files, and the runs of releases without lists.
  bool IsFileDataReplaced() {
    std::optional<Digest> digest;
    try {
      const auto has_data = [&](int index) {
        if (!digest) digest = IdentifyFileData();
        return HasData(history_[index], *digest);
      };
      return !ListReplacedRuns(has_data).empty();
    } catch (const Error&) {
      return false;  // Each setting is compared by itself.
    }
  }

  Digest IdentifyFileData() const {
    Config config = changes_.config;
    config.data = file_data_;
    return OpenWorkerInputs(CreateDataConfig(config, base_), request_.record_directory,
                            /*is_existing_run=*/false,
                            {.file_lists = ParseTokenFileLists(request_.inputs),
                             .logs_notes = false,
                             .inputs = std::make_shared<InputRecord>(request_.inputs)})
        .dataset->digest();
  }

  // Removes from `names` each setting whose value in CONFIG an earlier fork has replaced.
  void RemoveReplacedSettings(std::set<std::string>& names) {
    if (IsFileDataReplaced()) {
      if (!IsOverridden(kTrainName)) {
        changes_.notes.emplace_back(
            "CONFIG names data that an earlier fork has replaced; only --set returns to it");
      }
      return names.clear();
    }
    for (const std::string& line : ListDataSettings(request_.file_config)) {
      const std::string name = GetSettingName(line);
      if (!names.contains(name)) continue;
      if (name == kWeightsName
              ? ListRunsWithReplacedValue(&DataConfig::train_weights).empty()
              : !ArePatternsReplaced(name == kTrainName ? &DataConfig::train
                                                        : &DataConfig::validation)) {
        continue;
      }
      names.erase(name);
      if (!IsOverridden(name)) changes_.notes.push_back(DescribeReplacedSetting(line));
    }
  }

  // Returns the settings of [data] that the fork takes from CONFIG, and sets `valued_settings_`.
  std::set<std::string> SelectFileSettings(bool has_overrides) {
    std::set<std::string> given_names;
    std::ranges::copy_if(request_.file_config.given_settings,
                         std::inserter(given_names, given_names.end()), IsDataSetting);
    // As for a start, a table with data.train has no weights or validation data unless it says so.
    if (!file_data_.train.empty()) given_names.insert({kWeightsName, kValidationName});
    std::set<std::string> names = given_names;
    if (!names.empty()) RemoveReplacedSettings(names);
    valued_settings_ = names;
    if (names.empty() || (!has_overrides && names == given_names)) return names;
    // Beside --set or a replaced value, CONFIG names only what was edited in it.
    for (const DataConfig& table :
         {FindTable(changes_.base_index), GetRunTable(changes_.base_index)}) {
      if (table.train.empty()) continue;
      if (table.train == file_data_.train) names.erase(kTrainName);
      if (table.train_weights == file_data_.train_weights) names.erase(kWeightsName);
      if (table.validation == file_data_.validation) names.erase(kValidationName);
    }
    std::erase_if(names, [&](const std::string& name) { return IsOverridden(name); });
    if (!names.empty()) {
      CheckNoValueIsReplaced(given_names, "CONFIG changes " + *names.begin());
    } else if (!has_overrides && IsFileDataNew()) {
      CheckNoValueIsReplaced(given_names, "CONFIG keeps a part of the current [data] table");
    }
    return names;
  }

  // Whether both the table of CONFIG and its tokens are known to differ from those of every run.
  bool IsFileDataNew() {
    if (file_data_.train.empty()) return false;
    for (int index = 0; index < std::ssize(history_); ++index) {
      const DataConfig table = GetRunTable(index);
      if (table.train.empty() ||
          ListDataSettings({.data = table}) == ListDataSettings({.data = file_data_})) {
        return false;
      }
    }
    try {
      const Digest digest = IdentifyFileData();
      return std::ranges::none_of(history_,
                                  [&](const RunRecord& run) { return HasData(run, digest); });
    } catch (const Error&) {
      return false;  // This machine may lack the files of a cluster.
    }
  }

  // The edit may or may not be meant to return to that value. Without the value, no start would
  // accept CONFIG.
  void CheckNoValueIsReplaced(const std::set<std::string>& given_names,
                              const std::string& edit_description) const {
    std::vector<std::string> lines = ListDataSettings(request_.file_config);
    std::erase_if(lines, [&](const std::string& line) {
      const std::string name = GetSettingName(line);
      return !given_names.contains(name) || valued_settings_.contains(name) || IsOverridden(name);
    });
    if (lines.empty()) return;
    throw Error(
        "{}, but also has {}, which an earlier fork has replaced. Put the run's "
        "current value into CONFIG, or return to that one with --set",
        edit_description, fmt::join(lines, " and "));
  }

  // A rollback needs a value for each setting that the abandoned forks have changed.
  void ListRevertedSettings() {
    if (HasSameData(base_, current_)) return;
    const DataConfig base_table = GetRunTable(changes_.base_index);
    const DataConfig current_table = GetRunTable(GetCurrentRunIndex(history_));
    const auto base_lines = ListDataSettings({.data = base_table});
    const auto current_lines = ListDataSettings({.data = current_table});
    for (size_t index = 0; index < base_lines.size(); ++index) {
      const std::string name = GetSettingName(base_lines[index]);
      if (base_lines[index] != current_lines[index] && !IsOverridden(name) &&
          !valued_settings_.contains(name)) {
        changes_.reverted_data_settings.emplace(base_lines[index], current_lines[index]);
      }
    }
  }

  // Returns the fork's [data] table, or an empty one if the arguments name none of its settings.
  DataConfig SelectNamedData() {
    const auto setting = std::ranges::find_if(changes_.overridden_settings, IsDataSetting);
    const bool has_overrides = setting != changes_.overridden_settings.end();
    if (request_.takes_parent_data) {
      if (!has_overrides) return {};
      throw Error("{} excludes --set {}", kParentDataOption, *setting);
    }
    const std::set<std::string> file_settings = SelectFileSettings(has_overrides);
    if (!has_overrides && file_settings.empty()) return {};
    const auto is_kept = [&](const char* name) {
      return !IsOverridden(name) && !file_settings.contains(name);
    };
    const DataConfig& base_data = FindTable(changes_.base_index);
    kept_ = {is_kept(kTrainName), is_kept(kWeightsName), is_kept(kValidationName),
             base_data.train_weights};
    Config config{.data = file_data_.train.empty() ? base_data : file_data_};
    DataConfig& data = config.data;
    data.train = (kept_.keeps_train ? base_data : file_data_).train;
    data.train_weights = (kept_.keeps_weights ? base_data : file_data_).train_weights;
    data.validation = (kept_.keeps_validation ? base_data : file_data_).validation;
    ApplyOverrides(config, request_.overrides);
    if (data.train.empty()) {
      if (!kept_.keeps_train) throw Error("data.train must name at least one shard");
      throw Error("the run's data.train is not recorded; pass CONFIG, or add --set data.train");
    }
    return data;
  }

  static bool OmitsFile(const DataIdentity& data, const TokenFileList& list) {
    return std::ranges::any_of(list.sources, [&](const SourceFiles& source) {
      return CountSharedFiles(source, data.file_list.sources) < source.files.size();
    });
  }

  // Whether `data` adds files to those of the base run and the current run, or only reweights them.
  bool ExtendsRecordedData(const DataIdentity& data) {
    const bool has_no_effect =
        HasData(base_, data.digest) && (IsOverridden(kTrainName) || IsOverridden(kValidationName));
    return !has_no_effect && !OmitsFile(data, data.base_file_list) &&
           !OmitsFile(data, FindFileList(current_));
  }

  // This machine may lack a cluster's files, or have only some of them. So the workers match the
  // patterns too, and all machines that can open the data must agree. The exception is a worker
  // that only lacks some of the files which this machine adds: the fork's check names it.
  DataIdentity IdentifyForkData() {
    std::optional<DataIdentity> data;
    std::string machine = "this machine";
    std::vector<std::string> errors;
    GetRecord().tables = {file_data_, FindTable(changes_.base_index)};
    try {
      data = OpenForkFiles(changes_.config, history_, changes_.base_index, kept_, GetRecord());
      if (!request_.query_workers) return *data;
    } catch (const Error& error) {
      if (!request_.query_workers) throw;
      errors.emplace_back(error.what());
    }
    const bool is_extension = data && ExtendsRecordedData(*data);
    ForkDataQuery query{changes_.base_index, base_.run_id, ListDataSettings(changes_.config),
                        kept_};
    std::ranges::copy(ListGivenSettings(changes_.config), std::back_inserter(query.fork_settings));
    std::set<std::string> reported_errors(errors.begin(), errors.end());
    bool has_worker_identity = false;
    for (auto& [name, reply] : request_.query_workers(query)) {
      has_worker_identity |= reply.identity.has_value();
      if (!reply.identity) {
        if (reply.error.empty() || !reported_errors.insert(reply.error).second) continue;
        errors.push_back(fmt::format("worker {}: {}", name, reply.error));
      } else if (!data) {
        data = std::move(reply.identity);
        machine = "worker " + name;
      } else if (reply.identity->digest != data->digest &&
                 (!is_extension || OmitsFile(*data, reply.identity->file_list))) {
        const DataConfig& table = changes_.config.data;
        throw Error(
            "the fork's patterns match other tokens on {0} than on worker {1}, so the run is "
            "unchanged. Give both the same files.\nData on {0}:\n{2}Data on worker {1}:\n{3}",
            machine, name, DescribeData(table, data->mixture, data->file_list),
            DescribeData(table, reply.identity->mixture, reply.identity->file_list));
      }
    }
    // The fork's check opens only changed data, so it would not show that the workers have others.
    const bool is_unverified = data && !has_worker_identity && !errors.empty() &&
                               IsOverridden(kTrainName) && HasData(base_, data->digest);
    if (!data || is_unverified) throw Error("{}", fmt::join(errors, "\n  "));
    return *data;
  }

  // Workers read no settings from new paths if the tokens are those that they have already.
  void CompareChatTemplates() {
    const std::optional<TokenizerFile>& file = changes_.data.tokenizer.file;
    if (!file || ReadChatTemplates(*file).empty()) return;
    const auto has_data = [&](const RunRecord& run) { return HasData(run, changes_.data.digest); };
    if (std::ranges::none_of(history_, has_data)) return;
    const std::filesystem::path& directory = request_.record_directory;
    const bool is_running = directory.empty() || !request_.inputs.references.empty();
    std::optional<TokenizerFile> recorded =
        FindRunTokenizer(is_running ? request_.inputs : ReadTokenizerRecord(directory),
                         ComputeLineageKey(ParseDefinition(base_.definition)))
            .tokenizer.file;
    if (recorded && !ReadChatTemplates(*recorded).empty()) {
      if (ReadChatTemplates(*recorded) == ReadChatTemplates(*file)) return;
      recorded->name = "the run's recorded tokenizer";
      // An earlier release may have accepted the data of CONFIG.
      if (!IsOverridden(kTrainName)) return;
      if (file->ParsesSpecialTokens()) CheckSameChatTemplate(*recorded, *file);
    } else if (!is_running) {
      changes_.adds_chat_template = true;
      return;
    } else if (!recorded) {
      return;
    }
    if (!has_data(base_)) return;
    changes_.notes.push_back(fmt::format(
        "data.train has the run's tokens, so the run does not take the chat template of {}",
        file->name));
  }

  // Returns an entry per weight, which is empty unless the weight is 0.
  static std::vector<std::string> ListOmittedPatterns(const DataConfig& table) {
    std::vector<std::string> patterns(table.train_weights.size());
    for (size_t index = 0; index < std::min(patterns.size(), table.train.size()); ++index) {
      if (table.train_weights[index] == 0) patterns[index] = table.train[index];
    }
    return patterns;
  }

  // The digest does not cover the weight of a single source, or a pattern with a weight of 0. But a
  // later fork that keeps data.train or data.train_weights depends on them.
  bool HasOtherUnusedEntries(const DataConfig& table) {
    const DataConfig current = GetRunTable(GetCurrentRunIndex(history_));
    return !table.train.empty() && !current.train.empty() &&
           ListOmittedPatterns(table) != ListOmittedPatterns(current);
  }

  void SelectChangedData() {
    changes_.data = IdentifyForkData();
    ListRevertedSettings();
    if (!base_.mixture.empty() && !IsOverridden(kValidationName) &&
        HasOtherValidationData(base_, changes_.data)) {
      changes_.notes.emplace_back(
          "data.validation of CONFIG matches other tokens than the run has read, so the fork's "
          "validation loss is not comparable with the earlier one");
    }
    CompareChatTemplates();
    const bool may_change_entries = !kept_.keeps_weights || !kept_.keeps_train ||
                                    base_.data_overrides != current_.data_overrides;
    changes_.data_overrides =
        HasData(current_, changes_.data.digest) &&
                !(may_change_entries && HasOtherUnusedEntries(changes_.config.data))
            ? current_.data_overrides
            : ListDataSettings(changes_.config);
  }

  void SelectBaseData() {
    if (!base_.data_digest) {
      throw Error(
          "the digest of the run's data is not recorded; pass CONFIG, which names the data");
    }
    changes_.data = {*base_.data_digest, base_.mixture};
    changes_.data_overrides = current_.data_overrides;
    if (HasSameData(base_, current_) && (base_.data_overrides == current_.data_overrides ||
                                         !HasOtherUnusedEntries(FindTable(changes_.base_index)))) {
      return;
    }
    // The commands may name the abandoned data by now, so the fork needs paths of its own.
    const DataConfig& table = FindTable(changes_.base_index);
    if (table.train.empty()) {
      changes_.data_overrides.clear();
      changes_.notes.emplace_back(
          "the paths of the data that computed that step are not recorded, so the [data] table of "
          "each start must name it");
      return;
    }
    changes_.data_overrides = ListDataSettings({.data = table});
  }

  const ForkRequest& request_;
  const RunHistory& history_;
  ForkChanges& changes_;
  const DataConfig& file_data_ = request_.file_config.data;
  const RunRecord& base_ = history_.at(changes_.base_index);
  const RunRecord& current_ = history_.back();
  std::optional<DataRecord> record_;
  std::map<int, DataConfig> tables_;  // The results of FindTargetData, by run index.
  KeptSettings kept_;
  std::set<std::string> valued_settings_;  // CONFIG has a value for them that is not replaced.
};

}  // namespace

DataConfig FindTargetData(const ForkRequest& request, const RunHistory& history, int run_index,
                          bool verifies_table) {
  const RunData local =
      verifies_table
          ? FindRunData(history, run_index, request.record_directory, request.file_config.data)
          : RunData{FindRecordedTable(history, run_index, request.record_directory)};
  // A CONFIG that opens the data here may have paths that no worker has.
  if (!request.query_workers || (local.is_verified && !request.record_directory.empty())) {
    return local.table;
  }
  DataConfig table = verifies_table ? local.table : DataConfig();
  for (const auto& [name, reply] : request.query_workers({.run_index = run_index,
                                   .run_id = history.at(run_index).run_id,
                                   .verifies_table = verifies_table})) {
    if (reply.is_verified) return ReadOverrides(reply.table).data;
    if (table.train.empty()) table = ReadOverrides(reply.table).data;
  }
  return table;
}

void SelectForkData(const ForkRequest& request, const RunHistory& history, ForkChanges& changes) {
  DataSelector(request, history, changes).SelectData();
}

}  // namespace farpipe
