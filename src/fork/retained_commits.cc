#include "fork/retained_commits.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <ranges>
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
  history_ = AlignInventories(inventories);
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
  for (const auto& [step, commit] : ListAbandonedPins(inventories)) {
    if (is_retained(commit.record)) abandoned_pins_.emplace(step, commit);
  }
  for (const RunCommit& commit : commits) {
    const Step step = commit.record.step;
    if (commit.run_index == GetCurrentRunIndex(history_)) last_step_ = std::max(last_step_, step);
    if (!is_retained(commit.record)) continue;
    commits_[step].try_emplace(FindComputingRun(history_, commit.run_index, step), commit);
  }
}

const RunCommit* RetainedCommits::FindCommit(Step step, std::optional<int> run_index) const {
  if (!commits_.contains(step)) return nullptr;
  const std::map<int, RunCommit>& commits = commits_.at(step);
  const auto found = commits.find(
      FindComputingRun(history_, run_index.value_or(GetCurrentRunIndex(history_)), step));
  return found == commits.end() ? nullptr : &found->second;
}

const RunCommit& RetainedCommits::SelectCommit(std::optional<Step> step,
                                               std::optional<int> run_index) const {
  std::vector<Step> steps;
  const RunCommit* selected = nullptr;
  for (const auto& [retained_step, commits] : commits_) {
    const RunCommit* commit = FindCommit(retained_step, run_index);
    if (commit != nullptr && step.value_or(retained_step) == retained_step) selected = commit;
    if (commit != nullptr || !run_index) steps.push_back(retained_step);
  }
  const bool may_be_abandoned = step && !run_index && commits_.contains(*step);
  if (may_be_abandoned && abandoned_pins_.contains(*step)) return abandoned_pins_.at(*step);
  if (selected != nullptr) return *selected;
  if (may_be_abandoned) {
    std::map<Digest, std::string> runs;
    for (const auto& [index, commit] : commits_.at(*step)) {
      selected = &commit;
      runs[ComputeCommitDigest(commit.record)] =
          fmt::format("--run {} ({})", index, history_.at(index).run_id.ToHex());
    }
    if (runs.size() == 1 && *step > last_step_) return *selected;
    throw Error("step {} names commits of several runs; choose a retained one with {}", *step,
                fmt::join(runs | std::views::values, " or "));
  }
  throw Error("cannot fork at step {}: {}; the steps available to --fork-at are [{}]",
              step.value_or(last_step_),
              step > last_step_ && !run_index
                  ? fmt::format("the last commit is step {}", last_step_)
                  : "its checkpoints are not retained",
              fmt::join(steps, ", "));
}

// A commit's loss precedes its update, so only a later commit shows that its state is usable.
const RunCommit* RetainedCommits::FindRecoveryCommit() const {
  constexpr double kMaxLossIncrease = 1.1;
  constexpr int kMinAgeSteps = 3;
  const RunCommit* selected = nullptr;
  double min_loss = std::numeric_limits<double>::infinity();
  for (const Step step : commits_ | std::views::keys) {
    const RunCommit* commit = FindCommit(step, GetCurrentRunIndex(history_));
    if (commit == nullptr) continue;
    min_loss = std::min(min_loss, commit->record.loss);
    const bool is_usable =
        last_step_ - step >= kMinAgeSteps && commit->record.loss <= kMaxLossIncrease * min_loss;
    if (selected == nullptr || is_usable) selected = commit;
  }
  return selected;
}

}  // namespace farpipe
