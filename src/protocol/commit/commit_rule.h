#pragma once

// The commit rule, as pure functions from evidence to a decision. Whatever the evidence does not
// establish blocks the commit. See docs/guarantees.md.

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/commit/evidence.h"
#include "protocol/messages/commit.h"
#include "protocol/messages/summaries.h"

namespace farpipe {

struct RunDefinition;

// What the run's settings demand of one step of one stage.
struct StepRequirements {
  Step step;
  bool needs_audit = true;
  int validation_microbatch_count = 0;
  bool needs_checkpoint = true;  // Otherwise the step is committed by a later one.
  Step last_committed_step = step - 1;
  int validation_group_count = 0;  // In every stage, whereas only the last one has losses.
  bool needs_validation_audit = true;
};

// The first condition that the evidence does not establish.
enum class MissingEvidence : uint8_t {
  kState,        // No worker has computed the state in this epoch.
  kAgreement,    // Two workers disagree on a state or a microbatch of this or an earlier step.
  kUpdateAudit,  // No second machine has computed the state.
  kTaskAudit,    // A sample of a worker that contributed to the state is not confirmed.
  kSecondCopy,
  kSecondSite,
  kSecondSiteReplica,
  kValidation,
  kValidationAudit,  // No second machine has computed a group of validation microbatches.
};
using ReceiptDecision = std::variant<MissingEvidence, StageReceipt>;

// Returns the stage's part of the commit of `requirements.step`.
ReceiptDecision DecideReceipt(const StageEvidence& evidence, const StepRequirements& requirements);

// Returns what keeps a state on the disks of `holders` from being committed, or nothing.
std::optional<MissingEvidence> FindMissingCopy(const StageEvidence& evidence,
                                               const WorkerSites& holders,
                                               Step last_committed_step);

// Completes "the stage is waiting for".
std::string_view DescribeMissingEvidence(MissingEvidence missing);

// Whether `record` is the one that follows from `parent` and `receipts`.
bool MatchesReceipts(const CommitRecord& record, const CommitRecord* parent,
                     const std::vector<const StageReceipt*>& receipts,
                     int validation_microbatch_count);

// Returns the record that follows `parent` (null for step 1), or nothing while one of `receipts`,
// which has one element per stage, is null. Throws Error if the receipts contradict each other or
// `parent`, and ArithmeticError if the assembled record does not match them.
std::optional<CommitProposal> DecideCommit(const RunDefinition& definition,
                                           const CommitRecord* parent,
                                           const std::vector<const StageReceipt*>& receipts);

}  // namespace farpipe
