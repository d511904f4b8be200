#include "fork/retained_commits.h"

#include <algorithm>
#include <set>

#include "store/state_directories.h"

namespace farpipe {

std::vector<CheckpointInventory> ReadInventories(const std::filesystem::path& directory) {
  std::vector<CheckpointInventory> inventories;
  for (const auto& path : ListStateDirectories(GetPosixFileSystem(), directory)) {
    inventories.push_back(ReadInventory(StoreReader(GetPosixFileSystem(), path)));
  }
  return inventories;
}

std::optional<CommitRecord> FindNewestCompleteCommit(const std::filesystem::path& directory) try {
  return RetainedCommits(ReadInventories(directory), /*requires_all_stages=*/true)
      .GetNewestCommit()
      .record;
} catch (const Error&) {
  return std::nullopt;
}

RetainedCommits::RetainedCommits(std::vector<CheckpointInventory> inventories,
                                 bool requires_all_stages) {
  AlignInventories(inventories);
  std::set<Digest> state_digests;
  for (const CheckpointInventory& inventory : inventories) {
    for (const StateInfo& state : inventory.states) state_digests.insert(state.digest);
  }
  for (const CheckpointInventory& inventory : inventories) {
    for (const CommitRecord& record : inventory.commits) {
      last_step_ = std::max(last_step_, record.step);
      const auto held_count = std::ranges::count_if(
          record.state_digests, [&](Digest digest) { return state_digests.contains(digest); });
      if (held_count < (requires_all_stages ? std::ssize(record.state_digests) : 1)) continue;
      commits_.try_emplace(record.step, RunCommit{inventory.run_index, record});
    }
  }
}

const RunCommit& RetainedCommits::GetNewestCommit() const {
  if (commits_.empty()) throw Error("found no checkpoint of a committed step");
  return commits_.rbegin()->second;
}

}  // namespace farpipe
