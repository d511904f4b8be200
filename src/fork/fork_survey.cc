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

void ForkSurvey::AddAnswer(SurveyAnswer answer, CheckpointInventory stored) {
  answer.has_commits = !stored.commits.empty() || !stored.parent_commits.empty();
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
  MergeSurvey({.run_id = run_id, .fork_step = fork_step, .answers = {answer}, .inventory = stored});
}

void ForkSurvey::MergeSurvey(const ForkSurvey& other) {
  if (other.fork_step != fork_step) return;
  if (run_id == Digest()) run_id = other.run_id;
  if (other.run_id != run_id && other.run_id != Digest()) return;
  AppendMissingValues(answers, other.answers);
  AppendMissingValues(known_workers, other.known_workers);
  AppendMissingValues(recent_workers, other.recent_workers);
  AppendMissingValues(inventory.states, other.inventory.states);
  AppendMissingValues(inventory.retained_digests, other.inventory.retained_digests);
  AppendMissingValues(inventory.commits, other.inventory.commits);
  AppendMissingValues(inventory.parent_commits, other.inventory.parent_commits);
  AppendMissingValues(tokenizer_digests, other.tokenizer_digests);
}

Stage ForkSurvey::FindUncoveredStage(int stage_count) const {
  std::set<Stage> stages;
  for (const SurveyAnswer& answer : answers) {
    stages.insert(answer.assigned_stages.begin(), answer.assigned_stages.end());
    stages.insert(answer.optional_stages.begin(), answer.optional_stages.end());
  }
  Stage stage;
  while (stage < Stage(stage_count) && stages.contains(stage)) ++stage;
  return stage;
}

// A live fork reaches a worker of every stage, so assigned stages are evidence of the history.
// Optional stages and empty directories are not, and need a quorum of the known workers instead.
std::vector<std::string> ForkSurvey::ListRequiredWorkers(int stage_count) const {
  std::set<std::string> answered_workers;
  std::set<std::string> voters;
  std::set<Stage> assigned_stages;
  std::set<Stage> voter_stages;
  for (const SurveyAnswer& answer : answers) {
    answered_workers.insert(answer.name);
    assigned_stages.insert(answer.assigned_stages.begin(), answer.assigned_stages.end());
    if (!answer.has_commits) continue;
    voters.insert(answer.name);
    voter_stages.insert(answer.assigned_stages.begin(), answer.assigned_stages.end());
  }
  if (voters.size() > 1 && std::ssize(voter_stages) >= stage_count) return {};
  // To a worker that was cut off, all others appear absent.
  const std::vector<std::string>& roster = voters.size() > 1 ? recent_workers : known_workers;
  std::set<std::string> members = voters;
  members.insert(roster.begin(), roster.end());
  // Half suffices if new workers replace a stage, which may have had half of the workers.
  const bool accepts_tie =
      answered_workers.size() > 1 && std::ssize(assigned_stages) >= stage_count;
  if (2 * voters.size() + (accepts_tie ? 1 : 0) > members.size()) return {};
  std::vector<std::string> missing_workers;
  std::ranges::set_difference(members, answered_workers, std::back_inserter(missing_workers));
  return missing_workers;
}

}  // namespace farpipe
