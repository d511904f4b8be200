#include "protocol/commit/commit_rule.h"

#include <algorithm>
#include <set>

#include "protocol/commit/audit.h"
#include "protocol/context.h"
#include "stage/stage_engine.h"

namespace farpipe {
namespace {

std::set<std::string> ListSites(const WorkerSites& workers) {
  std::set<std::string> sites;
  for (const auto& [worker, site] : workers) sites.insert(site);
  return sites;
}

// The sites in which a replica has the parent state of `step` and can save the next one.
std::set<std::string> ListCurrentSites(const StageEvidence& evidence, Step step) {
  std::set<std::string> sites;
  for (const ReplicaEvidence& replica : evidence.replicas) {
    const std::string* site = FindOrNull(evidence.working_disks, replica.name);
    if (site != nullptr && replica.state_step >= step - 1) sites.insert(*site);
  }
  return sites;
}

// One copy suffices only if no other reachable worker has a working disk.
bool HasSecondCopy(const StageEvidence& evidence, const WorkerSites& holders) {
  const auto is_holder = [&](const auto& disk) { return holders.contains(disk.first); };
  return holders.size() >= 2 ||
         (holders.size() == 1 &&
          std::all_of(evidence.working_disks.begin(), evidence.working_disks.end(), is_holder));
}

bool HasSecondSite(const StageEvidence& evidence, const WorkerSites& holders, Step step) {
  std::set<std::string> sites = ListSites(holders);
  if (sites.size() >= 2) return true;
  sites.merge(ListCurrentSites(evidence, step));
  return sites.size() < 2;
}

std::optional<int64_t> SumValidationLosses(const StepEvidence& step, int microbatch_count) {
  uint64_t sum = 0;
  for (Microbatch microbatch; microbatch < Microbatch(microbatch_count); ++microbatch) {
    const int64_t* loss = FindOrNull(step.validation_losses, microbatch);
    if (loss == nullptr) return std::nullopt;
    sum += static_cast<uint64_t>(*loss);
  }
  return static_cast<int64_t>(sum);
}

}  // namespace

// The lead may grow by one step for every two that a joiner applies. So it shrinks however slow the
// joiner is, and audits resume within 2 * kMaxUnauditedLeadSteps steps.
const WorkerName* FindUnauditedReplica(const StageEvidence& evidence, Step step) {
  const std::vector<ReplicaEvidence>& replicas = evidence.replicas;
  if (replicas.size() == 1) return &replicas.front().name;
  const auto has_parent = [&](const auto& replica) { return replica.state_step >= step - 1; };
  if (std::count_if(replicas.begin(), replicas.end(), has_parent) != 1) return nullptr;
  const ReplicaEvidence& current = *std::find_if(replicas.begin(), replicas.end(), has_parent);
  if (!current.solo_agreed_step) return nullptr;
  const Step solo_step = *current.solo_agreed_step;
  Step joiner_step = solo_step;
  for (const ReplicaEvidence& replica : replicas) {
    if (&replica != &current)
      joiner_step = std::max(joiner_step, replica.state_step.value_or(Step(0)));
  }
  const int64_t max_lead = kMaxUnauditedLeadSteps + (joiner_step - solo_step) / 2;
  return step - solo_step <= max_lead ? &current.name : nullptr;
}

ReceiptDecision DecideReceipt(const StageEvidence& evidence, const StepRequirements& requirements) {
  const StepEvidence* step = FindOrNull(evidence.steps, requirements.step);
  if (step == nullptr || step->states.empty()) return MissingEvidence::kState;
  const std::optional<Dispute> dispute = FindFirstDispute(evidence);
  if (dispute && dispute->step <= requirements.step) return MissingEvidence::kAgreement;
  const StateEvidence& state = step->states.begin()->second;
  if (state.authors.empty()) return MissingEvidence::kState;

  if (requirements.needs_audit) {
    const WorkerName* unaudited = FindUnauditedReplica(evidence, requirements.step);
    if (!HasEnoughVotes(state.authors, unaudited)) return MissingEvidence::kUpdateAudit;
    if (AuditTotal(*step, state, unaudited) != TotalAudit::kConfirmed) {
      return MissingEvidence::kTaskAudit;
    }
  }
  const UpdateInputs& inputs = state.authors.begin()->second;
  StageReceipt receipt{.info = state.info,
                       .feedback_digest = inputs.feedback_digest,
                       .parent_feedback_digest = inputs.parent_feedback_digest};
  if (requirements.needs_checkpoint) {
    if (!HasSecondCopy(evidence, state.disk_holders)) return MissingEvidence::kSecondCopy;
    if (!HasSecondSite(evidence, state.disk_holders, requirements.step)) {
      return MissingEvidence::kSecondSite;
    }
    receipt.is_durable = true;
  }
  if (requirements.validation_microbatch_count > 0) {
    receipt.validation_loss_sum =
        SumValidationLosses(*step, requirements.validation_microbatch_count);
    if (!receipt.validation_loss_sum) return MissingEvidence::kValidation;
  }
  return receipt;
}

std::string_view DescribeMissingEvidence(MissingEvidence missing) {
  switch (missing) {
    case MissingEvidence::kState:
      return "its update";
    case MissingEvidence::kAgreement:
    case MissingEvidence::kTaskAudit:
      return "the audit of its replicas' results";
    case MissingEvidence::kUpdateAudit:
      return "the audit of its update by a second replica";
    case MissingEvidence::kSecondCopy:
      return "more durable copies of its state";
    case MissingEvidence::kSecondSite:
      return "more durable copies of its state, in a second site";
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
    if (receipts[stage - 1]->feedback_digest == receipts[stage]->parent_feedback_digest) continue;
    throw Error(
        "cannot commit step {}: stage {} applied other feedback than the state of stage {} holds",
        states[stage].step, stage - 1, stage);
  }
  std::optional<double> validation_loss;
  if (const std::optional<int64_t> loss_sum = receipts.back()->validation_loss_sum) {
    validation_loss = ComputeValidationLoss(definition, *loss_sum);
  }
  const auto is_durable = [](const StageReceipt* receipt) { return receipt->is_durable; };
  return CommitProposal{AssembleCommitRecord(parent, states, validation_loss),
                        std::all_of(receipts.begin(), receipts.end(), is_durable)};
}

}  // namespace farpipe
