#include "launcher/commit_import.h"

#include <algorithm>
#include <tuple>

#include "fork/retained_commits.h"
#include "store/state_directories.h"
#include "store/store.h"

namespace farpipe {
namespace {

std::optional<CheckpointEntry> FindCheckpoint(const StoreReader& reader, Digest digest) {
  for (const CheckpointEntry& entry : reader.ListCheckpoints()) {
    if (entry.info.digest == digest) return entry;
  }
  return std::nullopt;
}

Step ReadLastStep(const StoreReader& reader) {
  return reader.ReadLastCommit().value_or(CommitRecord()).step;
}

void ImportRecords(const std::vector<StoreReader>& sources, Step last_step, Store& target) {
  for (const StoreReader& source : sources) {
    const Step log_end = target.commit_log().GetLastStep();
    if (log_end >= last_step) return;
    const std::vector<CommitRecord> records = source.ReadCommits(log_end + 1, last_step - log_end);
    if (!records.empty()) target.AppendCommits(records);
  }
}

void ImportCheckpoint(const std::vector<StoreReader>& sources, Digest digest, Store& target) {
  if (FindCheckpoint(target.reader(), digest)) return;
  for (const StoreReader& source : sources) {
    if (const std::optional<CheckpointEntry> entry = FindCheckpoint(source, digest)) {
      return target.SaveCheckpoint(*entry, source.LoadCheckpoint(entry->info));
    }
  }
}

}  // namespace

void ImportLastCommit(const ClusterConfig& cluster, const std::filesystem::path& output_directory,
                      const RunHistory& runs) {
  FileSystem& file_system = GetPosixFileSystem();
  const std::filesystem::path workers_directory = output_directory / kWorkersDirectoryName;
  std::vector<StoreReader> sources;
  bool has_unlisted_worker = false;
  for (const std::filesystem::path& path : ListStateDirectories(file_system, output_directory)) {
    sources.emplace_back(file_system, path);
    has_unlisted_worker |=
        std::ranges::count(cluster.workers, path.filename().string(), &WorkerConfig::name) == 0;
  }
  if (!has_unlisted_worker || cluster.workers.empty()) return;
  const std::optional<CommitRecord> newest = FindNewestCompleteCommit(output_directory);
  if (!newest) return;  // No commit is complete, so all workers together would replay too.
  const CommitRecord& record = *newest;
  for (int stage = 0; stage < std::ssize(record.state_digests); ++stage) {
    const Digest digest = record.state_digests[stage];
    const auto rank_worker = [&](const WorkerConfig& worker) {
      const StoreReader reader(file_system, workers_directory / worker.name);
      return std::tuple(FindCheckpoint(reader, digest).has_value(), worker.stage == stage,
                        ReadLastStep(reader));
    };
    const WorkerConfig& worker = *std::ranges::max_element(cluster.workers, {}, rank_worker);
    const auto [has_checkpoint, is_home_stage, last_step] = rank_worker(worker);
    if (has_checkpoint && last_step >= record.step) continue;
    Store target(file_system, workers_directory / worker.name, runs.front().run_id, runs);
    target.Open(/*max_recent_commits=*/1, /*first_required_step=*/Step(INT64_MAX));
    ImportCheckpoint(sources, digest, target);
    ImportRecords(sources, record.step, target);
  }
}

}  // namespace farpipe
