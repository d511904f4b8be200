#include "store/legacy_layout.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "config/run_definition.h"
#include "store/files.h"
#include "store/legacy_mixture_check.h"
#include "store/run_record_file.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr std::array kForksNames = {kLegacyPendingForksName, kLegacyForksName,
                                    kLegacyForksBackupName};
constexpr std::array kEarlierStoreNames = {kLegacySwitchName, kLegacyParentsName,
                                           kLegacyPinnedName};

std::optional<Json> ReadLegacyJson(FileSystem& file_system, const fs::path& path) {
  return ReadChecksummedJson(file_system, path, {{"format_version", 1}});
}

std::optional<Json> ReadIfIntact(FileSystem& file_system, const fs::path& path) try {
  return ReadLegacyJson(file_system, path);
} catch (const Error&) {
  return std::nullopt;
}

Digest ParseDigest(const Json& text) { return Digest::ParseHex(text.get<std::string>()); }

RunHistory ParseForks(const Json& content) {
  RunHistory history;
  std::ranges::transform(content.at("runs"), std::back_inserter(history), ParseRunRecord);
  for (size_t index = 1; index < history.size(); ++index) history[index].is_legacy_fork = true;
  ValidateHistory(history);
  return history;
}

// Reads the first intact file of `names`. Returns no run if none exists.
RunHistory ReadForks(FileSystem& file_system, const fs::path& directory,
                     std::initializer_list<const char*> names) {
  fs::path damaged_path;
  std::exception_ptr read_error;
  for (const char* name : names) {
    const fs::path path = directory / name;
    try {
      if (const auto content = ReadLegacyJson(file_system, path)) return ParseForks(*content);
    } catch (const Error&) {
      read_error = std::current_exception();
    }
    if (damaged_path.empty() && file_system.Exists(path)) damaged_path = path;
  }
  if (read_error) std::rethrow_exception(read_error);
  if (damaged_path.empty()) return {};
  throw DamageError("{} is damaged; replace it with the {} of a directory that is in the same fork",
                    damaged_path.string(), kLegacyForksName);
}

std::optional<RunRecord> ReadReportedRun(FileSystem& file_system, const fs::path& directory) {
  try {
    const Json run = Json::parse(ReadTextIfPresent(file_system, directory / kRunName).value_or(""));
    return RunRecord{ParseDigest(run.at("run_id")), run.at("definition")};
  } catch (const Json::exception&) {
  } catch (const Error&) {
  }
  return std::nullopt;
}

// Release 0.3.0 replaces run.json in a fork, but leaves the backup. Damage to run.json does not
// change both the run ID and the definition and leave valid JSON.
bool IsBackupStale(FileSystem& file_system, const fs::path& directory, const RunRecord& backup) {
  const std::optional<RunRecord> reported = ReadReportedRun(file_system, directory);
  if (reported && reported->run_id == backup.run_id) return false;
  if (reported && reported->definition != backup.definition) return true;
  const std::optional<Json> forks = ReadIfIntact(file_system, directory / kLegacyForksName);
  return forks && ParseForks(*forks).back().run_id != backup.run_id;
}

// The backup does not count if the user has removed the run's other reports.
std::optional<RunRecord> ReadRunBackup(FileSystem& file_system, const fs::path& directory) {
  const std::optional<Json> run = ReadIfIntact(file_system, directory / kLegacyRunBackupName);
  if (!run || (!file_system.Exists(directory / kRunName) &&
               !file_system.Exists(directory / kCommitsName))) {
    return std::nullopt;
  }
  RunRecord backup{ParseDigest(run->at("run_id")), run->at("definition")};
  if (IsBackupStale(file_system, directory, backup)) return std::nullopt;
  return backup;
}

bool HasForksFile(FileSystem& file_system, const fs::path& directory) {
  return std::ranges::any_of(
      kForksNames, [&](const char* name) { return file_system.Exists(directory / name); });
}

bool HasCheckpointFile(FileSystem& file_system, const fs::path& directory) {
  return std::ranges::any_of(
      file_system.ListDirectory(directory / kCheckpointDirectoryName),
      [](const std::string& name) { return ParseCheckpointFileSuffix(name) == ""; });
}

// A switch fills a store under the name N.moving.
std::vector<RunStore> ListEarlierStores(FileSystem& file_system, const fs::path& directory,
                                        int run_count) {
  static const std::regex kPattern(R"((0|[1-9]\d{0,8})(\.moving)?)");
  std::vector<RunStore> stores;
  for (const char* parent_name : kEarlierStoreNames) {
    for (const std::string& name : file_system.ListDirectory(directory / parent_name)) {
      std::smatch match;
      if (!std::regex_match(name, match, kPattern) || std::stoi(match[1]) >= run_count) continue;
      stores.push_back({std::stoi(match[1]), directory / parent_name / name});
    }
  }
  std::ranges::stable_sort(stores, {}, &RunStore::run_index);
  return stores;
}

bool HasLeftRun(FileSystem& file_system, const fs::path& directory, int run_index) {
  return file_system.Exists(directory / kLegacySwitchName / std::to_string(run_index)) ||
         file_system.Exists(directory / kLegacyParentsName / std::to_string(run_index));
}

// For a directory whose record of its completed switches is damaged.
std::optional<int> InferTopLevelIndex(FileSystem& file_system, const fs::path& directory,
                                      const RunHistory& history) {
  if (file_system.Exists(directory / kLegacyPendingForksName)) return std::nullopt;
  if (const auto index = FindLegacyRun(file_system, directory, history); index > 0) return index;
  // A worker of `launch` writes no run.json.
  const int last_index = GetCurrentRunIndex(history);
  if (last_index > 0 && !file_system.Exists(directory / kRunName) &&
      HasLeftRun(file_system, directory, last_index - 1) &&
      !HasLeftRun(file_system, directory, last_index)) {
    return last_index;
  }
  return std::nullopt;
}

}  // namespace

bool HasLegacyFiles(FileSystem& file_system, const fs::path& directory) {
  if (HasLegacyRecord(file_system, directory) || HasCheckpointFile(file_system, directory) ||
      (file_system.Exists(directory / kCommitDirectoryName) &&
       HasLegacyStore(file_system, directory))) {
    return true;
  }
  // An unforked output directory of release 0.3.0 or earlier has only its reports.
  return file_system.Exists(directory / kRunName) &&
         std::ranges::none_of(ListRunDirectories(file_system, directory), [](const auto& run) {
           return run.has_record_file || run.run_index > 0;
         });
}

bool HasLegacyRecord(FileSystem& file_system, const fs::path& directory) {
  return HasForksFile(file_system, directory) ||
         file_system.Exists(directory / kLegacyIdentityName) ||
         file_system.Exists(directory / kLegacyRunBackupName);
}

// In an output directory, entries with the names of a store's are the user's.
bool HasLegacyStore(FileSystem& file_system, const fs::path& directory) try {
  return HasCheckpointFile(file_system, directory) ||
         std::ranges::any_of(file_system.ListDirectory(directory / kCommitDirectoryName),
                             CommitLog::IsLogFileName) ||
         StoreReader(file_system, directory).ReadMetadata().has_value();
} catch (const DamageError&) {
  return false;
}

RunHistory ReadLegacyForks(FileSystem& file_system, const fs::path& directory) {
  RunHistory history = ReadForks(file_system, directory, {kLegacyPendingForksName});
  return history.empty() ? ReadLegacySwitchedForks(file_system, directory) : history;
}

RunHistory ReadLegacySwitchedForks(FileSystem& file_system, const fs::path& directory) {
  return ReadForks(file_system, directory, {kLegacyForksName, kLegacyForksBackupName});
}

std::optional<RunRecord> ReadLegacyRun(FileSystem& file_system, const fs::path& directory,
                                       bool is_verified) {
  // A worker rewrites its run.json, so only the identity counts.
  if (file_system.Exists(directory / kLegacyIdentityName)) {
    const std::optional<Json> identity = ReadIfIntact(file_system, directory / kLegacyIdentityName);
    if (!identity) return std::nullopt;
    const std::vector<std::string> definition = identity->at("definition");
    const Digest data_digest = ParseDigest(identity->at("data_digest"));
    return RunRecord{ComputeRunId(definition, data_digest), definition, data_digest};
  }
  std::optional<RunRecord> run = ReadRunBackup(file_system, directory);
  return run || is_verified ? run : ReadReportedRun(file_system, directory);
}

std::optional<int> FindLegacyRun(FileSystem& file_system, const fs::path& directory,
                                 const RunHistory& history) {
  const std::optional<RunRecord> run = ReadLegacyRun(file_system, directory, /*is_verified=*/false);
  for (int index = static_cast<int>(history.size()) - 1; run && index >= 0; --index) {
    if (history[index].run_id == run->run_id) return index;
  }
  return std::nullopt;
}

std::multimap<int, std::string> ListLegacyMarkers(FileSystem& file_system,
                                                  const fs::path& directory) {
  static const std::regex kPattern(R"(fork-(0|[1-9]\d{0,8})-[0-9a-f]{32})");
  std::multimap<int, std::string> markers;
  for (const std::string& name : file_system.ListDirectory(directory)) {
    if (std::smatch match; std::regex_match(name, match, kPattern)) {
      markers.emplace(std::stoi(match[1]), name);
    }
  }
  return markers;
}

LegacyLayout ReadLegacyLayout(FileSystem& file_system, const fs::path& directory,
                              const RunHistory& history) {
  LegacyLayout layout;
  try {
    layout.last_run_index = GetCurrentRunIndex(ReadLegacyForks(file_system, directory));
  } catch (const DamageError&) {
    layout.last_run_index = GetCurrentRunIndex(history);
  }
  try {
    const RunHistory forks = ReadLegacySwitchedForks(file_system, directory);
    if (!HasSupersededMixture(file_system, directory, forks)) {
      layout.top_level_index = GetCurrentRunIndex(forks);
    }
  } catch (const DamageError&) {
    layout.top_level_index = InferTopLevelIndex(file_system, directory, history);
  }
  if (layout.top_level_index && file_system.Exists(directory / kLegacyPendingForksName) &&
      HasLeftRun(file_system, directory, *layout.top_level_index)) {
    layout.is_switching = true;
    layout.top_level_index.reset();
  }
  if (HasForksFile(file_system, directory)) {
    layout.stores = ListEarlierStores(file_system, directory, GetCurrentRunIndex(history));
  }
  if (layout.top_level_index) {
    layout.stores.insert(layout.stores.begin(), {*layout.top_level_index, directory});
  }
  return layout;
}

PinSet ReadLegacyPins(FileSystem& file_system, const fs::path& directory,
                      const RunHistory& history) {
  static const std::regex kPattern(R"(\d{1,18})");
  PinSet pins;
  const auto add_unnamed_pins = [&](const RunStore& store) {
    for (const std::string& name : file_system.ListDirectory(store.directory / kPinDirectoryName)) {
      if (std::regex_match(name, kPattern)) pins.insert({std::stoll(name), store.run_index});
    }
  };
  const LegacyLayout layout = ReadLegacyLayout(file_system, directory, history);
  // A switch that has left its run may not have renamed that run's pins yet.
  if (layout.is_switching) {
    add_unnamed_pins(
        {GetCurrentRunIndex(ReadLegacySwitchedForks(file_system, directory)), directory});
  }
  for (const RunStore& store : layout.stores) {
    add_unnamed_pins(store);
    // The directory itself may not have recorded the fork: it was away, or the switch was killed.
    if (store.run_index >= GetCurrentRunIndex(history) ||
        store.directory.parent_path() == directory / kLegacyPinnedName) {
      continue;
    }
    for (const std::string& name :
         file_system.ListDirectory(store.directory / kCheckpointDirectoryName)) {
      if (ParseCheckpointFileSuffix(name) != "") continue;
      const Step step = ParseCheckpointFileStep(name);
      pins.insert(
          {step.value(), FindComputingRun(history, store.run_index, step), kMigratedPinTag});
    }
  }
  return pins;
}

bool IsLegacyEarlierStore(FileSystem& file_system, const fs::path& path) {
  return std::ranges::count(kEarlierStoreNames, path.parent_path().filename().native()) > 0 &&
         HasForksFile(file_system, path.parent_path().parent_path());
}

}  // namespace farpipe
