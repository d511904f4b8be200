#include "protocol/commit/commit_rule.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/errors.h"
#include "protocol/commit/audit.h"
#include "protocol/context.h"
#include "protocol/durability/second_site.h"
#include "stage/fixed_point_loss.h"
#include "stage/stage_engine.h"

namespace farpipe {
namespace {

// Two machines, or else two workers, as far as the working disks allow.
bool HasSecondCopy(const StageEvidence& evidence, const WorkerSites& holders) {
  if (holders.empty()) return false;
  const auto adds_nothing = [&](const auto& disk) {
    return holders.contains(disk.first) ||
           (holders.size() >= 2 && evidence.AreOnOneMachine(disk.first, holders.begin()->first));
  };
  return evidence.SpansMachines(holders) ||
         std::all_of(evidence.working_disks.begin(), evidence.working_disks.end(), adds_nothing);
}

// Returns false if a microbatch is missing.
bool AddValidationLosses(const StepEvidence& step, int microbatch_count, StageReceipt& receipt) {
  uint64_t sum = 0;
  for (Microbatch microbatch; microbatch < Microbatch(microbatch_count); ++microbatch) {
    const ValidationLoss* loss = FindOrNull(step.validation_losses, microbatch);
    if (loss == nullptr) return false;
    sum += static_cast<uint64_t>(loss->loss_sum);
    receipt.validation_states_digest = receipt.validation_states_digest + loss->states_digest;
  }
  receipt.validation_loss_sum = static_cast<int64_t>(sum);
  return true;
}

// Returns nothing if a group has no result. Requires that each group's results are unanimous.
std::optional<TaskResult> SumValidationResults(const StepEvidence& step, int group_count) {
  TaskResult sum;
  for (Microbatch group; group < Microbatch(group_count); ++group) {
    const ResultsByWorker* results = FindOrNull(step.validation_results, group);
    if (results == nullptr || results->empty()) return std::nullopt;
    const TaskResult& result = results->begin()->second;
    sum = {sum.inputs + result.inputs, sum.outputs + result.outputs};
  }
  return sum;
}

// The sender of a validation message may be lost before it has reported its result.
void CheckValidationMessages(const StageReceipt& sender, const StageReceipt& receiver,
                             int microbatch_count) {
  if (!sender.validation_result || !receiver.validation_result) return;
  Digest expected = sender.validation_result->outputs;
  for (int index = 0; index < microbatch_count; ++index) expected = expected + receiver.info.digest;
  if (receiver.validation_result->inputs == expected) return;
  throw Error(
      "cannot commit step {}: stage {} used other validation messages than stage {} computed",
      receiver.info.step, receiver.info.stage, sender.info.stage);
}

// A validation message may outlive the state that it was computed from.
void CheckValidationStates(const std::vector<StateInfo>& states, int microbatch_count,
                           Digest validation_states_digest) {
  Digest expected;
  for (const StateInfo& state : states) {
    for (int index = 0; index < microbatch_count; ++index) expected = expected + state.digest;
  }
  if (validation_states_digest == expected) return;
  throw Error("cannot commit step {}: its validation loss was computed from other states",
              states.front().step);
}

// The residuals are exact, so the result depends neither on the division nor on the rounding mode.
bool IsNearestQuotient(double quotient, double dividend, double divisor) {
  const auto compute_residual = [&](double value) {
    return std::abs(std::fma(value, divisor, -dividend));
  };
  return compute_residual(quotient) <= compute_residual(std::nextafter(quotient, -HUGE_VAL)) &&
         compute_residual(quotient) <= compute_residual(std::nextafter(quotient, HUGE_VAL));
}

}  // namespace

// One leader assembles the record, so no audit covers it. This check does not repeat the assembly,
// whose fault could recur.
bool MatchesReceipts(const CommitRecord& record, const CommitRecord* parent,
                     const std::vector<const StageReceipt*>& receipts,
                     int validation_microbatch_count) {
  const StateInfo& last_state = receipts.back()->info;
  const std::optional<int64_t> loss_sum = receipts.back()->validation_loss_sum;
  const auto get_digest = [](const StageReceipt* receipt) { return receipt->info.digest; };
  return record.step == last_state.step &&
         record.parent_digest ==
             (parent != nullptr ? ComputeCommitDigest(*parent) : last_state.run_id) &&
         std::ranges::equal(record.state_digests, receipts, {}, {}, get_digest) &&
         std::bit_cast<uint64_t>(record.loss) == std::bit_cast<uint64_t>(last_state.loss) &&
         (loss_sum && record.validation_loss
              ? IsNearestQuotient(*record.validation_loss, ComputeMeanLoss(*loss_sum, 1),
                                  validation_microbatch_count)
              : !loss_sum && !record.validation_loss);
}

std::optional<MissingEvidence> FindMissingCopy(const StageEvidence& evidence,
                                               const WorkerSites& holders,
                                               Step last_committed_step) {
  if (!HasSecondCopy(evidence, holders)) return MissingEvidence::kSecondCopy;
  if (!HasSecondSite(evidence, holders, last_committed_step)) return MissingEvidence::kSecondSite;
  return std::nullopt;
}

ReceiptDecision DecideReceipt(const StageEvidence& evidence, const StepRequirements& requirements) {
  if (evidence.is_second_site_overdue) return MissingEvidence::kSecondSiteReplica;
  const StepEvidence* step = FindOrNull(evidence.steps, requirements.step);
  if (step == nullptr || step->states.empty()) return MissingEvidence::kState;
  const std::optional<Dispute> dispute = FindFirstDispute(evidence);
  if (dispute && dispute->step <= requirements.step) return MissingEvidence::kAgreement;
  if (evidence.recorded_dispute_step && *evidence.recorded_dispute_step <= requirements.step) {
    return MissingEvidence::kAgreement;
  }
  const StateEvidence& state = step->states.begin()->second;
  if (state.authors.empty()) return MissingEvidence::kState;

  if (requirements.needs_audit) {
    const AuditQuorum quorum(evidence, requirements.step);
    if (!quorum.IsMetBy(state.authors)) return MissingEvidence::kUpdateAudit;
    if (AuditTotal(*step, state, quorum) != TotalAudit::kConfirmed) {
      return MissingEvidence::kTaskAudit;
    }
  }
  const UpdateInputs& inputs = state.authors.begin()->second;
  StageReceipt receipt{.info = state.info,
                       .feedback_digest = inputs.feedback_digest,
                       .parent_feedback_digest = inputs.parent_feedback_digest};
  if (requirements.needs_checkpoint) {
    if (const auto missing =
            FindMissingCopy(evidence, state.disk_holders, requirements.last_committed_step)) {
      return *missing;
    }
    receipt.is_durable = true;
  }
  if (requirements.validation_microbatch_count > 0 &&
      !AddValidationLosses(*step, requirements.validation_microbatch_count, receipt)) {
    return MissingEvidence::kValidation;
  }
  if (const int group_count = requirements.validation_group_count; group_count > 0) {
    receipt.validation_result = SumValidationResults(*step, group_count);
    if (!receipt.validation_result) return MissingEvidence::kValidation;
    if (requirements.needs_validation_audit &&
        !IsValidationConfirmed(*step, group_count, {evidence, requirements.step})) {
      return MissingEvidence::kValidationAudit;
    }
  }
  return receipt;
}

std::string_view DescribeMissingEvidence(MissingEvidence missing) {
  switch (missing) {
    case MissingEvidence::kState:
      return "its update";
    case MissingEvidence::kAgreement:
    case MissingEvidence::kTaskAudit:
    case MissingEvidence::kValidationAudit:
      return "the audit of its replicas' results";
    case MissingEvidence::kUpdateAudit:
      return "the audit of its update by a second replica";
    case MissingEvidence::kSecondCopy:
      return "more durable copies of its state";
    case MissingEvidence::kSecondSite:
      return "more durable copies of its state, in a second site";
    case MissingEvidence::kSecondSiteReplica:
      return "a replica in a second site to catch up";
    case MissingEvidence::kValidation:
      break;
  }
  return "the validation microbatches";
}

std::optional<CommitProposal> DecideCommit(const RunDefinition& definition,
                                           const CommitRecord* parent,
                                           const std::vector<const StageReceipt*>& receipts) {
  if (std::ssize(receipts) != definition.GetStageCount() || ContainsValue(receipts, nullptr)) {
    return std::nullopt;
  }
  std::vector<StateInfo> states;
  states.reserve(receipts.size());
  for (const StageReceipt* receipt : receipts) states.push_back(receipt->info);
  for (size_t stage = 1; stage < receipts.size(); ++stage) {
    CheckValidationMessages(*receipts[stage - 1], *receipts[stage],
                            definition.training.validation_microbatches);
    if (receipts[stage - 1]->feedback_digest == receipts[stage]->parent_feedback_digest) continue;
    throw Error(
        "cannot commit step {}: stage {} applied other feedback than the state of stage {} holds",
        states[stage].step, stage - 1, stage);
  }
  std::optional<double> validation_loss;
  if (const std::optional<int64_t> loss_sum = receipts.back()->validation_loss_sum) {
    CheckValidationStates(states, definition.training.validation_microbatches,
                          receipts.back()->validation_states_digest);
    validation_loss = ComputeValidationLoss(definition, *loss_sum);
  }
  const auto is_durable = [](const StageReceipt* receipt) { return receipt->is_durable; };
  CommitProposal proposal{AssembleCommitRecord(parent, states, validation_loss),
                          std::all_of(receipts.begin(), receipts.end(), is_durable)};
  for (const StageReceipt* receipt : receipts) {
    proposal.unaudited_machines.insert(receipt->unaudited_machines.begin(),
                                       receipt->unaudited_machines.end());
  }
  if (!MatchesReceipts(proposal.record, parent, receipts,
                       definition.training.validation_microbatches)) {
    throw ArithmeticError("this worker assembled a record of step {} that contradicts its receipts",
                          states.back().step);
  }
  return proposal;
}

}  // namespace farpipe
