#include "store/step_selection.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace farpipe {
namespace {

constexpr size_t kMinIdDigitCount = 8;

std::string DescribeRuns(const RunHistory& history, const std::set<int>& run_indices) {
  std::vector<std::string> descriptions;
  descriptions.reserve(run_indices.size());
  for (const int index : run_indices) {
    descriptions.push_back(fmt::format("run {} ({})", index, history.at(index).run_id.ToHex()));
  }
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

}  // namespace

int FindRunIndex(const RunHistory& history, const std::string& selector) {
  std::set<int> all_indices;
  std::map<Digest, int> matches;
  for (int index = 0; index < std::ssize(history); ++index) {
    all_indices.insert(index);
    if (selector == std::to_string(index)) return index;
    if (selector.size() >= kMinIdDigitCount &&
        history[index].run_id.ToHex().starts_with(selector)) {
      matches[history[index].run_id] = index;
    }
  }
  if (matches.size() == 1) return matches.begin()->second;
  throw Error(
      "--run must be the index of one run, or at least {} digits of its ID, got '{}'; the history "
      "has {}",
      kMinIdDigitCount, selector, history.empty() ? "no run" : DescribeRuns(history, all_indices));
}

StepCatalog::StepCatalog(std::vector<CheckpointInventory> inventories)
    : history_(AlignInventories(inventories)) {
  for (const CheckpointInventory& inventory : inventories) {
    for (const StateInfo& state : inventory.states) {
      state_digests_.insert(state.digest);
      if (history_.empty()) history_.push_back({.run_id = state.run_id});
    }
    for (const CommitRecord& record : inventory.commits) {
      commits_.push_back({inventory.run_index, record});
    }
    std::ranges::copy(inventory.parent_commits, std::back_inserter(commits_));
  }
  for (RunCommit& commit : commits_) {
    commit.run_index = FindComputingRun(history_, commit.run_index, commit.record.step);
  }
}

size_t StepCatalog::CountHeldStates(const CommitRecord& record) const {
  return std::ranges::count_if(record.state_digests,
                               [&](Digest digest) { return state_digests_.contains(digest); });
}

bool StepCatalog::IsComplete(const CommitRecord& record) const {
  return CountHeldStates(record) == record.state_digests.size();
}

int StepCatalog::SelectRun(std::optional<Step> step, const std::string& run_selector) const {
  if (!run_selector.empty()) return FindRunIndex(history_, run_selector);
  const int current_index = GetCurrentRunIndex(history_);
  if (!step) return current_index;
  const std::map<Step, CommitRecord> current_commits = ListCommits(current_index);
  const auto current = current_commits.find(*step);
  std::set<int> other_indices;
  std::map<Digest, int> pinned_indices;  // By commit, because a repeated fork has the same ones.
  for (const auto& [run_index, record, is_pinned] : commits_) {
    if (record.step != *step || (current != current_commits.end() && current->second == record)) {
      continue;
    }
    if (is_pinned) pinned_indices[ComputeCommitDigest(record)] = run_index;
    if (is_pinned || IsComplete(record)) other_indices.insert(run_index);
  }
  if (other_indices.empty()) return current_index;
  const std::string others = DescribeRuns(history_, other_indices);
  if (current != current_commits.end() && CountHeldStates(current->second) > 0) {
    fmt::print(stderr,
               "farpipe: note: step {} is that of the current run; --run selects that of {}\n",
               *step, others);
    return current_index;
  }
  if (pinned_indices.size() != 1) {
    throw Error(
        "the current run retains no checkpoint of step {}, and a rollback has abandoned that of "
        "{}; select one with --run",
        *step, others);
  }
  const int run_index = pinned_indices.begin()->second;
  fmt::print(stderr, "farpipe: note: step {} is the pinned one from before a rollback, of {}\n",
             *step, DescribeRuns(history_, {run_index}));
  return run_index;
}

std::map<Step, CommitRecord> StepCatalog::ListCommits(int run_index) const {
  std::map<Step, CommitRecord> records;
  for (const RunCommit& commit : commits_) {
    if (commit.run_index == FindComputingRun(history_, run_index, commit.record.step)) {
      records.emplace(commit.record.step, commit.record);
    }
  }
  return records;
}

RunCommit StepCatalog::SelectCommit(std::optional<Step> step,
                                    const std::string& run_selector) const {
  const int run_index = SelectRun(step, run_selector);
  const std::map<Step, CommitRecord> records = ListCommits(run_index);
  if (records.empty()) throw Error("found no checkpoint of a committed step");
  const Step selected_step = step.value_or(records.rbegin()->first);
  std::vector<Step> complete_steps;
  for (const auto& [commit_step, record] : records) {
    if (!IsComplete(record)) continue;
    if (commit_step == selected_step) return {run_index, record};
    complete_steps.push_back(commit_step);
  }
  throw Error("run {} does not retain step {}; its retained steps are [{}]", run_index,
              selected_step, fmt::join(complete_steps, ", "));
}

}  // namespace farpipe
