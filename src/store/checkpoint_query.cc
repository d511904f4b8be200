#include "store/checkpoint_query.h"

#include "base/serialize.h"

namespace farpipe {

SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query) {
  if (query.state) return reader.LoadCheckpoint(*query.state);
  CheckpointInventory inventory;
  Step last_step;
  for (const CheckpointEntry& entry : reader.ListCheckpoints()) {
    inventory.states.push_back(entry.info);
    if (entry.info.step <= last_step) continue;
    last_step = entry.info.step;
    for (const CommitRecord& record : reader.ReadCommits(last_step, 1)) {
      inventory.commits.push_back(record);
    }
  }
  const std::vector<CommitRecord> later_commits =
      reader.ReadCommits(inventory.commits.empty() ? Step(1) : inventory.commits.back().step + 1);
  if (!later_commits.empty()) inventory.commits.push_back(later_commits.back());
  return SharedBytes(Serialize(inventory));
}

}  // namespace farpipe
