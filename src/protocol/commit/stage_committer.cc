#include "protocol/commit/stage_committer.h"

#include "codec/errors.h"
#include "protocol/durability/mirror_rule.h"
#include "protocol/scheduling/auditor_hosting.h"

namespace farpipe {
namespace {

// Covers the steps that a lagging replica computes from retained totals.
constexpr int kAuditedStateCount = kMaxUnauditedLeadSteps + 2 * kMaxUncommittedSteps;
// How long a failed update waits for the coordinator to give the stage to further machines.
constexpr Duration kAuditorHostingTimeout = seconds(60);

// From a repeated step on, this many updates are not divided.
constexpr int kWholeUpdateStepCount = 4;
// How long a stage's only machine waits, after a takeover, for the coordinator to add a second
// machine.
constexpr Duration kSecondGuestTimeout = seconds(10);

// Keeps only what outvotes another state: two authors, on two machines if possible.
StateEvidence ReduceToTwoAuthors(const StageEvidence& evidence, const StateEvidence& state) {
  const auto first = state.authors.begin();
  const auto second = std::find_if(first, std::prev(state.authors.end()), [&](const auto& author) {
    return evidence.AreOnTwoMachines(author.first, first->first);
  });
  StateEvidence reduced{state.info, {*first, *second}};
  reduced.info.metrics = {};
  for (auto& [worker, inputs] : reduced.authors) inputs.total.samples = std::vector<Microbatch>();
  return reduced;
}

bool CanBecomeAuditor(const WorkerInfo& worker, Stage stage) {
  return worker.ready && !worker.HasSlowNetwork() && !worker.job_failure &&
         CanAddStage(worker, worker.hosted_stages.size(), stage);
}

}  // namespace

void StageCommitter::DropAgreedSteps() {
  const Step agreed_step = ledger_.GetAgreedStep();
  std::map<Step, StepEvidence>& steps = evidence_.steps;
  for (; !steps.empty() && steps.begin()->first <= agreed_step; steps.erase(steps.begin())) {
    const auto& [step, step_evidence] = *steps.begin();
    const StateEvidence* state =
        FindOrNull(step_evidence.states, ledger_.FindStateDigest(step, stage_).value_or(Digest()));
    if (state == nullptr || audited_states_.contains(step)) continue;
    if (state->authors.size() >= 2) audited_states_[step] = ReduceToTwoAuthors(evidence_, *state);
  }
  audited_states_.erase(audited_states_.begin(),
                        audited_states_.upper_bound(agreed_step - kAuditedStateCount));
}

// Checkpoints of committed steps are valid only with the committed digest, so they prove nothing.
void StageCommitter::CollectStates() {
  const auto get_state = [&](const StateInfo& info) -> StateEvidence& {
    StepEvidence& step = evidence_.steps[info.step];
    step.committed_digest = ledger_.FindStateDigest(info.step, stage_);
    const auto [entry, is_new] = step.states.try_emplace(info.digest);
    if (is_new) entry->second.info = info;
    return entry->second;
  };
  inboxes_.inventories.ForEach([&](const WorkerInfo& worker, const Inventory& inventory) {
    if (inventory.stage != stage_ || inventory.epoch != context_.epoch) return;
    for (const auto& [info, epoch] : inventory.checkpoints) {
      if (info.stage == stage_ && info.step > ledger_.GetAgreedStep() && epoch == context_.epoch) {
        StateEvidence& state = get_state(info);
        if (ContainsValue(inventory.unresumable_steps, info.step)) continue;
        state.disk_holders[worker.name] = worker.site;
      }
    }
    for (const HeldState& held : inventory.states) {
      if (held.info.stage != stage_) continue;
      StateEvidence& state = get_state(held.info);
      if (!held.inputs) continue;
      (held.own_result ? get_state(*held.own_result) : state).authors[worker.name] = *held.inputs;
    }
  });
  for (const auto& [step, state] : audited_states_) {
    if (!evidence_.steps.contains(step)) continue;
    get_state(state.info).authors.insert(state.authors.begin(), state.authors.end());
  }
}

void StageCommitter::CollectReplicas() {
  evidence_.replicas.clear();
  for (const WorkerInfo* worker : membership_.ListReplicas(stage_)) {
    ReplicaEvidence& replica = evidence_.replicas.emplace_back(ReplicaEvidence{worker->name});
    const Inventory* inventory = inboxes_.inventories.Find(worker->name);
    replica.has_report = false;
    if (inventory != nullptr && inventory->stage == stage_ && inventory->epoch == context_.epoch) {
      replica.highest_held_step = inventory->highest_held_step;
      replica.state_step = inventory->GetUsableStep(base_step_);
      // A report may be late, or from an earlier term of this leader. One from just before the last
      // commit shows a lag only if the replica lacked a step that it knew to be agreed.
      const bool was_behind =
          std::max(replica.state_step, replica.highest_held_step) < inventory->agreed_step;
      replica.has_report =
          inventory->agreed_step >= ledger_.GetCommittedStep() - (was_behind ? 1 : 0);
      // Neither a withdrawal nor a takeover without a majority earns unaudited steps.
      if (!has_lagging_worker_ && !context_.lacks_majority) {
        replica.solo_agreed_step = inventory->solo_agreed_step;
      }
    }
    const Progress* progress = inboxes_.progress.Find(worker->name);
    if (progress == nullptr || progress->stage != stage_ || progress->epoch != context_.epoch)
      continue;
    for (const auto& [step, reported] : progress->steps) {
      if (step <= base_step_) continue;
      StepEvidence& step_evidence = evidence_.steps[step];
      for (const auto& [microbatch, result] : reported.results) {
        step_evidence.results[microbatch][worker->name] = result;
      }
      if (step <= ledger_.GetAgreedStep()) continue;
      for (const auto& [group, result] : reported.validation_results) {
        step_evidence.validation_results[group][worker->name] = result;
      }
      // A restarted worker replaces its result, so it must replace its loss too.
      for (const auto& [group, loss] : reported.validation_losses) {
        step_evidence.validation_losses[group] = loss;
      }
    }
  }
}

void StageCommitter::CollectEvidence(Step base_step) {
  base_step_ = base_step;
  DropAgreedSteps();
  for (auto& [step, step_evidence] : evidence_.steps) {
    for (auto& [digest, state] : step_evidence.states) state.disk_holders.clear();
  }
  if (std::exchange(membership_version_, membership_.GetVersion()) != membership_.GetVersion()) {
    evidence_.working_disks.clear();
    delaying_workers_.clear();
    has_lagging_worker_ = false;
    for (const WorkerInfo* worker : membership_.ListReachable()) {
      if (worker->disk_error.empty()) evidence_.working_disks[worker->name] = worker->site;
      machine_tracker_.ObserveWorker(*worker);
      if ((worker->DelaysCommits() || worker->is_reserve) && worker->has_home_stage &&
          worker->stage == stage_ && worker->ready && !worker->is_paused && !worker->job_failure) {
        delaying_workers_.push_back(worker->name);
        has_lagging_worker_ |= worker->is_lagging || worker->is_reserve;
      }
    }
  }
  machine_tracker_.ObserveReports(inboxes_);
  CollectStates();
  CollectReplicas();
  second_guest_wait_time_ = NeedsSecondGuest()
                                ? std::optional(second_guest_wait_time_.value_or(context_.now))
                                : std::nullopt;
  second_site_lag_.Update(evidence_, ledger_.GetAgreedStep());
  evidence_.is_second_site_overdue = second_site_lag_.is_overdue();
  dispute_ = FindFirstDispute(evidence_);
  verdict_ = dispute_ ? JudgeDispute(evidence_, dispute_->step) : Verdict();
  UpdateSuspects();
  // The results that differed may be lost with a leader, while a total still has the suspect's
  // terms.
  const std::optional<Step> disputed_step = invalidations_.FindDisputedStep(stage_);
  evidence_.recorded_dispute_step = disputed_step;
  if (!dispute_ && disputed_step && ledger_.GetAgreedStep() < context_.GetFinalStep()) {
    dispute_ = {*disputed_step,
                fmt::format("replicas of stage {} disagreed on step {}, and their results are lost",
                            stage_, *disputed_step)};
  }
  if (!dispute_) dispute_ = FindUnauditableUpdate();
}

// A replica loads only agreed states, but every worker that knew of the agreement may be lost
// since. The replica then never computes that update, unless the work is repeated.
std::optional<Dispute> StageCommitter::FindUnauditableUpdate() const {
  const Step step = ledger_.GetAgreedStep() + 1;
  const auto is_loaded = [&](const HeldState& held) {
    return held.info.step == step && !held.inputs && !held.is_audit_pending;
  };
  for (const ReplicaEvidence& replica : evidence_.replicas) {
    if (replica.state_step >= step &&
        std::ranges::any_of(inboxes_.inventories.Find(replica.name)->states, is_loaded)) {
      return Dispute{step, fmt::format("worker {} has loaded step {}, whose commit is lost",
                                       replica.name, step)};
    }
  }
  return std::nullopt;
}

bool StageCommitter::IsClearedByMajority(const WorkerName& worker) const {
  const auto shares_machine = [&](const WorkerName& other) {
    return evidence_.AreOnOneMachine(worker, other);
  };
  const Suspicion* suspicion = FindOrNull(invalidations_.suspicions(), worker);
  return suspicion == nullptr || !std::ranges::all_of(verdict_.cleared_workers, shares_machine) ||
         std::ranges::all_of(suspicion->opponents, shares_machine);
}

bool StageCommitter::CanUseTwoMachines() const {
  if (!HasOneMachine(evidence_)) return true;
  return std::ranges::any_of(membership_.ListReachable(), [&](const WorkerInfo* worker) {
    return CanBecomeAuditor(*worker, stage_) &&
           !evidence_.AreOnOneMachine(worker->name, evidence_.replicas.front().name);
  });
}

// A promoted standby may hold the next state already, which would commit without an audit.
bool StageCommitter::NeedsSecondGuest() const {
  const auto is_guest = [&](const WorkerInfo* worker) {
    return worker->has_home_stage && worker->stage != stage_;
  };
  return context_.options.settings.rebalance_delay_ms > 0 && HasOneMachine(evidence_) &&
         (context_.lacks_majority ||
          std::ranges::all_of(membership_.ListReplicas(stage_), is_guest)) &&
         CanUseTwoMachines();
}

// A worker that has withdrawn returns as soon as it sees that the stage is on one machine.
bool StageCommitter::AwaitsAuditor() const {
  if (second_guest_wait_time_ && context_.now < *second_guest_wait_time_ + kSecondGuestTimeout) {
    return true;
  }
  return HasOneMachine(evidence_) &&
         std::ranges::any_of(delaying_workers_, [&](const WorkerName& worker) {
           return !evidence_.AreOnOneMachine(worker, evidence_.replicas.front().name);
         });
}

// The inputs or the commit may be wrong instead, so without another machine the stage goes on.
void StageCommitter::SuspectLoneReplay() {
  const StepEvidence& step = evidence_.steps.at(dispute_->step);
  if (!step.committed_digest || step.states.size() != 1 || !CanUseTwoMachines()) return;
  const auto& [digest, state] = *step.states.begin();
  if (digest == *step.committed_digest || evidence_.SpansMachines(state.authors)) return;
  for (const auto& [worker, inputs] : state.authors) verdict_.suspects.insert(worker);
}

bool StageCommitter::AwaitsValidationAudit(Step step) const {
  if (step <= ledger_.GetAgreedStep() || !context_.NeedsValidation(step)) return false;
  const StepEvidence* evidence = FindOrNull(evidence_.steps, step);
  const auto spans_machines = [&](const auto& entry) {
    return evidence_.SpansMachines(entry.second);
  };
  return evidence == nullptr ||
         std::ranges::count_if(evidence->validation_results, spans_machines) <
             context_.GetValidationGroupCount();
}

void StageCommitter::UpdateSuspects() {
  if (dispute_) {
    SuspectLoneReplay();
    invalidations_.AddSuspects(verdict_.suspects, stage_, dispute_->step, evidence_.machines);
  }
  if (invalidations_.suspicions().empty()) return;
  for (const auto& [worker, suspicion] : invalidations_.suspicions()) {
    for (const MachineId id : suspicion.machine_ids) evidence_.machines.emplace(worker, id);
  }
  for (const WorkerName& worker : verdict_.cleared_workers) {
    if (IsClearedByMajority(worker)) invalidations_.ClearSuspect(worker, stage_);
  }
  evidence_.suspects.clear();
  evidence_.suspect_machines.clear();
  for (const auto& entry :
       invalidations_.ListSuspects(stage_, /*includes_explained=*/CanUseTwoMachines())) {
    const WorkerName& worker = entry.first;
    const auto clears_worker = [&](const auto& step) {
      return HasPassedAudit(evidence_, step.second, worker);
    };
    // The dispute may have been about validation, which is the last part of a step to be repeated.
    if (!dispute_ && !AwaitsValidationAudit(entry.second) &&
        std::any_of(evidence_.steps.lower_bound(entry.second), evidence_.steps.end(),
                    clears_worker)) {
      invalidations_.ClearSuspect(worker, stage_);
    } else {
      evidence_.suspects.insert(worker);
      for (const MachineId machine : invalidations_.suspicions().at(worker).machine_ids) {
        evidence_.suspect_machines[machine] = worker;
      }
    }
  }
  if (HasSuspect()) last_suspect_step_ = ledger_.GetAgreedStep() + kMaxUncommittedSteps + 1;
}

bool StageCommitter::HasSuspect() const {
  return std::any_of(evidence_.replicas.begin(), evidence_.replicas.end(),
                     [&](const auto& replica) {
                       return FindSuspectOnMachine(evidence_, replica.name) != nullptr;
                     });
}

// An exclusion voids the uncommitted steps, so the later ones were agreed with its suspects'
// audits. A suspect that has left does not hold up an ordinary commit either.
bool StageCommitter::HasOpenSuspicion() const {
  return HasSuspect() && !invalidations_.ListSuspects(stage_).empty();
}

const WorkerName* StageCommitter::FindUnconfirmableSuspect() const {
  return HasOneMachine(evidence_) ? FindSuspectOnMachine(evidence_, evidence_.replicas.front().name)
                                  : nullptr;
}

bool StageCommitter::NeedsAudit(Step step) const {
  const int interval = context_.options.settings.audit_every;
  return step <= last_suspect_step_ || (interval != 0 && (step.value() - 1) % interval == 0);
}

bool StageCommitter::NeedsValidationAudit(Step step) const {
  return context_.options.settings.audit_every != 0 || NeedsAudit(step);
}

// A fault that has only caused repeated work must meet whole updates, which show whose it is.
bool StageCommitter::NeedsWholeUpdate(Step step) const {
  return dispute_ || NeedsAuditors() || step <= last_suspect_step_ ||
         std::ranges::any_of(invalidations_.List(), [&](const Invalidation& invalidation) {
           return invalidation.excluded.empty() && step < invalidation.step + kWholeUpdateStepCount;
         });
}

ReceiptDecision StageCommitter::DecideStep(Step step) const {
  const int group_count = context_.NeedsValidation(step) ? context_.GetValidationGroupCount() : 0;
  const bool is_last_stage = stage_ == Stage(context_.GetStageCount() - 1);
  return DecideReceipt(evidence_,
                       {step, NeedsAudit(step), is_last_stage ? group_count : 0,
                        context_.retention.IsCheckpointStep(step), ledger_.GetCommittedStep(),
                        group_count, NeedsValidationAudit(step)});
}

std::map<Step, StageReceipt> StageCommitter::IssueReceipts() const {
  std::map<Step, StageReceipt> receipts;
  if (AwaitsAuditor()) return receipts;
  const Step agreed_step = ledger_.GetAgreedStep();
  for (Step step = agreed_step + 1; step <= agreed_step + kMaxUncommittedSteps; ++step) {
    ReceiptDecision decision = DecideStep(step);
    auto* receipt = std::get_if<StageReceipt>(&decision);
    if (receipt == nullptr) continue;
    const StepEvidence& step_evidence = evidence_.steps.at(step);
    receipt->unaudited_machines = ListUnauditedMachines(
        evidence_, step_evidence, step_evidence.states.at(receipt->info.digest));
    receipts[step] = std::move(*receipt);
  }
  return receipts;
}

std::optional<CommitProposal> StageCommitter::ProposeCommit(
    const std::vector<const StageReceipt*>& receipts) {
  const Step agreed_step = ledger_.GetAgreedStep();
  try {
    return DecideCommit(*context_.options.definition, ledger_.FindRecord(agreed_step), receipts);
  } catch (const ArithmeticError& error) {
    context_.RecordWarning(error.what());
    invalidations_.ExcludeWorker(context_.GetName());
    return std::nullopt;
  } catch (const Error& error) {
    dispute_ = {agreed_step + 1, error.what()};
    return std::nullopt;
  }
}

bool StageCommitter::ExpectsState(const Dispute& dispute) const {
  const auto awaits_audit = [&](const ReplicaEvidence& replica) {
    const auto is_pending = [&](const HeldState& held) {
      return held.info.step <= dispute.step && held.is_audit_pending;
    };
    return replica.state_step &&
           std::ranges::any_of(inboxes_.inventories.Find(replica.name)->states, is_pending);
  };
  if (std::ranges::any_of(evidence_.replicas, awaits_audit)) return true;
  const StepEvidence* step = FindOrNull(evidence_.steps, dispute.step);
  if (dispute.step <= base_step_ || step == nullptr) return false;
  return std::ranges::any_of(evidence_.replicas, [&](const ReplicaEvidence& replica) {
    if (step->states.size() > 1) return replica.state_step < dispute.step;
    // It can repeat a disputed microbatch once it has received the parent state.
    const Inventory* inventory = inboxes_.inventories.Find(replica.name);
    return !replica.state_step && inventory != nullptr && !inventory->incoming_states.empty();
  });
}

bool StageCommitter::JudgeFailedUpdates(bool is_meeting_peers) {
  std::map<WorkerName, FailedUpdate> failures;
  for (const ReplicaEvidence& replica : evidence_.replicas) {
    const Progress* progress = inboxes_.progress.Find(replica.name);
    if (progress != nullptr && progress->epoch == context_.epoch && progress->failed_update) {
      failures[replica.name] = *progress->failed_update;
    }
  }
  if (failures.empty()) {
    update_failure_time_.reset();
    return true;
  }
  if (!update_failure_time_) update_failure_time_ = context_.now;
  WorkerList hosts;  // Including the workers that are still opening their stores.
  WorkerList possible_hosts;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    const bool is_host = ContainsValue(worker->hosted_stages, stage_);
    if (is_host) hosts.push_back(worker);
    if (is_host || CanBecomeAuditor(*worker, stage_)) possible_hosts.push_back(worker);
  }
  const size_t machine_count = CountMachines(hosts);
  const size_t vote_count = machine_count > 1 ? machine_count : hosts.size();
  const bool expects_voters =
      is_meeting_peers || (context_.options.settings.rebalance_delay_ms > 0 &&
                           context_.now < *update_failure_time_ + kAuditorHostingTimeout &&
                           CountMachines(possible_hosts) >= 3);
  const Digest epoch = context_.epoch;
  for (const auto& entry : failures) {
    const FailedUpdate& failure = entry.second;
    const StepEvidence* step = FindOrNull(evidence_.steps, failure.step);
    const auto outvotes_worker = [&](const auto& state) {
      return IsMajority(evidence_, state.second.authors, {entry.first});
    };
    if (failure.step <= ledger_.GetAgreedStep() ||
        (step != nullptr && std::ranges::any_of(step->states, outvotes_worker))) {
      invalidations_.ExcludeWorker(entry.first);
    } else if (IsMajority(evidence_, failures, {}) || (vote_count < 3 && !expects_voters)) {
      context_.run_failure = {failure.error, FailureKind::kDivergence};
    }
  }
  return epoch == context_.epoch;
}

bool StageCommitter::ResolveDisputes(bool is_tie_break_ordered) {
  if (!dispute_) {
    dispute_start_time_.reset();
    return true;
  }
  const Digest epoch = context_.epoch;
  for (const WorkerName& worker : verdict_.faulty_workers) invalidations_.ExcludeWorker(worker);
  if (!dispute_start_time_ || is_tie_break_ordered || ExpectsState(*dispute_)) {
    dispute_start_time_ = context_.now;
  } else if (epoch == context_.epoch &&
             context_.now >=
                 *dispute_start_time_ + invalidations_.GetDisputeTimeout(dispute_->step)) {
    invalidations_.RepeatWork(dispute_->step, dispute_->description);
  }
  return epoch == context_.epoch;
}

std::string StageCommitter::DescribeWait() const {
  if (const WorkerName* suspect = FindUnconfirmableSuspect()) {
    if (invalidations_.List().contains({*suspect})) {
      return fmt::format("a replica on another machine than that of the excluded worker {}",
                         *suspect);
    }
    return fmt::format(
        "a replica on another machine, because worker {} disagreed with another on step {}",
        *suspect, invalidations_.suspicions().at(*suspect).step);
  }
  if (dispute_) return "a third result, because " + dispute_->description;
  if (AwaitsAuditor()) return "a replica on another machine, which is about to audit it";
  const ReceiptDecision decision = DecideStep(ledger_.GetAgreedStep() + 1);
  const auto* missing = std::get_if<MissingEvidence>(&decision);
  if (missing == nullptr || *missing == MissingEvidence::kState) return "";
  return std::string(DescribeMissingEvidence(*missing));
}

}  // namespace farpipe
