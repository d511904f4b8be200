#include "fork/retained_commits.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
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

RetainedCommits::RetainedCommits(std::vector<CheckpointInventory> inventories,
                                 bool requires_all_stages) {
  const int current_index = GetCurrentRunIndex(AlignInventories(inventories));
  std::set<Digest> state_digests;
  std::vector<RunCommit> commits;
  for (const CheckpointInventory& inventory : inventories) {
    for (const StateInfo& state : inventory.states) state_digests.insert(state.digest);
    for (const CommitRecord& record : inventory.commits) {
      commits.push_back({inventory.run_index, record});
    }
    commits.insert(commits.end(), inventory.parent_commits.begin(), inventory.parent_commits.end());
  }
  const auto is_retained = [&](const CommitRecord& record) {
    const auto held_count = std::ranges::count_if(
        record.state_digests, [&](Digest digest) { return state_digests.contains(digest); });
    return held_count >= (requires_all_stages ? std::ssize(record.state_digests) : 1);
  };
  const std::map<Step, RunCommit> pins = ListAbandonedPins(inventories);
  for (const auto& [step, commit] : pins) {
    if (is_retained(commit.record)) abandoned_pins_.emplace(step, commit);
  }
  std::ranges::sort(commits, std::greater(), &RunCommit::run_index);
  for (const RunCommit& commit : commits) {
    const CommitRecord& record = commit.record;
    if (commit.run_index == current_index) {
      last_step_ = std::max(last_step_, record.step);
    } else if (record.step <= last_step_) {
      continue;
    }
    if (is_retained(record) && !pins.contains(record.step))
      commits_.try_emplace(record.step, commit);
  }
}

const RunCommit& RetainedCommits::SelectCommit(std::optional<Step> step) const {
  auto found = commits_.upper_bound(step.value_or(last_step_));
  if (found != commits_.begin() && (!step || std::prev(found)->first == *step)) {
    return (--found)->second;
  }
  if (step && abandoned_pins_.contains(*step)) return abandoned_pins_.at(*step);
  std::set<Step> steps;
  for (const auto& entry : commits_) steps.insert(entry.first);
  for (const auto& entry : abandoned_pins_) steps.insert(entry.first);
  throw Error("cannot fork at step {}: {}; the steps available to --fork-at are [{}]",
              step.value_or(last_step_),
              step > last_step_ ? fmt::format("the last commit is step {}", last_step_)
                                : "its checkpoints are not retained",
              fmt::join(steps, ", "));
}

// A commit's loss precedes its update, so only a later commit shows that its state is usable.
const RunCommit* RetainedCommits::FindRecoveryCommit() const {
  constexpr double kMaxLossIncrease = 1.1;
  constexpr int kMinAgeSteps = 3;
  const RunCommit* selected = nullptr;
  double min_loss = std::numeric_limits<double>::infinity();
  for (const auto& [step, commit] : commits_) {
    if (step > last_step_) break;
    min_loss = std::min(min_loss, commit.record.loss);
    const bool is_usable =
        last_step_ - step >= kMinAgeSteps && commit.record.loss <= kMaxLossIncrease * min_loss;
    if (selected == nullptr || is_usable) selected = &commit;
  }
  return selected;
}

}  // namespace farpipe
