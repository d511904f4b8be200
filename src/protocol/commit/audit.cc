#include "protocol/commit/audit.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/commit/commit_rule.h"
#include "protocol/commit/provenance.h"
#include "protocol/context.h"

namespace farpipe {
namespace {

ResultsByWorker::const_iterator FindDissent(const ResultsByWorker& results) {
  return std::find_if(results.begin(), results.end(),
                      [&](const auto& entry) { return entry.second != results.begin()->second; });
}

bool HasDisputedStates(const StepEvidence& step) {
  return step.states.size() > 1 || (step.committed_digest && !step.states.empty() &&
                                    !step.states.contains(*step.committed_digest));
}

std::string DescribeDisputedStates(const StepEvidence& step) {
  std::vector<WorkerName> sources;
  for (const auto& [digest, state] : step.states) {
    sources.push_back(state.authors.empty() ? "a checkpoint" : state.authors.begin()->first);
  }
  if (step.committed_digest) sources.emplace_back("the commit log");
  const StateInfo& info = step.states.begin()->second.info;
  return fmt::format("stage {} has different states after step {} (from {})", info.stage, info.step,
                     fmt::join(sources, " and "));
}

void AddOutvotedByResult(const ResultsByWorker& results, std::set<WorkerName>& faulty_workers) {
  std::map<TaskResult, int> vote_counts;
  for (const auto& [worker, result] : results) ++vote_counts[result];
  std::erase_if(vote_counts, [](const auto& entry) { return entry.second < 2; });
  if (vote_counts.size() != 1) return;
  const TaskResult& majority = vote_counts.begin()->first;
  for (const auto& [worker, result] : results) {
    if (result.inputs == majority.inputs && result != majority) faulty_workers.insert(worker);
  }
}

// The gradient norm covers the merging of sums, which a provenance does not.
bool HaveEqualInputs(const StateInfo& left_info, const UpdateInputs& left,
                     const StateInfo& right_info, const UpdateInputs& right) {
  const auto get_norm = [](const StateInfo& info) {
    const double* norm = FindOrNull(info.metrics, "gradient_norm");
    return norm != nullptr ? *norm : 0;
  };
  return left_info.parent_digest == right_info.parent_digest &&
         left.total.gradients_digest == right.total.gradients_digest &&
         left.feedback_digest == right.feedback_digest &&
         get_norm(left_info) == get_norm(right_info);
}

// The commit record counts as one vote, and no other state can be the majority of a committed step.
void AddOutvotedByState(const StepEvidence& step, std::set<WorkerName>& faulty_workers) {
  std::vector<const StateEvidence*> majorities;
  for (const auto& [digest, state] : step.states) {
    if (state.authors.size() + (step.committed_digest == digest ? 1 : 0) >= 2) {
      majorities.push_back(&state);
    }
  }
  if (majorities.size() != 1) return;
  const StateEvidence& majority = *majorities.front();
  if (step.committed_digest.value_or(majority.info.digest) != majority.info.digest) return;
  for (const auto& [digest, state] : step.states) {
    if (&state == &majority) continue;
    for (const auto& [worker, inputs] : state.authors) {
      if (HaveEqualInputs(state.info, inputs, majority.info, majority.authors.begin()->second)) {
        faulty_workers.insert(worker);
      }
    }
  }
}

TotalAudit AuditProvenance(const StepEvidence& step, const SumProvenance& total,
                           const WorkerName* unaudited_replica) {
  if (total.samples.empty()) return TotalAudit::kIncomplete;
  Digest samples_digest;
  for (const Microbatch sample : total.samples) {
    const ResultsByWorker* results = FindOrNull(step.results, sample);
    if (results == nullptr || !HasEnoughVotes(*results, unaudited_replica) ||
        !AreUnanimous(*results)) {
      return TotalAudit::kIncomplete;
    }
    samples_digest = samples_digest + ComputeSampleDigest(sample, results->begin()->second);
  }
  return samples_digest == total.samples_digest ? TotalAudit::kConfirmed
                                                : TotalAudit::kContradicted;
}

}  // namespace

bool AreUnanimous(const ResultsByWorker& results) { return FindDissent(results) == results.end(); }

// Authors of one state had equal totals, which may have been summed by different workers.
TotalAudit AuditTotal(const StepEvidence& step, const StateEvidence& state,
                      const WorkerName* unaudited_replica) {
  TotalAudit best = TotalAudit::kIncomplete;
  const SumProvenance* previous = nullptr;
  for (const auto& [worker, inputs] : state.authors) {
    if (previous != nullptr && *previous == inputs.total) continue;
    previous = &inputs.total;
    best = std::max(best, AuditProvenance(step, inputs.total, unaudited_replica));
  }
  return best;
}

std::optional<Dispute> FindFirstDispute(const StageEvidence& evidence) {
  for (const auto& [step, step_evidence] : evidence.steps) {
    for (const auto& [microbatch, results] : step_evidence.results) {
      const auto dissent = FindDissent(results);
      if (dissent == results.end()) continue;
      return Dispute{step, fmt::format("workers {} and {} disagree on microbatch {} of step {}",
                                       results.begin()->first, dissent->first, microbatch, step)};
    }
    if (HasDisputedStates(step_evidence)) {
      const auto has_author = [](const auto& entry) { return !entry.second.authors.empty(); };
      const auto& states = step_evidence.states;
      // A replica that drops its state of a committed step loads the committed one, if it is held.
      const std::optional<Digest>& committed = step_evidence.committed_digest;
      return Dispute{step, DescribeDisputedStates(step_evidence),
                     committed ? states.contains(*committed)
                               : std::count_if(states.begin(), states.end(), has_author) < 2};
    }
    for (const auto& [digest, state] : step_evidence.states) {
      if (AuditTotal(step_evidence, state, FindUnauditedReplica(evidence, step)) ==
          TotalAudit::kContradicted) {
        return Dispute{step,
                       fmt::format("stage {} summed step {} with a result of a lost worker "
                                   "that its replicas do not reproduce",
                                   state.info.stage, step),
                       true};
      }
    }
  }
  return std::nullopt;
}

std::set<WorkerName> FindFaultyWorkers(const StageEvidence& evidence) {
  std::set<WorkerName> faulty_workers;
  const std::optional<Dispute> dispute = FindFirstDispute(evidence);
  if (!dispute) return faulty_workers;
  const StepEvidence& step = evidence.steps.at(dispute->step);
  for (const auto& [microbatch, results] : step.results)
    AddOutvotedByResult(results, faulty_workers);
  AddOutvotedByState(step, faulty_workers);
  return faulty_workers;
}

}  // namespace farpipe
