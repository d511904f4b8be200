#include "protocol/commit/audit.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/commit/provenance.h"
#include "protocol/context.h"
#include "protocol/storage/unaudited_step_log.h"

namespace farpipe {
namespace {

ResultsByWorker::const_iterator FindDissent(const ResultsByWorker& results) {
  return std::find_if(results.begin(), results.end(),
                      [&](const auto& entry) { return entry.second != results.begin()->second; });
}

std::optional<Dispute> FindDisputedResult(const std::map<Microbatch, ResultsByWorker>& tasks,
                                          std::string_view task_name, Step step) {
  for (const auto& [microbatch, results] : tasks) {
    const auto dissent = FindDissent(results);
    if (dissent == results.end()) continue;
    return Dispute{
        step, fmt::format("workers {} and {} disagree on {} {} of step {}", results.begin()->first,
                          dissent->first, task_name, microbatch, step)};
  }
  return std::nullopt;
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

template <typename Vote>
void InsertKeys(const std::map<WorkerName, Vote>& votes, std::set<WorkerName>& workers) {
  for (const auto& [worker, vote] : votes) workers.insert(worker);
}

void JudgeResults(const StageEvidence& evidence, const ResultsByWorker& results, Verdict& verdict) {
  std::map<TaskResult, ResultsByWorker> groups;
  for (const auto& entry : results) groups[entry.second].insert(entry);
  std::set<WorkerName> voters;
  InsertKeys(results, voters);
  const auto is_majority = [&](const auto& group) {
    return IsMajority(evidence, group.second, voters);
  };
  const bool is_decided = std::count_if(groups.begin(), groups.end(), is_majority) == 1;
  for (const auto& group : groups) {
    for (const auto& other : groups) {
      if (&other == &group || other.first.inputs != group.first.inputs) continue;
      std::set<WorkerName>& workers = !is_decided          ? verdict.suspects
                                      : is_majority(group) ? verdict.cleared_workers
                                      : is_majority(other) ? verdict.faulty_workers
                                                           : verdict.suspects;
      InsertKeys(group.second, workers);
    }
  }
}

// The commit record is no vote, because it may repeat the result of a single author.
std::set<Digest> ListMajorityStates(const StageEvidence& evidence, const StepEvidence& step) {
  std::set<WorkerName> voters;
  for (const auto& [digest, state] : step.states) InsertKeys(state.authors, voters);
  std::set<Digest> digests;
  for (const auto& [digest, state] : step.states) {
    if (IsMajority(evidence, state.authors, voters)) digests.insert(digest);
  }
  return digests;
}

// Compares the inputs of an author of `info` with those of `other`, of which a checkpoint shows
// only the parent and the messages. No floating-point result of either worker takes part.
bool MayHaveEqualInputs(const StateInfo& info, const UpdateInputs& inputs,
                        const StateEvidence& other) {
  if (info.parent_digest != other.info.parent_digest) return false;
  if (other.authors.empty()) {
    return info.input_boundary_digest == other.info.input_boundary_digest &&
           info.output_boundary_digest == other.info.output_boundary_digest;
  }
  const UpdateInputs& other_inputs = other.authors.begin()->second;
  return inputs.total.gradients_digest == other_inputs.total.gradients_digest &&
         inputs.feedback_digest == other_inputs.feedback_digest;
}

void JudgeStates(const StageEvidence& evidence, const StepEvidence& step, Verdict& verdict) {
  const std::set<Digest> majorities = ListMajorityStates(evidence, step);
  // No other state than the committed one can be the majority of its step.
  const bool is_decided = majorities.size() == 1 &&
                          (!step.committed_digest || majorities.contains(*step.committed_digest));
  const StateEvidence* majority = is_decided ? &step.states.at(*majorities.begin()) : nullptr;
  for (const auto& [digest, state] : step.states) {
    if (majorities.contains(digest) && (is_decided || step.committed_digest == digest)) continue;
    for (const auto& [worker, inputs] : state.authors) {
      for (const auto& [other_digest, other] : step.states) {
        if (&other == &state || !MayHaveEqualInputs(state.info, inputs, other)) continue;
        // With another total, the error may be that of the worker that merged the sums.
        if (&other == majority &&
            inputs.total_digest == other.authors.begin()->second.total_digest) {
          verdict.faulty_workers.insert(worker);
          InsertKeys(other.authors, verdict.cleared_workers);
        } else {
          verdict.suspects.insert(worker);
        }
      }
    }
  }
}

// A joiner may trail a lone replica by several commits. That replica has then dropped the disputed
// state, or the joiner has dropped the first state that differed, so JudgeStates finds no two
// states with one parent. The replica's later commits descend from the contradicted one.
void JudgeUnauditedCommit(const StageEvidence& evidence, Step step, Verdict& verdict) {
  const StepEvidence& disputed = evidence.steps.at(step);
  if (!disputed.committed_digest) return;
  std::map<WorkerName, UpdateInputs> commit_authors;
  for (auto entry = evidence.steps.find(step); entry != evidence.steps.end(); ++entry) {
    const std::optional<Digest>& digest = entry->second.committed_digest;
    if (const StateEvidence* state = digest ? FindOrNull(entry->second.states, *digest) : nullptr) {
      commit_authors.insert(state->authors.begin(), state->authors.end());
    }
  }
  if (commit_authors.empty() || evidence.SpansMachines(commit_authors)) return;
  const StateEvidence* committed = FindOrNull(disputed.states, *disputed.committed_digest);
  for (const auto& [digest, state] : disputed.states) {
    const bool is_comparable = committed != nullptr && !committed->authors.empty() &&
                               committed->info.parent_digest == state.info.parent_digest;
    if (digest == *disputed.committed_digest || is_comparable) continue;
    std::map<WorkerName, UpdateInputs> authors = commit_authors;
    authors.insert(state.authors.begin(), state.authors.end());
    if (evidence.SpansMachines(authors)) InsertKeys(authors, verdict.suspects);
  }
}

// Returns what `total.samples_digest` must be, or nothing unless each sample has unanimous results.
std::optional<Digest> SumSampleDigests(const StepEvidence& step, const SumProvenance& total) {
  if (total.samples.empty()) return std::nullopt;
  Digest digest;
  for (const Microbatch sample : total.samples) {
    const ResultsByWorker* results = FindOrNull(step.results, sample);
    if (results == nullptr || results->empty() || !AreUnanimous(*results)) return std::nullopt;
    digest = digest + ComputeSampleDigest(sample, results->begin()->second);
  }
  return digest;
}

// A contributor that has reported nothing disagrees with the workers that recomputed its sample.
void JudgeTotal(const StageEvidence& evidence, const StepEvidence& step, const SumProvenance& total,
                Verdict& verdict) {
  const std::optional<Digest> digest = SumSampleDigests(step, total);
  if (!digest || digest == total.samples_digest ||
      !HaveEqualSampleInputs(*digest, total.samples_digest)) {
    return;
  }
  for (const Microbatch sample : total.samples) {
    const ResultsByWorker& results = step.results.at(sample);
    if (!evidence.SpansMachines(results)) InsertKeys(results, verdict.suspects);
  }
}

TotalAudit AuditProvenance(const StepEvidence& step, const SumProvenance& total,
                           const AuditQuorum& quorum) {
  const std::optional<Digest> digest = SumSampleDigests(step, total);
  if (!digest) return TotalAudit::kIncomplete;
  if (digest != total.samples_digest) return TotalAudit::kContradicted;
  const auto is_confirmed = [&](Microbatch sample) {
    return quorum.IsMetBy(step.results.at(sample));
  };
  return std::all_of(total.samples.begin(), total.samples.end(), is_confirmed)
             ? TotalAudit::kConfirmed
             : TotalAudit::kIncomplete;
}

std::set<WorkerName> ListUnauditedContributors(const StageEvidence& evidence,
                                               const StepEvidence& step,
                                               const SumProvenance& total) {
  std::set<WorkerName> workers;
  for (const Microbatch sample : total.samples) {
    const ResultsByWorker* results = FindOrNull(step.results, sample);
    if (results == nullptr) {
      // A step without an audit does not wait for the report that names the contributor.
      for (const ReplicaEvidence& replica : evidence.replicas) workers.insert(replica.name);
    } else if (!evidence.SpansMachines(*results)) {
      InsertKeys(*results, workers);
    }
  }
  return workers;
}

}  // namespace

bool AreUnanimous(const ResultsByWorker& results) { return FindDissent(results) == results.end(); }

// Authors of one state had equal totals, which may have been summed by different workers.
TotalAudit AuditTotal(const StepEvidence& step, const StateEvidence& state,
                      const AuditQuorum& quorum) {
  TotalAudit best = TotalAudit::kIncomplete;
  const SumProvenance* previous = nullptr;
  for (const auto& [worker, inputs] : state.authors) {
    if (previous != nullptr && *previous == inputs.total) continue;
    previous = &inputs.total;
    best = std::max(best, AuditProvenance(step, inputs.total, quorum));
  }
  return best;
}

bool IsValidationConfirmed(const StepEvidence& step, int group_count, const AuditQuorum& quorum) {
  return std::ranges::count_if(step.validation_results, [&](const auto& entry) {
           return quorum.IsMetBy(entry.second) && AreUnanimous(entry.second);
         }) == group_count;
}

std::set<MachineId> ListUnauditedMachines(const StageEvidence& evidence, const StepEvidence& step,
                                          const StateEvidence& state) {
  std::set<WorkerName> workers;
  // The authors had equal totals, so one that is audited confirms them all.
  for (const auto& [author, inputs] : state.authors) {
    workers = ListUnauditedContributors(evidence, step, inputs.total);
    if (workers.empty()) break;
  }
  if (!evidence.SpansMachines(state.authors)) InsertKeys(state.authors, workers);
  for (const auto& [group, results] : step.validation_results) {
    if (!evidence.SpansMachines(results)) InsertKeys(results, workers);
  }
  std::set<MachineId> machines;
  for (const WorkerName& worker : workers) {
    const MachineId* machine_id = FindOrNull(evidence.machines, worker);
    machines.insert(GetMachineKey(worker, machine_id != nullptr ? *machine_id : kUnsharedMachine));
  }
  return machines;
}

std::optional<Dispute> FindFirstDispute(const StageEvidence& evidence) {
  for (const auto& [step, step_evidence] : evidence.steps) {
    if (auto dispute = FindDisputedResult(step_evidence.results, "microbatch", step)) {
      return dispute;
    }
    if (HasDisputedStates(step_evidence)) {
      return Dispute{step, DescribeDisputedStates(step_evidence)};
    }
    for (const auto& [digest, state] : step_evidence.states) {
      if (AuditTotal(step_evidence, state, {evidence, step}) == TotalAudit::kContradicted) {
        return Dispute{step, fmt::format("stage {} summed step {} with a result of a lost worker "
                                         "that its replicas do not reproduce",
                                         state.info.stage, step)};
      }
    }
    if (auto dispute =
            FindDisputedResult(step_evidence.validation_results, "validation group", step)) {
      return dispute;
    }
  }
  return std::nullopt;
}

Verdict JudgeDispute(const StageEvidence& evidence, Step step) {
  Verdict verdict;
  const StepEvidence& step_evidence = evidence.steps.at(step);
  for (const auto& [microbatch, results] : step_evidence.results) {
    JudgeResults(evidence, results, verdict);
  }
  for (const auto& [group, results] : step_evidence.validation_results) {
    JudgeResults(evidence, results, verdict);
  }
  JudgeStates(evidence, step_evidence, verdict);
  JudgeUnauditedCommit(evidence, step, verdict);
  for (const auto& [digest, state] : step_evidence.states) {
    for (const auto& [worker, inputs] : state.authors) {
      JudgeTotal(evidence, step_evidence, inputs.total, verdict);
    }
  }
  // A worker that has outvoted another on one result disagrees with it on others too.
  for (const WorkerName& worker : verdict.faulty_workers) verdict.cleared_workers.erase(worker);
  std::erase_if(verdict.suspects, [&](const WorkerName& worker) {
    return verdict.faulty_workers.contains(worker) || verdict.cleared_workers.contains(worker);
  });
  return verdict;
}

bool HasPassedAudit(const StageEvidence& evidence, const StepEvidence& step,
                    const WorkerName& worker) {
  const auto is_confirmed = [&](const auto& votes) {
    return votes.contains(worker) && evidence.SpansMachines(votes);
  };
  return std::any_of(step.states.begin(), step.states.end(),
                     [&](const auto& entry) { return is_confirmed(entry.second.authors); }) &&
         std::any_of(step.results.begin(), step.results.end(),
                     [&](const auto& entry) { return is_confirmed(entry.second); });
}

}  // namespace farpipe
