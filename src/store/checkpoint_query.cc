#include "store/checkpoint_query.h"

#include <set>

#include "base/serialize.h"
#include "store/run_files.h"

namespace farpipe {
namespace {

SharedBytes LoadState(const StoreReader& reader, const StateInfo& info) {
  FileSystem& file_system = reader.file_system();
  if (!file_system.Exists(reader.GetCheckpointPath(info))) {
    const int run_count = ReadCurrentRunIndex(reader.GetDirectory(), file_system);
    for (const auto& [index, earlier] : ListEarlierStores(reader, run_count)) {
      if (file_system.Exists(earlier.GetCheckpointPath(info))) return earlier.LoadCheckpoint(info);
    }
  }
  return reader.LoadCheckpoint(info);
}

// Returns the steps of the states that it adds.
std::set<Step> AddStates(const StoreReader& reader, CheckpointInventory& inventory) {
  std::set<Step> steps;
  for (const CheckpointEntry& entry : reader.ListCheckpoints()) {
    inventory.states.push_back(entry.info);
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

}  // namespace

CheckpointInventory ReadInventory(const StoreReader& reader) {
  CheckpointInventory inventory{
      .run_index = ReadCurrentRunIndex(reader.GetDirectory(), reader.file_system())};
  std::set<Step> steps = AddStates(reader, inventory);
  for (const auto& [index, parent] : ListEarlierStores(reader, inventory.run_index)) {
    std::set<Step> parent_steps = AddStates(parent, inventory);
    for (const CommitRecord& record : ReadCommitsOfSteps(parent, parent_steps)) {
      inventory.parent_commits.push_back({index, record});
    }
    steps.merge(parent_steps);
  }
  inventory.commits = ReadCommitsOfSteps(reader, steps);
  const std::optional<CommitRecord> last_commit = reader.ReadLastCommit();
  if (last_commit && !steps.contains(last_commit->step)) inventory.commits.push_back(*last_commit);
  return inventory;
}

SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query) {
  if (query.state) return LoadState(reader, *query.state);
  return SharedBytes(Serialize(ReadInventory(reader)));
}

}  // namespace farpipe
