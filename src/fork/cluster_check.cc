#include "fork/cluster_check.h"

#include <algorithm>

#include "base/log_output.h"
#include "fork/retained_commits.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Workers that were killed together may differ by a few commits, which `launch` copies to them.
constexpr int kMaxImportedStepCount = 8;

std::set<Digest> ListClusterStates(const ClusterConfig& cluster,
                                   const fs::path& workers_directory) {
  std::set<Digest> digests;
  for (const WorkerConfig& worker : cluster.workers) {
    const StoreReader reader(GetPosixFileSystem(), workers_directory / worker.name);
    for (const StateInfo& state : ReadInventory(reader).states) digests.insert(state.digest);
  }
  return digests;
}

// `launch` starts only the workers of [cluster], and each reads only its own directory.
void CheckClusterHoldsCommit(const ClusterConfig& cluster, const fs::path& output_directory,
                             const CommitRecord& record) {
  const fs::path workers_directory = output_directory / kWorkersDirectoryName;
  if (!fs::exists(workers_directory)) return;
  const std::set<Digest> digests = ListClusterStates(cluster, workers_directory);
  for (size_t stage = 0; stage < record.state_digests.size(); ++stage) {
    if (cluster.workers.empty() || digests.contains(record.state_digests[stage])) continue;
    throw Error(
        "no worker of cluster.workers holds stage {} of step {}; keep the workers' names, or "
        "rename their directories in {} too",
        stage, record.step, workers_directory.string());
  }
}

// Returns the minimum over the stages of the newest committed step that the workers of `cluster`
// hold. A step that a rollback has abandoned does not count.
Step FindClusterStep(const ClusterConfig& cluster, const fs::path& output_directory,
                     size_t stage_count) {
  std::vector<CheckpointInventory> inventories = ReadInventories(output_directory);
  AlignInventories(inventories);
  const std::set<Digest> digests =
      ListClusterStates(cluster, output_directory / kWorkersDirectoryName);
  std::vector<Step> stage_steps(stage_count);
  for (const CheckpointInventory& inventory : inventories) {
    for (const CommitRecord& record : inventory.commits) {
      for (size_t stage = 0; stage < std::min(stage_count, record.state_digests.size()); ++stage) {
        if (digests.contains(record.state_digests[stage]))
          stage_steps[stage] = std::max(stage_steps[stage], record.step);
      }
    }
  }
  return std::ranges::min(stage_steps);
}

void CheckClusterIsCurrent(const ClusterConfig& cluster, const fs::path& output_directory,
                           const CommitRecord& record) {
  const Step cluster_step = FindClusterStep(cluster, output_directory, record.state_digests.size());
  if (cluster_step >= record.step) return;
  const std::string description = fmt::format(
      "the run has committed step {}, but the workers of cluster.workers hold no step after {} of "
      "some stage",
      record.step, cluster_step);
  if (record.step - cluster_step > kMaxImportedStepCount) {
    throw Error("{}; add the other workers of {} until these have caught up", description,
                (output_directory / kWorkersDirectoryName).string());
  }
  LogToStderr("farpipe: note: {}; they get step {} from the other directories", description,
              record.step);
}

}  // namespace

void CheckClusterCanResume(const ClusterConfig& cluster, const fs::path& output_directory) {
  const fs::path workers_directory = output_directory / kWorkersDirectoryName;
  const auto has_directory = [&](const WorkerConfig& worker) {
    return fs::exists(workers_directory / worker.name);
  };
  if (!fs::exists(workers_directory) || cluster.workers.empty()) return;
  const bool has_new_worker = !std::ranges::all_of(cluster.workers, has_directory);
  const size_t directory_count = GetPosixFileSystem().ListDirectory(workers_directory).size();
  if (directory_count == 0) return;
  if (!has_new_worker && directory_count == cluster.workers.size()) return;
  const std::optional<CommitRecord> record = FindNewestCompleteCommit(output_directory);
  if (!record) return;  // The earlier workers could not resume either.
  if (!has_new_worker) return CheckClusterIsCurrent(cluster, output_directory, *record);
  CheckClusterHoldsCommit(cluster, output_directory, *record);
}

}  // namespace farpipe
