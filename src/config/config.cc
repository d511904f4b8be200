#include "config/config.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <set>

#include "base/error.h"
#include "base/text_file.h"
#include "base/url_check.h"
#include "config/config_source.h"
#include "config/loss_estimate.h"
#include "config/settings_table.h"

namespace farpipe {
namespace {

constexpr size_t kMaxConfigBytes = size_t{16} << 20;
constexpr size_t kMaxNameLength = 64;

template <typename Entry>
std::vector<Entry> ReadEntries(std::string_view name, const toml::node& node) {
  std::vector<Entry> entries;
  for (const toml::table* table : ListTables(node, name)) {
    const std::string path = fmt::format("{}[{}]", name, entries.size());
    AssignSettings(ListSettings(entries.emplace_back()), path, *table);
  }
  return entries;
}

void AssignValue(Config& config, const std::string& name, const toml::node& value) {
  if (name == "cluster.workers") {
    config.cluster.workers = ReadEntries<WorkerConfig>(name, value);
  } else if (name == "cluster.links") {
    config.cluster.links = ReadEntries<LinkConfig>(name, value);
  } else if (value.is_table()) {
    for (const auto& [key, element] : *value.as_table()) {
      AssignValue(config, fmt::format("{}{}{}", name, name.empty() ? "" : ".", key.str()), element);
    }
  } else {
    CreateBoundarySettings(config.definition, name);
    AssignSetting(ListSettings(config), "", name, value);
    config.given_settings.insert(name);
  }
}

std::string TrimSpaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  return std::string(text.substr(0, text.find_last_not_of(" \t\r\n") + 1));
}

void ApplyOverride(Config& config, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    throw Error("--set expects table.key=value, but received \"{}\"", assignment);
  }
  const std::string value = TrimSpaces(assignment.substr(separator + 1));
  toml::table document;
  try {
    document = toml::parse("value = " + value);
  } catch (const toml::parse_error&) {
    document.insert("value", value);  // A shell removes the quotes of a string.
  }
  if (document.size() != 1) throw Error("--set \"{}\" has more than one value", assignment);
  AssignValue(config, TrimSpaces(assignment.substr(0, separator)), *document.get("value"));
}

std::string EscapeGlob(const std::string& text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("*?[\\").find(character) != std::string_view::npos) escaped += '\\';
    escaped += character;
  }
  return escaped;
}

// Only a relative path needs `base_directory`, which may have been deleted.
void ResolvePaths(Config& config, const std::filesystem::path& base_directory) {
  const auto is_relative = [](std::string_view setting_name, const std::string& path) {
    CheckIsPathOrS3Url(setting_name, path);
    return !path.starts_with('/') && !IsS3Url(path);
  };
  const auto get_base = [&] {
    std::error_code error;
    std::filesystem::path base = std::filesystem::weakly_canonical(base_directory, error);
    if (!error) return base;
    throw Error("cannot resolve a relative path against the directory {}: {}",
                base_directory.string(), error.message());
  };
  for (const auto& [name, path] :
       {std::pair("checkpoint.archive", &config.runtime.archive),
        std::pair("data.initial_weights", &config.data.initial_weights)}) {
    if (!path->empty() && is_relative(name, *path)) *path = get_base() / *path;
  }
  for (const auto& [name, patterns] : {std::pair("data.train", &config.data.train),
                                       std::pair("data.validation", &config.data.validation)}) {
    for (std::string& pattern : *patterns) {
      if (!is_relative(name, pattern)) continue;
      pattern = std::filesystem::path(EscapeGlob(get_base())) / pattern;
    }
  }
}

// If that fails, returns `directory`, so that ResolvePaths reports the error where it matters.
std::string CanonicalizeDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path canonical = std::filesystem::weakly_canonical(directory, error);
  return error ? directory : canonical;
}

void ValidateClusterEntries(const ClusterConfig& cluster) {
  std::set<std::string> names;
  for (const WorkerConfig& worker : cluster.workers) {
    const std::string path = fmt::format("cluster.workers[{}]", names.size());
    ValidateName(path + ".name", worker.name);
    ValidateName(path + ".site", worker.site);
    if (!names.insert(worker.name).second) {
      throw Error("{}.name \"{}\" is used twice", path, worker.name);
    }
  }
  std::set<std::set<std::string>> site_pairs;
  for (const LinkConfig& link : cluster.links) {
    const std::string path = fmt::format("cluster.links[{}]", site_pairs.size());
    const std::set<std::string> sites(link.sites.begin(), link.sites.end());
    if (link.sites.size() != 2 || sites.size() != 2) {
      throw Error("{}.sites must name two different sites", path);
    }
    if (link.mbit_per_second == 0) throw Error("{}.mbit_per_second is required", path);
    if (!site_pairs.insert(sites).second) {
      throw Error("{} repeats the link between {}", path, fmt::join(sites, " and "));
    }
  }
}

template <typename Entry>
std::string FormatEntries(std::string_view key, std::vector<Entry>& entries) {
  std::string text = fmt::format("{} = [\n", key);
  for (Entry& entry : entries) {
    std::vector<std::string> fields;
    for (const Setting& setting : ListSettings(entry)) {
      fields.push_back(FormatSetting(setting));
    }
    text += fmt::format("  {{ {} }},\n", fmt::join(fields, ", "));
  }
  return text + "]\n";
}

Config ParseSettings(std::string_view text, const std::filesystem::path& base_directory,
                     const std::vector<std::string>& overrides,
                     const std::filesystem::path& working_directory = ".") {
  Config config;
  AssignValue(config, "", ParseToml(text));
  ResolvePaths(config, base_directory);
  for (const std::string& assignment : overrides) ApplyOverride(config, assignment);
  ResolvePaths(config, working_directory);
  ValidateClusterEntries(config.cluster);
  return config;
}

void InheritSettings(Config& config, RunDefinition stored) {
  if (config.given_settings.contains("training.update_delay") &&
      config.definition.training.update_delay > 0) {
    stored.training.delayed_microbatches = 0;
  }
  for (const auto& entry : stored.compression.boundaries) {
    config.definition.compression.boundaries.try_emplace(entry.first);
  }
  const std::vector<Setting> stored_settings = ListSettings(stored);
  for (const Setting& setting : ListSettings(config.definition)) {
    const Setting* source = FindSetting(stored_settings, setting.name);
    if (source == nullptr || config.given_settings.contains(setting.name)) continue;
    ParseSettingValue(setting, FormatSettingValue(*source));
  }
  config.definition.origin = stored.origin;
}

void SetDependentDefaults(Config& config) {
  for (const Setting& setting : ListSettings(config.definition)) {
    if (setting.set_default == nullptr || config.given_settings.contains(setting.name)) continue;
    setting.set_default(config.definition);
  }
}

}  // namespace

// Names become directory names, so they exclude separators and a leading dot.
void ValidateName(const std::string& setting, const std::string& name) {
  const bool has_valid_characters = std::all_of(name.begin(), name.end(), [](unsigned char c) {
    return std::isalnum(c) || c == '-' || c == '_' || c == '.';
  });
  if (name.empty() || name.size() > kMaxNameLength || !has_valid_characters || name[0] == '.' ||
      name[0] == '-') {
    throw Error(
        "{} must be 1 to {} letters, digits, '_', '-' or '.', not starting with '-' or '.', but "
        "is \"{}\"",
        setting, kMaxNameLength, name);
  }
}

ConfigSource ReadConfigSource(const std::filesystem::path& path,
                              const std::vector<std::string>& overrides) {
  return {path, ReadTextFile(path, kMaxConfigBytes), overrides,
          CanonicalizeDirectory(path.has_parent_path() ? path.parent_path() : "."),
          CanonicalizeDirectory(".")};
}

Config ParseConfigSource(const ConfigSource& source) try {
  return ParseSettings(source.text, source.file_directory, source.overrides,
                       source.working_directory);
} catch (const Error& error) {
  throw Error("{}: {}", source.path, error.what());
}

Config ReadConfig(const std::filesystem::path& path, const std::vector<std::string>& overrides) {
  return ParseConfigSource(ReadConfigSource(path, overrides));
}

Config ReadOverrides(const std::vector<std::string>& overrides) {
  return ParseSettings("", ".", overrides);
}

void ApplyOverrides(Config& config, const std::vector<std::string>& overrides) {
  for (const std::string& assignment : overrides) ApplyOverride(config, assignment);
  ResolvePaths(config, ".");
}

std::vector<std::string> ListGivenSettings(Config config) {
  // Without validation data, ResolveDefinition overrides this one.
  if (config.data.validation.empty())
    config.given_settings.erase("training.validation_microbatches");
  std::vector<std::string> lines;
  for (const Setting& setting : ListSettings(config.definition)) {
    if (config.given_settings.contains(setting.name)) lines.push_back(FormatSetting(setting));
  }
  return lines;
}

bool IsDataSetting(const std::string& name) {
  return name.starts_with("data.") && name != "data.initial_weights" && name != "data.cache_mib";
}

std::vector<std::string> ListDataSettings(Config config) {
  std::vector<std::string> lines;
  for (const Setting& setting : ListSettings(config)) {
    if (IsDataSetting(setting.name)) lines.push_back(FormatSetting(setting));
  }
  return lines;
}

void ResolveDefinition(Config& config, const RunDefinition* stored) {
  if (stored != nullptr) {
    InheritSettings(config, *stored);
  } else {
    SetDependentDefaults(config);
  }
  if (config.data.validation.empty()) {
    const bool is_inherited = stored != nullptr && config.data.train.empty();
    config.definition.training.validation_microbatches =
        is_inherited ? stored->training.validation_microbatches : 0;
  }
  const bool selects_delay =
      stored == nullptr && !config.given_settings.contains("training.delayed_microbatches");
  if (selects_delay) config.definition.training.delayed_microbatches = 0;
  ValidateDefinition(config.definition);
  if (stored == nullptr && !config.given_settings.contains("training.backward")) {
    SetDefaultBackward(config.definition);
  }
  if (stored == nullptr && !config.given_settings.contains("training.product_bits")) {
    SetDefaultProductBits(config.definition);
  }
  if (selects_delay && !config.given_settings.contains("training.update_delay")) {
    SetDefaultDelayedMicrobatches(config.definition);
  }
}

Config ParseConfig(std::string_view text, const std::filesystem::path& base_directory,
                   const std::vector<std::string>& overrides) {
  Config config = ParseSettings(text, base_directory, overrides);
  ResolveDefinition(config, nullptr);
  return config;
}

std::string FormatConfig(Config config, SettingSelection selection) {
  std::string text;
  std::string current_table;
  for (const Setting& setting : ListSettings(config)) {
    if (selection == SettingSelection::kGiven && !config.given_settings.contains(setting.name)) {
      continue;
    }
    const size_t separator = setting.name.find('.');
    if (const std::string table = setting.name.substr(0, separator); table != current_table) {
      text += fmt::format("{}[{}]\n", text.empty() ? "" : "\n", table);
      current_table = table;
    }
    text +=
        fmt::format("{} = {}\n", setting.name.substr(separator + 1), FormatSettingValue(setting));
  }
  return text + "\n[cluster]\n" + FormatEntries("workers", config.cluster.workers) +
         FormatEntries("links", config.cluster.links);
}

void ValidateCluster(const Config& config) {
  ValidateClusterEntries(config.cluster);
  const int stage_count = config.definition.GetStageCount();
  std::set<int> stages;
  std::set<std::string> sites;
  for (const WorkerConfig& worker : config.cluster.workers) {
    if (worker.stage >= stage_count) {
      throw Error("cluster.workers: {} has stage {}, but model.layers_per_stage has stages 0 to {}",
                  worker.name, worker.stage, stage_count - 1);
    }
    stages.insert(worker.stage);
    sites.insert(worker.site);
  }
  for (int stage = 0; stage < stage_count; ++stage) {
    if (!stages.contains(stage) && !stages.contains(kNoHomeStage)) {
      throw Error("cluster.workers has no worker for stage {}", stage);
    }
  }
  for (const LinkConfig& link : config.cluster.links) {
    for (const std::string& site : link.sites) {
      if (!sites.contains(site)) throw Error("cluster.links: no worker is in site \"{}\"", site);
    }
  }
}

}  // namespace farpipe
