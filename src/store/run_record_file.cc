#include "store/run_record_file.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int kRecordFormatVersion = 2;

Digest ParseDigest(const Json& text) { return Digest::ParseHex(text.get<std::string>()); }

std::string FormatWithChecksum(Json content, const Json& trailer) {
  const std::string checksum = ComputeDigest(AsBytes(content.dump())).ToHex();
  content.update(trailer);
  content["checksum"] = checksum;
  return content.dump(2) + "\n";
}

Json FormatRecord(const RunHistory& history, int run_index) {
  const RunRecord& run = history.at(run_index);
  Json mixture = Json::array();
  for (const auto& [digest, weight] : run.mixture) {
    mixture.push_back({{"digest", digest.ToHex()}, {"weight", weight}});
  }
  Json record = {
      {"format_version", kRecordFormatVersion},
      {"run_index", run_index},
      {"run_id", run.run_id.ToHex()},
      {"previous_run_id", run_index > 0 ? Json(history[run_index - 1].run_id.ToHex()) : Json()},
      {"parent_index", run.parent_index},
      {"fork_step", run.fork_step.value()},
      {"data_digest", run.data_digest ? Json(run.data_digest->ToHex()) : Json()},
      {"data_overrides", run.data_overrides},
      {"mixture", mixture},
      {"definition", run.definition}};
  if (run.is_side_branch) record["is_side_branch"] = true;
  if (run.is_legacy_fork) record["is_legacy_fork"] = true;
  if (run.is_from_archive) record["is_from_archive"] = true;
  for (const auto& [listed_run_index, step] : run.listed_steps) {
    record["listed_steps"].push_back({{"run_index", listed_run_index}, {"step", step.value()}});
  }
  return record;
}

// Returns nothing if the copy is missing, damaged, or the record of another run.
std::optional<Json> ReadRecordCopy(FileSystem& file_system, const RunDirectory& run,
                                   const char* name) {
  std::optional<Json> content = ReadChecksummedJson(file_system, run.path / name, Json::object());
  if (!content) return std::nullopt;
  if (const Json version = content->value("format_version", Json());
      version.is_number() && version > kRecordFormatVersion) {
    throw IncompatibilityError("{} has format version {}, but this farpipe reads versions up to {}",
                               (run.path / name).string(), version.dump(), kRecordFormatVersion);
  }
  if (content->value("run_index", Json()) != run.run_index ||
      content->value("run_id", Json()) != run.run_id.ToHex()) {
    return std::nullopt;
  }
  return content;
}

std::optional<Json> ReadRecordContent(FileSystem& file_system, const RunDirectory& run) {
  std::exception_ptr read_error;
  for (const char* name : {kRecordName, kRecordBackupName}) {
    try {
      if (std::optional<Json> content = ReadRecordCopy(file_system, run, name)) return content;
    } catch (const IncompatibilityError&) {
      throw;
    } catch (const Error&) {
      read_error = std::current_exception();
    }
  }
  if (read_error) std::rethrow_exception(read_error);
  return std::nullopt;
}

void WriteRecordCopy(FileSystem& file_system, const fs::path& path, const Json& content) {
  ReplaceTextFile(file_system, path, FormatWithChecksum(content, Json::object()));
}

// One intact copy is enough to continue, and every start tries again.
void RepairRecordCopies(FileSystem& file_system, const RunDirectory& run, const Json& content) try {
  for (const char* name : {kRecordName, kRecordBackupName}) {
    std::optional<Json> stored;
    try {
      stored = ReadRecordCopy(file_system, run, name);
    } catch (const UnreadableError&) {
      // The other copy has the content.
    }
    if (stored != content) WriteRecordCopy(file_system, run.path / name, content);
  }
  // The process that wrote the record may have died before it synced.
  const fs::path runs_directory = run.path.parent_path();
  for (const fs::path& path : {run.path, runs_directory, runs_directory.parent_path()}) {
    file_system.SyncDirectory(path);
  }
} catch (const FileError&) {
}

}  // namespace

fs::path GetRunDirectory(const fs::path& directory, int run_index, Digest run_id) {
  return directory / kRunsDirectoryName / fmt::format("{}-{}", run_index, run_id.ToHex());
}

std::vector<RunDirectory> ListRunDirectories(FileSystem& file_system, const fs::path& directory) {
  static const std::regex kPattern(R"((0|[1-9]\d{0,8})-([0-9a-f]{32}))");
  std::vector<RunDirectory> runs;
  for (const std::string& name : file_system.ListDirectory(directory / kRunsDirectoryName)) {
    std::smatch match;
    if (!std::regex_match(name, match, kPattern)) continue;
    const fs::path path = directory / kRunsDirectoryName / name;
    std::vector<std::string> entries = file_system.ListDirectory(path);
    std::erase_if(entries, [](const auto& entry) { return entry.ends_with(kTemporaryExtension); });
    if (entries.empty()) continue;
    runs.push_back({std::stoi(match[1]), Digest::ParseHex(match.str(2)), path,
                    std::ranges::any_of(entries, [](const std::string& entry) {
                      return entry == kRecordName || entry == kRecordBackupName;
                    })});
  }
  std::ranges::stable_sort(runs, {}, &RunDirectory::run_index);
  if (const auto run = std::ranges::adjacent_find(runs, {}, &RunDirectory::run_index);
      run != runs.end()) {
    throw IncompatibilityError(
        "{} and {} belong to conflicting histories; move away the directories of the history that "
        "is not to be continued",
        run->path.string(), std::next(run)->path.string());
  }
  return runs;
}

std::optional<StoredRunRecord> ReadRunRecord(FileSystem& file_system, const RunDirectory& run) {
  const std::optional<Json> content = ReadRecordContent(file_system, run);
  if (!content) return std::nullopt;
  try {
    return StoredRunRecord{
        ParseRunRecord(*content),
        run.run_index > 0 ? ParseDigest(content->at("previous_run_id")) : Digest()};
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

void WriteRunRecord(FileSystem& file_system, const fs::path& directory, const RunHistory& history,
                    int run_index) {
  const Digest run_id = history.at(run_index).run_id;
  const RunDirectory run{run_index, run_id,
                         GetRunDirectory(fs::absolute(directory), run_index, run_id)};
  const Json content = FormatRecord(history, run_index);
  std::optional<Json> stored;
  try {
    stored = ReadRecordContent(file_system, run);
  } catch (const UnreadableError&) {
    // `history` replaces both copies.
  }
  if (stored) {
    for (const auto& [key, value] : content.items()) {
      if (stored->value(key, Json()).empty()) (*stored)[key] = value;
    }
    return RepairRecordCopies(file_system, run, *stored);
  }
  CreateDurableDirectory(file_system, run.path.parent_path());
  CreateDurableDirectory(file_system, run.path);
  try {
    WriteRecordCopy(file_system, run.path / kRecordName, content);
  } catch (const Error&) {
    // The file has its name before the directory is synced.
    file_system.RemoveFile(run.path / kRecordName);
    throw;
  }
  RepairRecordCopies(file_system, run, content);
}

RunRecord ParseRunRecord(const Json& content) {
  RunRecord run{.run_id = ParseDigest(content.at("run_id")),
                .definition = content.at("definition"),
                .parent_index = content.at("parent_index"),
                .fork_step = Step(content.at("fork_step").get<int64_t>()),
                .data_overrides = content.at("data_overrides"),
                .is_side_branch = content.value("is_side_branch", false),
                .is_legacy_fork = content.value("is_legacy_fork", false),
                .is_from_archive = content.value("is_from_archive", false)};
  if (const Json& digest = content.at("data_digest"); !digest.is_null()) {
    run.data_digest = ParseDigest(digest);
  }
  for (const Json& source : content.value("mixture", Json::array())) {
    run.mixture.push_back({ParseDigest(source.at("digest")), source.at("weight")});
  }
  for (const Json& entry : content.value("listed_steps", Json::array())) {
    run.listed_steps.insert({entry.at("run_index"), Step(entry.at("step").get<int64_t>())});
  }
  return run;
}

std::optional<Json> ReadChecksummedJson(FileSystem& file_system, const fs::path& path,
                                        const Json& trailer) {
  const std::optional<std::string> text = ReadTextIfPresent(file_system, path);
  if (!text) return std::nullopt;
  Json content = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!content.is_object()) return std::nullopt;
  content.erase("checksum");
  for (const auto& field : trailer.items()) content.erase(field.key());
  if (FormatWithChecksum(content, trailer) != *text) return std::nullopt;
  return std::optional<Json>(std::in_place, std::move(content));
}

}  // namespace farpipe
