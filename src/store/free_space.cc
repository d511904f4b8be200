#include "store/free_space.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "store/retention_files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// A running worker may delete the file at any time.
uint64_t ReadFileSize(FileSystem& file_system, const std::filesystem::path& path) try {
  return file_system.OpenFile(path, OpenMode::kRead)->GetSize();
} catch (const FileError& error) {
  if (error.error_number() != ENOENT) throw;
  return 0;
}

}  // namespace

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
  uint64_t kept_bytes = 0;
  try {
    const std::set<StepId> pins = ListKeptSteps(RetentionFiles(reader).ReadPins(), history);
    for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
      const bool is_extra_pin = pins.contains({file.run_index, file.step}) &&
                                !policy.IsRetained(file.step, policy.final_step);
      const bool is_kept = is_extra_pin || !IsInLine(history, file.run_index, file.step);
      (is_kept ? kept_bytes : available_bytes) += ReadFileSize(file_system, file.path);
    }
  } catch (const DamageError&) {
    // The worker takes the history from a peer, and then checks again.
  }
  if (available_bytes >= required_bytes) return;
  const std::string kept_steps =
      kept_bytes == 0 ? ""
                      : fmt::format(
                            ". Pinned and abandoned steps, which `farpipe pin` lists, take "
                            "{} MiB in runs/*/checkpoints",
                            (kept_bytes >> 20) + 1);
  throw Error(
      "{} needs {} MiB of disk space, but {} MiB are available; free some, or lower "
      "checkpoint.history_mib, checkpoint.keep_last or checkpoint.keep_snapshots on every worker{}",
      directory.string(), (required_bytes >> 20) + 1, available_bytes >> 20, kept_steps);
}

}  // namespace farpipe
