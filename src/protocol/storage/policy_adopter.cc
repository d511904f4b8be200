#include "protocol/storage/policy_adopter.h"

#include "store/store.h"

namespace farpipe {

Completion PolicyAdopter::PlanChange(Store& store, Step log_end) {
  RetentionFiles files = store.GetRetentionFiles();
  std::optional<PolicyChange> change =
      files.PlanPolicyChange(context_.retention, store.ListCheckpointSteps(), log_end);
  std::string write_error;
  if (change && change->pins.empty()) {
    try {
      files.ApplyPolicyChange(*change);
      change.reset();
    } catch (const Error& error) {
      write_error = error.what();  // A full or read-only disk still serves its checkpoints.
    }
  }
  return [this, change, log_end, write_error] {
    if (!change) return;
    change_ = change;
    initial_log_end_ = log_end;
    for (const Pin& pin : change->pins) context_.planned_pin_steps.emplace(pin.step);
    if (!write_error.empty()) disk_.ReportWriteError(write_error);
  };
}

// A step that some stage has deleted has expired according to that stage's log.
bool PolicyAdopter::IsLastCommitKnown() const {
  if (ledger_.GetCommittedStep() >= context_.retention.final_step) return true;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (membership_.FindLeader(stage) == nullptr) return false;
  }
  return ledger_.GetAgreedStep() > initial_log_end_ && !ledger_.IsFetching();
}

void PolicyAdopter::ConfirmPins(PolicyChange& change) {
  change.DropObsoletePins(ledger_.GetCommittedStep(), context_.pins.entries());
  context_.pins.Merge(change.pins);
  context_.planned_pin_steps.clear();
  if (!change.pins.empty()) context_.RecordWarning(change.DescribePins());
}

void PolicyAdopter::ApplyChange() {
  if (!change_) return;
  if (!context_.planned_pin_steps.empty()) {
    if (!IsLastCommitKnown()) return;
    ConfirmPins(*change_);
  }
  if (!disk_.IsRetryDue()) return;
  const PolicyChange change = *change_;
  change_.reset();
  disk_.Submit(
      [change](Store& store) -> Completion {
        store.GetRetentionFiles().ApplyPolicyChange(change);
        return [] {};
      },
      [this, change](const std::string& error) {
        change_ = change;
        disk_.ReportWriteError(error);
      });
}

}  // namespace farpipe
