#include "store/report_views.h"

#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <protozero/pbf_reader.hpp>
#include <regex>

#include "store/files.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Line n of commits.jsonl is step n.
std::string SelectCommitLines(std::string_view text, Step last_step) {
  size_t size = 0;
  for (Step step; step < last_step && text.find('\n', size) != std::string_view::npos; ++step) {
    size = text.find('\n', size) + 1;
  }
  return std::string(text.substr(0, size));
}

// Returns 0 for a tensorflow.Event that has no step, as a file's first, or is damaged.
Step ParseEventStep(std::string_view bytes) try {
  constexpr uint32_t kStepField = 2;
  protozero::pbf_reader event(bytes.data(), bytes.size());
  return Step(event.next(kStepField, protozero::pbf_wire_type::varint) ? event.get_int64() : 0);
} catch (const protozero::exception&) {
  return Step(0);
}

// A TFRecord is the event's size (8 bytes), a checksum (4), the event, and a checksum.
std::string SelectEvents(std::string_view records, Step last_step) {
  constexpr size_t kHeaderBytes = 12;
  constexpr size_t kFramingBytes = 16;
  std::string selected;
  while (records.size() >= kFramingBytes) {
    uint64_t event_bytes = 0;
    std::memcpy(&event_bytes, records.data(), sizeof(event_bytes));
    if (event_bytes == 0 || event_bytes > records.size() - kFramingBytes) break;
    if (ParseEventStep(records.substr(kHeaderBytes, event_bytes)) <= last_step) {
      selected += records.substr(0, event_bytes + kFramingBytes);
    }
    records.remove_prefix(event_bytes + kFramingBytes);
  }
  return selected;
}

// The commit log restores commits.jsonl, and the other reports are not needed to continue.
std::optional<std::string> ReadIfReadable(FileSystem& file_system, const fs::path& path) try {
  return ReadTextIfPresent(file_system, path);
} catch (const UnreadableError&) {
  return std::nullopt;
}

// Removes the file if there is no `content`.
void UpdateFile(FileSystem& file_system, const fs::path& path,
                const std::optional<std::string>& content) {
  if (!content) {
    if (file_system.Exists(path)) file_system.RemoveFile(path);
  } else if (ReadIfReadable(file_system, path) != content) {
    file_system.CreateDirectory(path.parent_path());
    ReplaceTextFile(file_system, path, *content);
  }
}

fs::path GetRunPath(const fs::path& directory, const RunHistory& history, int run_index) {
  return GetRunDirectory(directory, run_index, history.at(run_index).run_id);
}

// A fork starts with the earlier runs' lines of its lineage, because the log lacks their times.
void InheritCommitLines(FileSystem& file_system, const fs::path& directory,
                        const RunHistory& history) {
  const int current_index = GetCurrentRunIndex(history);
  const fs::path path = GetRunPath(directory, history, current_index) / kCommitsName;
  if (file_system.Exists(path)) return;
  std::string longest;
  for (int index = 0; index < current_index; ++index) {
    const auto text =
        ReadIfReadable(file_system, GetRunPath(directory, history, index) / kCommitsName);
    std::string lines = SelectCommitLines(text.value_or(""), GetLastSharedStep(history, index));
    if (lines.size() > longest.size()) longest = std::move(lines);
  }
  if (!longest.empty()) ReplaceTextFile(file_system, path, longest);
}

// An event file is written at the top level. Once its run is no longer the current one, that run's
// directory gets the whole file, and the top level keeps the steps of the lineage.
void UpdateCurves(FileSystem& file_system, const fs::path& directory, const RunHistory& history) {
  static const std::regex kSuffixPattern(R"(.*\.run(\d{1,9}))");
  const int current_index = GetCurrentRunIndex(history);
  if (current_index == 0) return;
  std::map<std::string, int> run_indices;  // By the file's name.
  for (int index = 0; index <= current_index; ++index) {
    for (const std::string& name : file_system.ListDirectory(GetRunPath(directory, history, index) /
                                                             kTensorBoardDirectoryName)) {
      run_indices.emplace(name, index);
    }
  }
  for (const std::string& name : file_system.ListDirectory(directory / kTensorBoardDirectoryName)) {
    std::smatch match;
    run_indices.emplace(name,
                        std::regex_match(name, match, kSuffixPattern) ? std::stoi(match[1]) : 0);
  }
  for (const auto& [name, index] : run_indices) {
    if (!IsTensorBoardFileName(name) || index >= current_index) continue;
    const fs::path path = fs::path(kTensorBoardDirectoryName) / name;
    const fs::path archive_path = GetRunPath(directory, history, index) / path;
    std::string events = ReadIfReadable(file_system, archive_path).value_or("");
    if (auto shown = ReadIfReadable(file_system, directory / path);
        shown && shown->size() > events.size()) {
      events = std::move(*shown);
      CreateDurableDirectory(file_system, archive_path.parent_path());
      ReplaceTextFile(file_system, archive_path, events);
    }
    if (events.empty()) continue;
    UpdateFile(file_system, directory / path,
               SelectEvents(events, GetLastSharedStep(history, index)));
  }
}

}  // namespace

void ActivateRun(FileSystem& file_system, const fs::path& directory, const RunHistory& history) {
  if (history.empty()) return;
  const fs::path path = fs::absolute(directory);
  RecordRunHistory(file_system, path, history);
  InheritCommitLines(file_system, path, history);
  const fs::path run_path = GetRunPath(path, history, GetCurrentRunIndex(history));
  for (const char* name : {kCommitsName, kSummaryName}) {
    UpdateFile(file_system, path / name, ReadIfReadable(file_system, run_path / name));
  }
  UpdateCurves(file_system, path, history);
  // Last, so that a client which sees the run's ID can rely on the other views.
  if (file_system.Exists(path / kRunName)) WriteRunReport(file_system, path, history.back());
}

void WriteRunReport(FileSystem& file_system, const fs::path& directory, const RunRecord& run) {
  const nlohmann::ordered_json content = {{"format_version", kRunReportFormatVersion},
                                          {"run_id", run.run_id.ToHex()},
                                          {"definition", run.definition}};
  UpdateFile(file_system, fs::absolute(directory) / kRunName, content.dump(2) + "\n");
}

std::string GetTensorBoardFileSuffix(int run_index) {
  return run_index > 0 ? fmt::format(".run{}", run_index) : "";
}

}  // namespace farpipe
