#include "store/checkpoint_query.h"

#include <algorithm>
#include <set>

#include "base/serialize.h"
#include "store/directory_switch.h"
#include "store/run_files.h"

namespace farpipe {
namespace {

std::filesystem::path FindCheckpointPath(const StoreReader& reader, const StateInfo& info) {
  FileSystem& file_system = reader.file_system();
  if (!file_system.Exists(reader.GetCheckpointPath(info))) {
    const int run_count = GetCurrentRunIndex(ReadRunHistory(reader.GetDirectory(), file_system));
    for (const auto& [index, earlier] : ListEarlierStores(reader, run_count)) {
      if (file_system.Exists(earlier.GetCheckpointPath(info)))
        return earlier.GetCheckpointPath(info);
    }
  }
  return reader.GetCheckpointPath(info);
}

// Returns the steps of the states that it adds.
std::set<Step> AddStates(const StoreReader& reader, bool is_retained,
                         CheckpointInventory& inventory) {
  std::set<Step> steps;
  for (const CheckpointEntry& entry : reader.ListCheckpoints()) {
    inventory.states.push_back(entry.info);
    if (is_retained) inventory.retained_digests.push_back(entry.info.digest);
    steps.insert(entry.info.step);
  }
  return steps;
}

std::vector<CommitRecord> ReadCommitsOfSteps(const StoreReader& reader,
                                             const std::set<Step>& steps) {
  std::vector<CommitRecord> commits;
  for (const Step step : steps) {
    for (const CommitRecord& record : reader.ReadCommits(step, 1)) commits.push_back(record);
  }
  return commits;
}

void AlignInventory(const RunHistory& history, CheckpointInventory& inventory) {
  inventory.history = history;
  if (inventory.run_index == GetCurrentRunIndex(history)) return;
  for (const CommitRecord& record : std::exchange(inventory.commits, {})) {
    inventory.parent_commits.push_back({inventory.run_index, record});
  }
  inventory.run_index = GetCurrentRunIndex(history);
  for (const RunCommit& commit : inventory.parent_commits) {
    if (IsInLine(history, commit.run_index, commit.record.step)) {
      inventory.commits.push_back(commit.record);
    }
  }
}

void RebuildReportedCommits(std::vector<CheckpointInventory>& inventories) {
  std::vector<StateInfo> states;
  for (const CheckpointInventory& inventory : inventories) {
    states.insert(states.end(), inventory.states.begin(), inventory.states.end());
  }
  for (CheckpointInventory& inventory : inventories) {
    for (const ReportedCommit& commit : std::exchange(inventory.reported_commits, {})) {
      const std::optional<CommitRecord> record = RebuildCommitRecord(commit, states);
      if (!record) continue;
      inventory.commits.push_back(*record);
      std::ranges::sort(inventory.commits, {}, &CommitRecord::step);
    }
  }
}

CheckpointInventory ReadStores(const StoreReader& reader, const SwitchProgress& progress) {
  const int current_index = GetCurrentRunIndex(progress.history);
  // Before the switch, no log ends where the line does.
  const auto add_end_of_line = [&](const StoreReader& store, int index, std::set<Step>& steps) {
    if (progress.store_index == current_index) return;
    if (const std::optional<CommitRecord> last = store.ReadLastCommit()) {
      steps.insert(std::min(last->step, GetLastSharedStep(progress.history, index)));
    }
  };
  CheckpointInventory inventory{.run_index = progress.store_index};
  std::set<Step> steps;
  if (!progress.has_left_run) steps = AddStates(reader, /*is_retained=*/true, inventory);
  for (const auto& [index, parent] : ListEarlierStores(reader, current_index)) {
    const bool is_retained =
        parent.GetDirectory() != GetParentDirectory(reader.GetDirectory(), index);
    std::set<Step> parent_steps = AddStates(parent, is_retained, inventory);
    steps.insert(parent_steps.begin(), parent_steps.end());
    add_end_of_line(parent, index, parent_steps);
    const bool is_pinned =
        parent.GetDirectory() == GetPinnedDirectory(reader.GetDirectory(), index);
    for (const CommitRecord& record : ReadCommitsOfSteps(parent, parent_steps)) {
      inventory.parent_commits.push_back({index, record, is_pinned});
    }
  }
  if (!progress.has_left_run) {
    add_end_of_line(reader, progress.store_index, steps);
    inventory.commits = ReadCommitsOfSteps(reader, steps);
    const std::optional<CommitRecord> last = reader.ReadLastCommit();
    if (last && !steps.contains(last->step)) inventory.commits.push_back(*last);
    if (last && progress.store_index == current_index) {
      steps.erase(steps.lower_bound(last->step), steps.end());
      for (const CommitRecord& record : inventory.commits) steps.erase(record.step);
      inventory.reported_commits = ReadReportedCommits(reader, current_index, steps);
    }
  }
  if (current_index > 0) AlignInventory(progress.history, inventory);
  return inventory;
}

}  // namespace

CheckpointInventory ReadInventory(const StoreReader& reader) {
  return ReadConsistently(reader.file_system(), reader.GetDirectory(),
                          std::bind_front(ReadStores, reader));
}

void MergeRunHistory(RunHistory& newest, const RunHistory& other) {
  const auto [left, right] =
      std::ranges::mismatch(newest, other, {}, &RunRecord::run_id, &RunRecord::run_id);
  if (left != newest.end() && right != other.end()) {
    throw Error(
        "the workers belong to different runs, {} and {}, and neither is a fork of the other; name "
        "only the workers of one",
        newest.back().run_id.ToHex(), other.back().run_id.ToHex());
  }
  newest.insert(newest.end(), right, other.end());
}

RunHistory AlignInventories(std::vector<CheckpointInventory>& inventories) {
  RebuildReportedCommits(inventories);
  RunHistory history;
  for (const CheckpointInventory& inventory : inventories) {
    MergeRunHistory(history, inventory.history);
  }
  for (CheckpointInventory& inventory : inventories) AlignInventory(history, inventory);
  return history;
}

std::map<Step, RunCommit> ListAbandonedPins(const std::vector<CheckpointInventory>& inventories) {
  std::set<Digest> digests;
  std::map<Step, RunCommit> pins;
  for (const CheckpointInventory& inventory : inventories) {
    digests.insert(inventory.retained_digests.begin(), inventory.retained_digests.end());
    for (const RunCommit& commit : inventory.parent_commits) {
      if (!commit.is_pinned || IsInLine(inventory.history, commit.run_index, commit.record.step)) {
        continue;
      }
      RunCommit& newest = pins.try_emplace(commit.record.step, commit).first->second;
      if (commit.run_index > newest.run_index) newest = commit;
    }
  }
  const auto is_held = [&](Digest digest) { return digests.contains(digest); };
  for (const CheckpointInventory& inventory : inventories) {
    for (const CommitRecord& record : inventory.commits) {
      if (std::ranges::any_of(record.state_digests, is_held)) pins.erase(record.step);
    }
  }
  return pins;
}

SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query,
                                  const std::function<void()>& report_progress) {
  if (!query.state) return SharedBytes(Serialize(ReadInventory(reader)));
  const std::filesystem::path path = FindCheckpointPath(reader, *query.state);
  return ReadCheckpointFile(reader.file_system(), path, report_progress).state_bytes;
}

}  // namespace farpipe
