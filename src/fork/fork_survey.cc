#include "fork/fork_survey.h"

#include <algorithm>
#include <set>

#include "base/serialize.h"

namespace farpipe {
namespace {

template <typename Value>
void AppendMissingValues(std::vector<Value>& values, const std::vector<Value>& others) {
  std::set<Digest> digests;
  for (const Value& value : values) digests.insert(ComputeDigest(Serialize(value)));
  for (const Value& value : others) {
    if (digests.insert(ComputeDigest(Serialize(value))).second) values.push_back(value);
  }
}

}  // namespace

void ForkSurvey::AddWorker(int home_stage, CheckpointInventory stored) {
  std::vector<Stage> stages;
  if (home_stage >= 0) {
    stages.emplace_back(home_stage);
  } else {
    for (const StateInfo& state : stored.states) stages.push_back(state.stage);
  }
  Step last_step;
  for (const CommitRecord& record : stored.commits) last_step = std::max(last_step, record.step);
  std::erase_if(stored.states, [&](const StateInfo& state) { return state.step != fork_step; });
  std::erase_if(stored.retained_digests, [&](Digest digest) {
    return std::ranges::count(stored.states, digest, &StateInfo::digest) == 0;
  });
  std::erase_if(stored.commits, [&](const CommitRecord& record) {
    return record.step != fork_step && record.step != last_step;
  });
  std::erase_if(stored.parent_commits,
                [&](const RunCommit& commit) { return commit.record.step != fork_step; });
  MergeSurvey({run_id, fork_step, stages, stored});
}

void ForkSurvey::MergeSurvey(const ForkSurvey& other) {
  if (other.fork_step != fork_step) return;
  if (run_id == Digest()) run_id = other.run_id;
  if (other.run_id != run_id && other.run_id != Digest()) return;
  AppendMissingValues(covered_stages, other.covered_stages);
  AppendMissingValues(inventory.states, other.inventory.states);
  AppendMissingValues(inventory.retained_digests, other.inventory.retained_digests);
  AppendMissingValues(inventory.commits, other.inventory.commits);
  AppendMissingValues(inventory.parent_commits, other.inventory.parent_commits);
  AppendMissingValues(tokenizer_digests, other.tokenizer_digests);
}

}  // namespace farpipe
