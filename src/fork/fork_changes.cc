#include "fork/fork_changes.h"

#include <algorithm>
#include <functional>

#include "config/settings_table.h"
#include "data/recorded_data.h"
#include "data/tokenizer_merge.h"
#include "data/tokenizer_record.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kValidationCountName = "training.validation_microbatches";
constexpr const char* kInt8VersionName = "training.int8_version";

// Returns `config` as a run that is no fork, with the definition of `run`.
Config CreateDataConfig(Config config, const RunRecord& run) {
  const RunDefinition current = ParseDefinition(run.definition);
  ResolveDefinition(config, &current);
  config.history.clear();
  return config;
}

DataIdentity GetDataIdentity(const RunInputs& inputs) {
  return {inputs.dataset->digest(),    inputs.dataset->mixture(), inputs.dataset->tokenizer(),
          inputs.dataset->file_list(), inputs.file_mismatch,      !inputs.file_notes.empty()};
}

class ChangeSelector {
 public:
  ChangeSelector(const ForkRequest& request, const RunHistory& history, int base_index)
      : request_(request),
        history_(history),
        changes_{.config = request.file_config,
                 .base_index = base_index,
                 .overridden_settings = ReadOverrides(request.overrides).given_settings} {
    ApplyOverrides(changes_.config, request.overrides);
  }

  ForkChanges SelectChanges() {
    SelectInt8Version();
    SelectData();
    SelectValidationCount();
    for (const std::string& line : ListGivenSettings(changes_.config)) SelectSetting(line);
    return changes_;
  }

 private:
  bool IsOverridden(const std::string& name) const {
    return changes_.overridden_settings.contains(name);
  }

  bool IsReplaced(const std::function<bool(const RunRecord&)>& has_value) const {
    return !has_value(history_.at(changes_.base_index)) && !has_value(history_.back()) &&
           std::ranges::any_of(history_, has_value);
  }

  void SelectSetting(const std::string& line) {
    const std::string name = GetSettingName(line);
    const auto has_value = [&](const RunRecord& run) {
      return FormatRunSetting(run, name) == line;
    };
    if (IsOverridden(name) || name == kInt8VersionName || !IsReplaced(has_value)) return;
    changes_.config.given_settings.erase(name);
    changes_.notes.push_back(fmt::format(
        "CONFIG has {}, which an earlier fork has replaced; only --set returns to it", line));
  }

  void SelectInt8Version() {
    int& version = changes_.config.definition.training.int8_version;
    if (IsOverridden(kInt8VersionName) && version != kInt8Version) {
      throw Error("{} must be {} for a fork, got {}", kInt8VersionName, kInt8Version, version);
    }
    version = kInt8Version;
    changes_.config.given_settings.insert(kInt8VersionName);
  }

  // The count applies to the fork's validation data, which may not be that of CONFIG.
  void SelectValidationCount() {
    Config& config = changes_.config;
    const int count = config.definition.training.validation_microbatches;
    if (!config.given_settings.contains(kValidationCountName) || count == 0) return;
    // As in a new run, the count is ignored if the arguments name only training data.
    if (!config.data.train.empty()) return;
    const RunRecord& base = history_.at(changes_.base_index);
    if (!IsOverridden(kValidationCountName)) {
      config.given_settings.erase(kValidationCountName);
    } else if (ParseDefinition(base.definition).training.validation_microbatches == 0 &&
               FindBaseData().validation.empty()) {
      throw Error("{} = {} needs validation data; set data.train and data.validation too",
                  kValidationCountName, count);
    }
  }

  DataConfig FindBaseData() const {
    DataConfig data = FindRunData(history_, changes_.base_index, request_.record_directory);
    if (!data.train.empty() || !HasSameData(history_[changes_.base_index], history_.back()))
      return data;
    // The files that --set replaces may have changed.
    return ListDataCandidates(request_.record_directory, {}, changes_.base_index).front();
  }

  RunInputs OpenRecordedFiles(const Config& config) const {
    return OpenWorkerInputs(config, request_.record_directory, /*is_existing_run=*/false,
                            {.file_lists = peer_file_lists_,
                             .logs_notes = false,
                             .inputs = std::make_shared<InputRecord>(request_.inputs)});
  }

  // An earlier release recorded no list, so the run's files are sought among the matches of its
  // own patterns, and of the fork's without the last ones.
  std::optional<TokenFileList> RecoverFileList(int run_index, DataConfig fork_data) const {
    const RunRecord& run = history_.at(run_index);
    if (!run.data_digest) return std::nullopt;
    const fs::path& directory = request_.record_directory;
    std::vector<DataConfig> candidates =
        ListDataCandidates(directory, request_.file_config.data, run_index);
    candidates.insert(candidates.begin(), ReadOverrides(run.data_overrides).data);
    for (; !fork_data.train.empty(); fork_data.train.pop_back()) {
      if (!fork_data.train_weights.empty()) fork_data.train_weights.resize(fork_data.train.size());
      candidates.push_back(fork_data);
    }
    for (const DataConfig& data : candidates) {
      try {
        const RunInputs inputs = OpenWorkerInputs(
            CreateDataConfig({.data = data}, run), directory, /*is_existing_run=*/true,
            {.data_digest = run.data_digest, .logs_notes = false});
        if (inputs.dataset->digest() == *run.data_digest) return inputs.dataset->file_list();
      } catch (const Error&) {
        continue;  // The fork may replace data that no longer exists.
      }
    }
    return std::nullopt;
  }

  // Returns that of the base run first, and then those of later runs before earlier ones.
  std::vector<TokenFileList> CollectFileLists(const DataConfig& fork_data) const {
    const fs::path& directory = request_.record_directory;
    std::vector<TokenFileList> lists =
        directory.empty()
            ? peer_file_lists_
            : ParseTokenFileLists(ReadStoredInputs(directory, InputKind::kTokenFiles));
    const auto get_rank = [&](const TokenFileList& list) {
      const auto has_data = [&](const RunRecord& run) { return HasData(run, list.data_digest); };
      if (has_data(history_.at(changes_.base_index))) return ptrdiff_t{-1};
      return std::find_if(history_.rbegin(), history_.rend(), has_data) - history_.rbegin();
    };
    const int base_index = changes_.base_index;
    for (const int index : {base_index, std::max(history_.at(base_index).parent_index, 0)}) {
      const auto is_listed = std::bind_front(HasData, std::cref(history_.at(index)));
      if (std::ranges::any_of(lists, is_listed, &TokenFileList::data_digest)) continue;
      if (auto list = RecoverFileList(index, fork_data)) lists.push_back(std::move(*list));
    }
    std::ranges::stable_sort(lists, {}, get_rank);
    return lists;
  }

  // Opens every file that the named patterns match now, and the base run's files of the others.
  DataIdentity IdentifyForkFiles(const Config& config) const {
    const RunRecord& base = history_.at(changes_.base_index);
    const KeptFiles kept{keeps_train_files_, keeps_validation_files_, CollectFileLists(config.data),
                         base.mixture, std::bind_front(HasData, base)};
    DataIdentity data = GetDataIdentity(OpenNewRunInputs(config, request_.record_directory, kept));
    if (!kept.file_lists.empty() && HasData(base, kept.file_lists.front().data_digest)) {
      data.base_file_list = kept.file_lists.front();
    }
    data.growths = ListGrownSources(kept.file_lists, data.file_list);
    return data;
  }

  DataIdentity Identify(const DataConfig& data, bool adds_files) const try {
    Config config = changes_.config;
    config.data = data;
    config = CreateDataConfig(config, history_.at(changes_.base_index));
    return adds_files ? IdentifyForkFiles(config) : GetDataIdentity(OpenRecordedFiles(config));
  } catch (const Error&) {
    // The workers check the paths of an earlier fork, which this machine need not have.
    const auto run =
        std::ranges::find(history_, ListDataSettings({.data = data}), &RunRecord::data_overrides);
    if (run == history_.end() || !request_.record_directory.empty()) throw;
    DataIdentity identity{run->data_digest.value(), run->mixture};
    const std::vector<TokenFileList>& lists = peer_file_lists_;
    const auto list = std::ranges::find(lists, identity.digest, &TokenFileList::data_digest);
    if (list != lists.end()) identity.growths = ListGrownSources(lists, *list);
    return identity;
  }

  // Returns the [data] table of CONFIG, or an empty one if a fork has replaced that data.
  DataConfig SelectFileData() {
    const DataConfig& data = request_.file_config.data;
    const auto is_current = [&](const RunRecord& run) { return HasSameData(run, history_.back()); };
    if (data.train.empty() || std::ranges::all_of(history_, is_current)) return data;
    try {
      const Digest digest = Identify(data, /*adds_files=*/false).digest;
      if (!IsReplaced([&](const RunRecord& run) { return HasData(run, digest); })) return data;
    } catch (const Error&) {
      return data;  // SelectData reports it, unless --set replaces the path.
    }
    if (!IsOverridden("data.train")) {
      changes_.notes.emplace_back(
          "CONFIG names data that an earlier fork has replaced; only --set returns to it");
    }
    return {};
  }

  // Returns the [data] table that the arguments name, or an empty one.
  DataConfig SelectNamedData() {
    const auto setting = std::ranges::find_if(changes_.overridden_settings, IsDataSetting);
    if (request_.takes_parent_data) {
      if (setting == changes_.overridden_settings.end()) return {};
      throw Error("{} excludes --set {}", kParentDataOption, *setting);
    }
    Config config{.data = SelectFileData()};
    if (setting == changes_.overridden_settings.end()) return config.data;
    inherits_patterns_ = config.data.train.empty();
    if (inherits_patterns_) config.data = FindBaseData();
    if (config.data.train.empty() &&
        !(IsOverridden("data.train") && IsOverridden("data.validation"))) {
      throw Error("to change {}, pass CONFIG, or set both data.train and data.validation",
                  *setting);
    }
    // Beside --set, CONFIG names only the patterns that were edited in it.
    DataConfig base_data = inherits_patterns_ ? config.data : FindBaseData();
    if (base_data.train.empty()) base_data = config.data;
    keeps_train_files_ = !IsOverridden("data.train") && config.data.train == base_data.train;
    keeps_validation_files_ =
        !IsOverridden("data.validation") && config.data.validation == base_data.validation;
    ApplyOverrides(config, request_.overrides);
    if (config.data.train.empty()) throw Error("data.train must name at least one shard");
    return config.data;
  }

  // The base run's files of a setting that --set does not name may have changed or be missing.
  void CheckUnnamedFiles() {
    const RunRecord& base = history_.at(changes_.base_index);
    const DataIdentity& data = changes_.data;
    if (base.mixture.empty() || data.file_list.sources.empty()) return;
    const bool has_same_validation = !HasOtherValidationData(base, data);
    const auto is_known = [&](const MixtureSource& source) {
      return std::ranges::any_of(history_, [&](const RunRecord& run) {
        return std::ranges::count(run.mixture, source.digest, &MixtureSource::digest) > 0;
      });
    };
    // New weights may join or divide the sources. Only a list then says which files they had.
    const bool has_same_train =
        IsOverridden("data.train_weights")
            ? !data.base_file_list.sources.empty() || std::ranges::all_of(data.mixture, is_known)
            : data.mixture == base.mixture;
    const char* name = nullptr;
    if (inherits_patterns_ && keeps_validation_files_ && !has_same_validation) {
      name = "data.validation";
    } else if (inherits_patterns_ && keeps_train_files_ && !has_same_train) {
      name = "data.train";
    }
    if (name != nullptr) {
      throw Error(
          "{0} no longer matches the files that the run has read, and the fork does not name it; "
          "restore them, or add --set {0} with the files that the fork should read",
          name);
    }
    if (!has_same_validation && !IsOverridden("data.validation")) {
      changes_.notes.emplace_back(
          "data.validation of CONFIG matches other tokens than the run has read, so the fork's "
          "validation loss is not comparable with the earlier one");
    }
  }

  // Workers read no settings from new paths if the tokens are those that they have already.
  void CompareChatTemplates() {
    const RunRecord& base = history_.at(changes_.base_index);
    const std::optional<TokenizerFile>& file = changes_.data.tokenizer.file;
    if (!file || ReadChatTemplates(*file).empty()) return;
    const auto has_data = [&](const RunRecord& run) { return HasData(run, changes_.data.digest); };
    if (std::ranges::none_of(history_, has_data)) return;
    const fs::path& directory = request_.record_directory;
    const bool is_running = directory.empty() || !request_.inputs.references.empty();
    std::optional<TokenizerFile> recorded =
        FindRunTokenizer(is_running ? request_.inputs : ReadTokenizerRecord(directory),
                         ComputeLineageKey(ParseDefinition(base.definition)))
            .tokenizer.file;
    if (recorded && !ReadChatTemplates(*recorded).empty()) {
      if (ReadChatTemplates(*recorded) == ReadChatTemplates(*file)) return;
      recorded->name = "the run's recorded tokenizer";
      // An earlier release may have accepted the data of CONFIG.
      if (!IsOverridden("data.train")) return;
      if (file->ParsesSpecialTokens()) CheckSameChatTemplate(*recorded, *file);
    } else if (!is_running) {
      changes_.adds_chat_template = true;
      return;
    } else if (!recorded) {
      return;
    }
    if (!has_data(base)) return;
    changes_.notes.push_back(fmt::format(
        "data.train has the run's tokens, so the run does not take the chat template of {}",
        file->name));
  }

  void SelectData() {
    const RunRecord& base = history_.at(changes_.base_index);
    const RunRecord& current = history_.back();
    changes_.config.data = SelectNamedData();
    if (!changes_.config.data.train.empty()) {
      changes_.data = Identify(changes_.config.data, /*adds_files=*/true);
      CheckUnnamedFiles();
      CompareChatTemplates();
      changes_.data_overrides = HasData(current, changes_.data.digest)
                                    ? current.data_overrides
                                    : ListDataSettings(changes_.config);
      return;
    }
    if (!base.data_digest) {
      throw Error(
          "the digest of the run's data is not recorded; pass CONFIG, which names the data");
    }
    changes_.data = {*base.data_digest, base.mixture};
    changes_.data_overrides = (HasSameData(base, current) ? current : base).data_overrides;
    if (HasSameData(base, current) || !base.data_overrides.empty()) return;
    // The commands may name the abandoned data by now.
    DataConfig data = FindRunData(history_, changes_.base_index, request_.record_directory);
    if (data.train.empty()) {
      data = ListDataCandidates(request_.record_directory, {}, changes_.base_index).front();
    }
    if (!data.train.empty()) changes_.data_overrides = ListDataSettings({.data = data});
  }

  const ForkRequest& request_;
  const RunHistory& history_;
  const std::vector<TokenFileList> peer_file_lists_ = ParseTokenFileLists(request_.inputs);
  ForkChanges changes_;
  bool inherits_patterns_ = false;  // --set changes a part of the base run's [data] table.
  bool keeps_train_files_ = false;  // See KeptFiles.
  bool keeps_validation_files_ = false;
};

}  // namespace

DataIdentity IdentifyData(Config config, const RunHistory& history,
                          const std::filesystem::path& record_directory) {
  config = CreateDataConfig(std::move(config), history.back());
  const auto is_history_data = [&](Digest digest) {
    return std::ranges::any_of(history, [&](const RunRecord& run) { return HasData(run, digest); });
  };
  const auto identify = [&](std::optional<Digest> expected_digest) {
    return GetDataIdentity(OpenWorkerInputs(
        config, record_directory, /*is_existing_run=*/false,
        {.data_digest = expected_digest, .logs_notes = false, .is_history_data = is_history_data}));
  };
  DataIdentity data = identify(std::nullopt);
  if (is_history_data(data.digest)) return data;
  // The directory may list the files of a run outside `history`.
  std::set<Digest> digests;
  for (const RunRecord& run : RunHistory(history.rbegin(), history.rend())) {
    if (!run.data_digest || !digests.insert(*run.data_digest).second) continue;
    if (DataIdentity other = identify(run.data_digest); other.digest == run.data_digest)
      return other;
  }
  return data;
}

void CheckForkTokenizer(const RunHistory& history, const DataTokenizer& tokenizer,
                        const std::vector<Digest>& recorded_digests) {
  const RunRecord& fork = history.back();
  if (HasData(history.at(fork.parent_index), fork.data_digest.value())) return;
  for (const Digest digest : recorded_digests) {
    if (!tokenizer.DiffersFrom({.identity = TokenizerIdentity{digest}})) continue;
    throw Error("data.train belongs to another tokenizer than the run; prepare it with the run's");
  }
}

DataConfig FindRunData(const RunHistory& history, int run_index,
                       const std::filesystem::path& directory) {
  const RunRecord& run = history.at(run_index);
  std::vector<DataConfig> candidates = ListDataCandidates(directory, {}, run_index);
  candidates.insert(candidates.begin(), ReadOverrides(run.data_overrides).data);
  std::erase_if(candidates, [](const DataConfig& data) { return data.train.empty(); });
  std::optional<DataConfig> unreadable;
  for (const DataConfig& data : candidates) {
    try {
      if (HasData(run, IdentifyData({.data = data}, {run}, directory).digest)) return data;
    } catch (const Error&) {
      if (!unreadable) unreadable = data;
    }
  }
  return unreadable.value_or(DataConfig());
}

ForkChanges SelectForkChanges(const ForkRequest& request, const RunHistory& history,
                              int base_index) {
  return ChangeSelector(request, history, base_index).SelectChanges();
}

std::vector<std::string> ListDifferentSettings(const RunRecord& run, const RunRecord& other) {
  RunDefinition definition = ParseDefinition(run.definition);
  RunDefinition other_definition = ParseDefinition(other.definition);
  for (const auto& [index, settings] : other_definition.compression.boundaries) {
    definition.compression.boundaries.try_emplace(index);
  }
  for (const auto& [index, settings] : definition.compression.boundaries) {
    other_definition.compression.boundaries.try_emplace(index);
  }
  const std::vector<Setting> other_settings = ListSettings(other_definition);
  std::vector<std::string> lines;
  for (const Setting& setting : ListSettings(definition)) {
    if (setting.name != kInt8VersionName &&
        FormatSetting(setting) != FormatSetting(*FindSetting(other_settings, setting.name))) {
      lines.push_back(FormatSetting(setting));
    }
  }
  return lines;
}

bool HasOtherValidationData(const RunRecord& run, const DataIdentity& data) {
  if (run.mixture.empty() || data.file_list.sources.empty()) return !HasData(run, data.digest);
  return !HasData(run, ComputeDataDigest(run.mixture, data.file_list.sources.back().digest));
}

bool HasSameData(const RunRecord& run, const RunRecord& fork) {
  return run.run_id == fork.run_id || (fork.data_digest && HasData(run, *fork.data_digest));
}

}  // namespace farpipe
