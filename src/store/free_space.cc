#include "store/free_space.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "store/run_files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

int ReadStoreIndex(FileSystem& file_system, const std::filesystem::path& directory) try {
  return ReadCurrentRunIndex(directory, file_system);
} catch (const DamageError&) {
  return 0;  // SwitchToFork repairs the directory.
}

// A running worker may delete the file at any time.
uint64_t ReadFileSize(FileSystem& file_system, const std::filesystem::path& path) try {
  return file_system.OpenFile(path, OpenMode::kRead)->GetSize();
} catch (const FileError& error) {
  if (error.error_number() != ENOENT) throw;
  return 0;
}

}  // namespace

uint64_t EstimateCheckpointBytes(const RetentionPolicy& policy, uint64_t state_size_bytes,
                                 int64_t transient_step_count) {
  const int64_t step_count = policy.GetMaxRetainedCount() + transient_step_count;
  return std::min(step_count, policy.CountCheckpointSteps() + 1) * state_size_bytes;
}

uint64_t SumOwnAndCopiedStateBytes(std::vector<uint64_t> state_sizes_bytes, Stage stage) {
  const uint64_t own_bytes = std::exchange(state_sizes_bytes.at(stage.value()), 0);
  std::sort(state_sizes_bytes.rbegin(), state_sizes_bytes.rend());
  state_sizes_bytes.resize(kMaxCopyStageCount);
  return std::accumulate(state_sizes_bytes.begin(), state_sizes_bytes.end(), own_bytes);
}

void CheckFreeSpace(FileSystem& file_system, const std::filesystem::path& directory,
                    uint64_t required_bytes, const RunHistory& history,
                    const RetentionPolicy& policy) {
  const StoreReader reader(file_system, directory);
  std::filesystem::path ancestor = reader.GetDirectory();
  while (!file_system.Exists(ancestor)) ancestor = ancestor.parent_path();
  uint64_t available_bytes = file_system.GetAvailableBytes(ancestor);
  const std::filesystem::path checkpoint_directory = reader.GetCheckpointDirectory();
  // Deleting a checkpoint frees nothing while an earlier run's directory links it.
  const std::filesystem::path parents_directory =
      GetParentDirectory(reader.GetDirectory(), 0).parent_path();
  std::set<std::string> linked_names;
  for (const std::string& name : file_system.ListDirectory(parents_directory)) {
    const auto path = StoreReader(file_system, parents_directory / name).GetCheckpointDirectory();
    if (!file_system.Exists(path)) continue;
    std::ranges::copy(file_system.ListDirectory(path),
                      std::inserter(linked_names, linked_names.end()));
  }
  const int run_index = GetCurrentRunIndex(history);
  const int store_index = run_index > 0 ? ReadStoreIndex(file_system, reader.GetDirectory()) : 0;
  uint64_t linked_bytes = 0;
  for (const std::string& name : file_system.ListDirectory(checkpoint_directory)) {
    const std::filesystem::path path = checkpoint_directory / name;
    if (!ParseCheckpointFileSuffix(name)) continue;
    const uint64_t size_bytes = ReadFileSize(file_system, path);
    const Step step = ParseCheckpointFileStep(name);
    const bool is_kept = run_index > 0 && store_index <= run_index &&
                         IsInLine(history, store_index, step) &&
                         policy.IsRetained(step, policy.final_step);
    if (!is_kept && linked_names.contains(name)) {
      linked_bytes += size_bytes;
    } else if (is_kept || store_index >= run_index) {
      available_bytes += size_bytes;
    }
  }
  if (available_bytes >= required_bytes) return;
  throw Error(
      "{} needs {} MiB of disk space, but {} MiB are available; {}, or lower "
      "checkpoint.history_mib, checkpoint.keep_last or checkpoint.keep_snapshots",
      directory.string(), (required_bytes >> 20) + 1, available_bytes >> 20,
      linked_bytes > 0 ? "remove " + parents_directory.string() : "free some");
}

}  // namespace farpipe
