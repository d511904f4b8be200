#include "fork/retained_commits.h"

#include <algorithm>
#include <cmath>
#include <limits>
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

// A commit's loss precedes its update, so only a later commit shows that its state is usable. For
// the same reason, the first loss on new data is that of the origin, even if the fork diverges at
// once. If the origin's own loss exceeds the limit, the limit on the new data is lower by the same
// factor.
const RunCommit* RetainedCommits::FindRecoveryCommit(
    const std::map<Step, double>& initial_losses) const {
  constexpr double kMaxLossIncrease = 1.1;
  constexpr int kMinAgeSteps = 3;
  const RunCommit* selected = nullptr;
  double min_loss = std::numeric_limits<double>::infinity();
  double excess_factor =
      1;  // The previous commit's loss divided by its limit, or 1 if it is below.
  auto next_change = initial_losses.begin();
  for (const auto& [step, commit] : commits_) {
    for (; next_change != initial_losses.end() && next_change->first < step; ++next_change) {
      const double initial_loss = next_change->second;
      min_loss = (std::isinf(initial_loss) ? commit.record.loss : initial_loss) / excess_factor;
    }
    min_loss = std::min(min_loss, commit.record.loss);
    const double max_loss = kMaxLossIncrease * min_loss;
    excess_factor = max_loss > 0 ? std::max(1.0, commit.record.loss / max_loss) : 1;
    const bool is_usable = last_step_ - step >= kMinAgeSteps && commit.record.loss <= max_loss;
    if (selected == nullptr || is_usable) selected = &commit;
  }
  return selected;
}

}  // namespace farpipe
