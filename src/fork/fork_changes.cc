#include "fork/fork_changes.h"

#include <algorithm>

#include "config/settings_table.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

constexpr const char* kDataName = "data";
constexpr const char* kValidationCountName = "training.validation_microbatches";
constexpr const char* kInt8VersionName = "training.int8_version";

class ChangeSelector {
 public:
  ChangeSelector(const ForkCommand& command, const RunHistory& history)
      : command_(command), history_(history), changes_{command.config} {}

  ForkChanges SelectChanges() {
    CheckRevertedSettings();
    changes_.superseded_settings = ListRevertLines(config_);
    SelectInt8Version();
    for (const std::string& line : ListGivenSettings(config_)) SelectSetting(line);
    SelectData();
    SelectValidationCount();
    return changes_;
  }

 private:
  using RunFilter = std::function<bool(const RunRecord&)>;

  void CheckRevertedSettings() const {
    RunDefinition definition = ParseDefinition(history_.back().definition);
    for (const std::string& name : config_.reverted_settings) {
      CreateBoundarySettings(definition, name);
      if (name == kDataName || FindSetting(ListSettings(definition), name) != nullptr) continue;
      throw Error("--revert expects `data` or a setting of the run's definition, got \"{}\"", name);
    }
  }

  // Whether only runs before the current one have the value, from the run at `first_index` on.
  bool IsReplaced(const RunFilter& has_value, int first_index = 0) const {
    const auto first = history_.begin() + std::min<int64_t>(first_index, std::ssize(history_));
    return !has_value(history_.back()) && std::any_of(first, history_.end(), has_value);
  }

  void CheckOverride(const std::string& name, const std::string& description,
                     const RunFilter& has_value) const {
    if (!IsReplaced(has_value, command_.first_run_index) ||
        has_value(history_.at(command_.parent_index)) || config_.reverted_settings.contains(name)) {
      return;
    }
    throw Error(
        "--set gives {0}, which an earlier fork has changed. Remove the option to keep that "
        "change, or add --revert {1} to undo it",
        description, name);
  }

  void SelectSetting(const std::string& line) {
    const std::string name = line.substr(0, line.find(' '));
    const auto has_value = [&](const RunRecord& run) {
      return HasSettings(run.definition, {line});
    };
    if (config_.overridden_settings.contains(name)) return CheckOverride(name, line, has_value);
    if (!IsReplaced(has_value) || config_.reverted_settings.contains(name)) return;
    SupersedeSetting(name, line);
  }

  void SupersedeSetting(const std::string& name, const std::string& line) {
    if (changes_.config.given_settings.erase(name) > 0)
      changes_.superseded_settings.push_back(line);
  }

  void SelectInt8Version() {
    const int version = config_.definition.training.int8_version;
    if (!config_.given_settings.contains(kInt8VersionName) || version == kInt8Version) return;
    if (config_.overridden_settings.contains(kInt8VersionName)) {
      throw Error("{} must be {} for a fork, got {}", kInt8VersionName, kInt8Version, version);
    }
    SupersedeSetting(kInt8VersionName, fmt::format("{} = {}", kInt8VersionName, version));
  }

  // Whether the data that SelectData has chosen is known to include validation data.
  bool HasValidationData() const {
    if (!changes_.config.data.train.empty()) return !changes_.config.data.validation.empty();
    return ParseDefinition(history_.back().definition).training.validation_microbatches > 0 ||
           !InheritData().validation.empty();
  }

  // The count applies to the fork's validation data, which may not be the command's.
  void SelectValidationCount() {
    if (!changes_.config.given_settings.contains(kValidationCountName)) return;
    const int count = config_.definition.training.validation_microbatches;
    const std::string line = fmt::format("{} = {}", kValidationCountName, count);
    if (count == 0 || HasValidationData()) return SelectSetting(line);
    // As in a new run, the count is ignored if the command names only training data.
    const bool is_ignored = !config_.data.train.empty() && config_.data.validation.empty();
    if (!is_ignored && config_.overridden_settings.contains(kValidationCountName)) {
      throw Error("{} needs validation data; set data.train and data.validation too", line);
    }
    SupersedeSetting(kValidationCountName, line);
  }

  DataIdentity Identify(const DataConfig& data) const {
    Config config = changes_.config;
    config.data = data;
    return IdentifyData(config, history_, command_.record_directory);
  }

  static RunFilter MatchData(Digest digest) {
    return [digest](const RunRecord& run) { return HasData(run, digest); };
  }

  // Whether the [data] table of the file is absent, or is that of an earlier run.
  bool IsFileDataReplaced() const {
    if (config_.file_data.train.empty()) return true;
    const std::optional<Digest>& digest = history_.back().data_digest;
    if (!digest || std::ranges::all_of(history_, MatchData(*digest)) ||
        config_.reverted_settings.contains(kDataName) ||
        (config_.overridden_settings.contains("data.train") &&
         config_.overridden_settings.contains("data.validation") &&
         config_.overridden_settings.contains("data.train_weights"))) {
      return false;
    }
    try {
      return IsReplaced(MatchData(Identify(config_.file_data).digest));
    } catch (const Error&) {
      if (!config_.overridden_settings.contains("data.train")) throw;
      return false;
    }
  }

  // Returns the current run's data, with the command's --set options applied.
  DataConfig InheritData() const {
    Config inherited;
    ApplyOverrides(inherited, history_.back().data_overrides);
    const auto keep_override = [&](const char* name, auto member) {
      if (config_.overridden_settings.contains(name)) inherited.data.*member = config_.data.*member;
    };
    keep_override("data.train", &DataConfig::train);
    keep_override("data.validation", &DataConfig::validation);
    keep_override("data.train_weights", &DataConfig::train_weights);
    return inherited.data;
  }

  void SelectData() {
    const RunRecord& current = history_.back();
    const bool has_override = std::ranges::any_of(config_.overridden_settings, IsDataSetting);
    const bool is_file_replaced = IsFileDataReplaced();
    changes_.data_overrides = current.data_overrides;
    if (!has_override && is_file_replaced) {
      changes_.config.data = {};
      if (!current.data_digest) throw Error("data.train must name at least one shard");
      changes_.data = {*current.data_digest, current.mixture};
    } else {
      if (is_file_replaced && !current.data_overrides.empty()) changes_.config.data = InheritData();
      changes_.data = Identify(changes_.config.data);
      CheckOverride(kDataName, "the data of an earlier run", MatchData(changes_.data.digest));
      if (!HasData(current, changes_.data.digest)) {
        changes_.data_overrides = ListDataSettings(changes_.config);
      }
    }
    if (is_file_replaced && !config_.file_data.train.empty()) SupersedeCommandData();
  }

  // So that the same command resumes the fork.
  void SupersedeCommandData() try {
    const Digest digest = Identify(config_.data).digest;
    if (digest != changes_.data.digest) {
      changes_.superseded_settings.push_back(FormatDataLine(digest));
    }
  } catch (const Error&) {
    // A command whose own data cannot be opened is matched by its settings.
  }

  const ForkCommand& command_;
  const Config& config_ = command_.config;
  const RunHistory& history_;
  ForkChanges changes_;
};

}  // namespace

DataIdentity IdentifyData(Config config, const RunHistory& history,
                          const std::filesystem::path& record_directory) {
  const RunDefinition current = ParseDefinition(history.back().definition);
  ResolveDefinition(config, &current);
  config.history.clear();
  const RunInputs inputs = OpenRunInputs(config, record_directory);
  return {inputs.dataset->digest(), inputs.dataset->mixture(), inputs.dataset->tokenizer()};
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

std::vector<std::string> ListRevertLines(const Config& config) {
  std::vector<std::string> lines;
  lines.reserve(config.reverted_settings.size());
  for (const std::string& name : config.reverted_settings) lines.push_back("--revert " + name);
  return lines;
}

ForkChanges SelectForkChanges(const ForkCommand& command, const RunHistory& history) {
  return ChangeSelector(command, history).SelectChanges();
}

}  // namespace farpipe
