#include "fork/fork_changes.h"

#include <algorithm>
#include <functional>

#include "config/settings_table.h"
#include "fork/fork_data.h"

namespace farpipe {
namespace {

constexpr const char* kValidationCountName = "training.validation_microbatches";
constexpr const char* kInt8VersionName = "training.int8_version";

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
    SelectForkData(request_, history_, changes_);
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
    changes_.notes.push_back(DescribeReplacedSetting(line));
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
    // As in a new run, the count is ignored if the fork has no validation data.
    if (!config.data.train.empty()) return;
    const RunRecord& base = history_.at(changes_.base_index);
    if (!IsOverridden(kValidationCountName)) {
      config.given_settings.erase(kValidationCountName);
    } else if (ParseDefinition(base.definition).training.validation_microbatches == 0 &&
               FindTargetData(request_, history_, changes_.base_index).validation.empty()) {
      throw Error("{} = {} needs validation data; set data.validation too", kValidationCountName,
                  count);
    }
  }

  const ForkRequest& request_;
  const RunHistory& history_;
  ForkChanges changes_;
};

}  // namespace

void CheckForkTokenizer(const RunHistory& history, const DataTokenizer& tokenizer,
                        const std::vector<Digest>& recorded_digests) {
  const RunRecord& fork = history.back();
  if (HasData(history.at(fork.parent_index), fork.data_digest.value())) return;
  for (const Digest digest : recorded_digests) {
    if (!tokenizer.DiffersFrom({.identity = TokenizerIdentity{digest}})) continue;
    throw Error("data.train belongs to another tokenizer than the run; prepare it with the run's");
  }
}

std::string DescribeReplacedSetting(const std::string& line) {
  return fmt::format("CONFIG has {}, which an earlier fork has replaced; only --set returns to it",
                     line);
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

}  // namespace farpipe
