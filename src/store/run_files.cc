#include "store/run_files.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "config/run_definition.h"
#include "store/files.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr const char* kForkArgumentsName = "fork_arguments.json";

std::string FormatForkMarkerName(int run_index, Digest run_id) {
  return fmt::format("fork-{}-{}", run_index, run_id.ToHex());
}

std::string FormatWithChecksum(Json content) {
  const std::string checksum = ComputeDigest(AsBytes(content.dump())).ToHex();
  content.update({{"format_version", kFormatVersion}, {"checksum", checksum}});
  return content.dump(2) + "\n";
}

void WriteWithChecksum(FileSystem& file_system, const fs::path& path, const Json& content) {
  ReplaceFile(file_system, fs::absolute(path),
              [&](File& file) { file.Write(0, AsBytes(FormatWithChecksum(content))); });
}

std::string ReadText(FileSystem& file_system, const fs::path& path) {
  return std::string(AsText(ReadFilePrefix(file_system, path, SIZE_MAX)));
}

// Returns nothing if the text is damaged.
std::optional<Json> ParseWithChecksum(const std::string& text) {
  Json content = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!content.is_object()) return std::nullopt;
  content.erase("format_version");
  content.erase("checksum");
  if (FormatWithChecksum(content) != text) return std::nullopt;
  return std::optional<Json>(std::in_place, std::move(content));
}

// Returns nothing if the file is missing, unreadable or damaged.
std::optional<Json> ReadWithChecksum(FileSystem& file_system, const fs::path& path) try {
  return ParseWithChecksum(ReadText(file_system, path));
} catch (const Error&) {
  return std::nullopt;
}

Digest ParseDigest(const Json& text) { return Digest::ParseHex(text.get<std::string>()); }

Json FormatHistory(const RunHistory& history) {
  Json runs = Json::array();
  for (const RunRecord& run : history) {
    Json mixture = Json::array();
    for (const auto& [digest, weight] : run.mixture) {
      mixture.push_back({{"digest", digest.ToHex()}, {"weight", weight}});
    }
    runs.push_back({{"run_id", run.run_id.ToHex()},
                    {"parent_index", run.parent_index},
                    {"fork_step", run.fork_step.value()},
                    {"data_digest", run.data_digest ? Json(run.data_digest->ToHex()) : Json()},
                    {"data_overrides", run.data_overrides},
                    {"mixture", mixture},
                    {"definition", run.definition}});
  }
  return {{"runs", runs}};
}

RunHistory ParseHistory(const Json& content) {
  RunHistory history;
  for (const Json& run : content.at("runs")) {
    const Json& data_digest = run.at("data_digest");
    history.push_back(
        {ParseDigest(run.at("run_id")), run.at("definition"),
         data_digest.is_null() ? std::nullopt : std::optional(ParseDigest(data_digest)),
         run.at("parent_index"), Step(run.at("fork_step").get<int64_t>()),
         run.at("data_overrides")});
    for (const Json& source : run.value("mixture", Json::array())) {
      history.back().mixture.push_back({ParseDigest(source.at("digest")), source.at("weight")});
    }
  }
  ValidateHistory(history);
  return history;
}

// Reads the first intact file of `names`. Returns no run if none exists. Throws DamageError if all
// that exist are damaged.
RunHistory ReadForks(FileSystem& file_system, const fs::path& directory,
                     std::initializer_list<const char*> names) {
  fs::path damaged_path;
  std::exception_ptr read_error;
  for (const char* name : names) {
    const fs::path path = directory / name;
    if (!file_system.Exists(path)) continue;
    try {
      const std::optional<Json> content = ParseWithChecksum(ReadText(file_system, path));
      if (content) return ParseHistory(*content);
      if (damaged_path.empty()) damaged_path = path;
    } catch (const Error&) {
      if (file_system.Exists(path)) read_error = std::current_exception();
    }
  }
  if (read_error) std::rethrow_exception(read_error);
  if (damaged_path.empty()) return {};
  throw DamageError("{} is damaged; replace it with the {} of a directory that is in the same fork",
                    damaged_path.string(), kForksName);
}

RunHistory ReadRecordedForks(FileSystem& file_system, const fs::path& directory) {
  return ReadForks(file_system, directory, {kForksName, kForksBackupName});
}

std::optional<RunRecord> ReadReportedRun(FileSystem& file_system, const fs::path& directory) {
  try {
    const Json run = Json::parse(ReadText(file_system, directory / kRunName));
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
  const std::optional<Json> forks = ReadWithChecksum(file_system, directory / kForksName);
  return forks && ParseHistory(*forks).back().run_id != backup.run_id;
}

}  // namespace

std::optional<RunRecord> ReadIdentity(const fs::path& directory, FileSystem& file_system) {
  const std::optional<Json> identity = ReadWithChecksum(file_system, directory / kIdentityName);
  if (!identity) return std::nullopt;
  const std::vector<std::string> definition = identity->at("definition");
  const Digest data_digest = ParseDigest(identity->at("data_digest"));
  return RunRecord{ComputeRunId(definition, data_digest), definition, data_digest};
}

void WriteIdentity(const fs::path& directory, const RunRecord& run) {
  WriteWithChecksum(GetPosixFileSystem(), directory / kIdentityName,
                    {{"definition", run.definition}, {"data_digest", run.data_digest->ToHex()}});
}

std::optional<RunRecord> ReadRunBackup(const fs::path& directory, FileSystem& file_system) {
  if (!file_system.Exists(directory / kRunName) && !file_system.Exists(directory / kCommitsName)) {
    return std::nullopt;
  }
  const std::optional<Json> run = ReadWithChecksum(file_system, directory / kRunBackupName);
  if (!run) return std::nullopt;
  RunRecord backup{ParseDigest(run->at("run_id")), run->at("definition")};
  if (IsBackupStale(file_system, directory, backup)) return std::nullopt;
  return backup;
}

void WriteRunBackup(const fs::path& directory, const RunRecord& run) {
  WriteWithChecksum(GetPosixFileSystem(), directory / kRunBackupName,
                    {{"run_id", run.run_id.ToHex()}, {"definition", run.definition}});
}

RunHistory ReadRunHistory(const fs::path& directory, FileSystem& file_system) {
  RunHistory history = ReadForks(file_system, directory, {kPendingForksName});
  if (history.empty()) history = ReadRecordedForks(file_system, directory);
  if (!history.empty()) return history;
  const std::optional<RunRecord> run = ReadDescribedRun(directory, file_system);
  return run ? RunHistory{*run} : RunHistory();
}

// The checksum does not cover the version, so another version in one copy is damage.
void CheckHistoryFormat(const fs::path& directory) {
  const auto read_version = [&](const char* name) {
    const Json content = Json::parse(ReadText(GetPosixFileSystem(), directory / name), nullptr,
                                     /*allow_exceptions=*/false);
    return content.is_object() ? content.value("format_version", Json()) : Json();
  };
  if (!fs::exists(directory / kForksName)) return;
  const Json version = read_version(kForksName);
  if (version.is_number() && version > kFormatVersion &&
      version == read_version(kForksBackupName)) {
    throw IncompatibilityError("{} has format version {}, but this program reads version {}",
                               (directory / kForksName).string(), version.dump(), kFormatVersion);
  }
}

std::optional<RunRecord> ReadDescribedRun(const fs::path& directory, FileSystem& file_system) {
  std::optional<RunRecord> run = ReadIdentity(directory, file_system);
  // A worker's run.json has no checksum, and the worker rewrites it.
  if (!run && !file_system.Exists(directory / kIdentityName)) {
    run = ReadRunBackup(directory, file_system);
    if (!run) run = ReadReportedRun(file_system, directory);
  }
  return run;
}

std::optional<int> FindDescribedRun(const fs::path& directory, const RunHistory& history) {
  const std::optional<RunRecord> run = ReadDescribedRun(directory);
  for (int index = static_cast<int>(history.size()) - 1; run && index >= 0; --index) {
    if (history[index].run_id == run->run_id) return index;
  }
  return std::nullopt;
}

void WritePendingHistory(const fs::path& directory, const RunHistory& history,
                         FileSystem& file_system) {
  WriteWithChecksum(file_system, directory / kPendingForksName, FormatHistory(history));
}

std::multimap<int, Digest> ListForkMarkers(const fs::path& directory, FileSystem& file_system) {
  static const std::regex kPattern(R"(fork-(0|[1-9]\d{0,8})-([0-9a-f]{32}))");
  std::multimap<int, Digest> markers;
  for (const std::string& name : file_system.ListDirectory(directory)) {
    if (std::smatch match; std::regex_match(name, match, kPattern)) {
      markers.emplace(std::stoi(match[1]), Digest::ParseHex(match.str(2)));
    }
  }
  return markers;
}

// In this order, no crash leaves the marker of a fork that the recorded history lacks.
void RecordHistory(FileSystem& file_system, const fs::path& directory, const RunHistory& history) {
  for (const auto& [index, run_id] : ListForkMarkers(directory, file_system)) {
    file_system.RemoveFile(directory / FormatForkMarkerName(index, run_id));
  }
  for (const char* name : {kForksBackupName, kForksName}) {
    WriteWithChecksum(file_system, directory / name, FormatHistory(history));
  }
  file_system.OpenFile(
      directory / FormatForkMarkerName(GetCurrentRunIndex(history), history.back().run_id),
      OpenMode::kWrite);
  file_system.RemoveFile(directory / kPendingForksName);
  file_system.SyncDirectory(directory);
}

bool IsHistoryRecorded(FileSystem& file_system, const fs::path& directory,
                       const RunHistory& history) {
  const auto has_history = [&](const char* name) {
    const std::optional<Json> content = ReadWithChecksum(file_system, directory / name);
    return content && HasSameRuns(ParseHistory(*content), history);
  };
  return has_history(kForksName) && has_history(kForksBackupName) &&
         !file_system.Exists(directory / kPendingForksName);
}

std::vector<std::string> ReadForkArguments(const fs::path& directory) {
  const auto content = ReadWithChecksum(GetPosixFileSystem(), directory / kForkArgumentsName);
  if (!content) return {};
  return content->at("arguments");
}

void RecordForkArguments(const fs::path& directory, const std::string& arguments) {
  std::vector<std::string> recorded = ReadForkArguments(directory);
  if (!recorded.empty() && recorded.back() == arguments) return;
  std::erase(recorded, arguments);
  recorded.push_back(arguments);
  const auto lock = GetPosixFileSystem().LockDirectory(directory);
  WriteWithChecksum(GetPosixFileSystem(), directory / kForkArgumentsName,
                    {{"arguments", recorded}});
}

RunHistory ReadRecordedHistory(const fs::path& directory) {
  return ReadRecordedForks(GetPosixFileSystem(), directory);
}

int ReadCurrentRunIndex(const fs::path& directory, FileSystem& file_system) {
  return GetCurrentRunIndex(ReadRecordedForks(file_system, directory));
}

fs::path GetPinnedDirectory(const fs::path& directory, int run_index) {
  return directory / "pinned" / std::to_string(run_index);
}

fs::path GetSwitchDirectory(const fs::path& directory, int run_index) {
  return directory / "switch" / std::to_string(run_index);
}

std::vector<std::pair<int, StoreReader>> ListEarlierStores(const StoreReader& store,
                                                           int run_count) {
  std::vector<std::pair<int, StoreReader>> stores;
  for (int index = 0; index < run_count; ++index) {
    for (const auto get_path : {GetSwitchDirectory, GetParentDirectory, GetPinnedDirectory}) {
      stores.emplace_back(index,
                          StoreReader(store.file_system(), get_path(store.GetDirectory(), index)));
    }
  }
  return stores;
}

fs::path GetParentDirectory(const fs::path& directory, int run_index) {
  return directory / "parents" / std::to_string(run_index);
}

}  // namespace farpipe
