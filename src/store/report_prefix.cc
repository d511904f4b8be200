#include "store/report_prefix.h"

#include <cstring>
#include <map>
#include <protozero/pbf_reader.hpp>

#include "store/files.h"
#include "store/run_files.h"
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

}  // namespace

void RestoreReports(FileSystem& file_system, const fs::path& directory, const RunHistory& history) {
  std::map<fs::path, std::string> contents;  // The longest, by relative path.
  for (int run_index = 0; run_index < GetCurrentRunIndex(history); ++run_index) {
    const fs::path parent = GetParentDirectory(directory, run_index);
    const auto add_file = [&](const fs::path& path, auto select_part) {
      if (!file_system.Exists(parent / path) || file_system.Exists(directory / path)) return;
      Bytes bytes;
      try {
        bytes = ReadFilePrefix(file_system, parent / path, SIZE_MAX);
      } catch (const UnreadableError&) {
        return;  // The file stays in `parent`, and the commit log restores commits.jsonl.
      }
      std::string part = select_part(AsText(bytes), GetLastSharedStep(history, run_index));
      if (part.size() > contents[path].size()) contents[path] = std::move(part);
    };
    add_file(kCommitsName, SelectCommitLines);
    for (const std::string& name : file_system.ListDirectory(parent / kTensorBoardDirectoryName)) {
      if (name.starts_with("events.out.tfevents.")) {
        add_file(fs::path(kTensorBoardDirectoryName) / name, SelectEvents);
      }
    }
  }
  for (const auto& entry : contents) {
    const fs::path path = directory / entry.first;
    file_system.CreateDirectory(path.parent_path());
    ReplaceFile(file_system, path, [&](File& file) { file.Write(0, AsBytes(entry.second)); });
  }
}

}  // namespace farpipe
