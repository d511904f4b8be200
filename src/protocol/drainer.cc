#include "protocol/drainer.h"

#include "protocol/durability/shared_file_rule.h"

namespace farpipe {
namespace {

// The floods of this worker's record and of the last commit leave its sessions within this time.
constexpr Duration kFloodDuration = milliseconds(300);
// A worker that has been away for longer is unlikely to return within a grace period.
constexpr Duration kMaxAwaitedAbsence = std::chrono::minutes(2);
constexpr const char* kNoRecipientReason = "no worker that stays can take its states";

}  // namespace

void Drainer::SaveAgreedSteps() {
  if (!overlay_.membership().HasDrainingWorker()) return first_saved_step_.reset();
  // An exclusion retracts agreed steps.
  const Step agreed_step = std::max(ledger_.GetAgreedStep(), Step(1));
  first_saved_step_ = std::min(first_saved_step_.value_or(agreed_step), agreed_step);
  std::optional<Step>& stop_step = context_.retention.stop_step;
  stop_step = std::min(stop_step.value_or(*first_saved_step_), *first_saved_step_);
}

void Drainer::PlanLeaderlessHandovers() {
  const Membership& membership = overlay_.membership();
  if (!membership.HasDrainingWorker()) return;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const WorkerInfo* planner = membership.FindCopyPlanner(stage);
    if (membership.FindLeader(stage) != nullptr || planner == nullptr ||
        planner->name != context_.GetName()) {
      continue;
    }
    const LeaderInboxes& inboxes = inboxes_[stage.value()];
    StageView view(context_, stage, membership, ledger_, inboxes);
    view.SetBaseStep(view.agreed_step);
    const CopyPlanner copy_planner(context_, stage, membership);
    CopyOrders orders;
    const bool is_handed_over =
        HandoverPlanner(context_, membership, inboxes.inventories, copy_planner)
            .PlanHandover(view, /*common_step=*/Step(0), orders);
    for (auto& [worker, states] : orders) {
      CopyAssignment assignment{stage, context_.epoch, std::move(states)};
      // The workers with an order are those that stay.
      if (is_handed_over && assignment.states.empty()) {
        assignment.handed_over_step = view.committed_step;
      }
      overlay_.Publish(worker, std::move(assignment));
    }
  }
}

bool Drainer::IsHandedOver(Stage stage) const {
  const WorkerInfo* planner = overlay_.membership().FindCopyPlanner(stage);
  const CopyAssignment* assignment =
      planner != nullptr ? inboxes_[stage.value()].copy_assignment.Find(planner->name) : nullptr;
  // A planner whose log is behind overlooks the later states. A leader that has reached the drain's
  // first step has issued the receipts of all later ones.
  const Step required_step =
      overlay_.membership().FindLeader(stage) != nullptr ? start_step_ : ledger_.GetCommittedStep();
  return assignment != nullptr && assignment->epoch == context_.epoch &&
         assignment->handed_over_step >= required_step;
}

void Drainer::PublishLogEnd() {
  if (!overlay_.membership().HasDrainingWorker()) {
    next_publication_time_ = Time::min();
    return;
  }
  // A neighbour's own disk may be failing, so it passes on what it has been told.
  const Step log_end =
      std::max(staying_log_end_, context_.is_draining ? Step(0) : ledger_.GetDurableStep());
  if (std::exchange(published_log_end_, log_end) == log_end &&
      context_.now < next_publication_time_) {
    return;
  }
  next_publication_time_ = context_.now + kRefreshInterval;
  for (const WorkerName& peer : overlay_.ListNeighbors()) overlay_.Send(peer, DrainUpdate{log_end});
}

bool Drainer::HasRecipient() const {
  return std::ranges::any_of(overlay_.membership().ListReachable(), [&](const WorkerInfo* worker) {
    return worker->name != context_.GetName() && CanTakeHandover(*worker);
  });
}

bool Drainer::ExpectsRecipient() const {
  const auto stays = [&](const WorkerInfo* worker) {
    return worker->name != context_.GetName() && !worker->is_draining && !worker->is_paused;
  };
  const std::set<WorkerName> excluded = invalidations_.ListExcluded();
  const auto may_return = [&](const RosterEntry& entry) {
    return !entry.has_left && !excluded.contains(entry.name) &&
           milliseconds(entry.absence_ms) < kMaxAwaitedAbsence;
  };
  return !context_.options.is_paused &&
         (std::ranges::any_of(overlay_.membership().ListReachable(), stays) ||
          std::ranges::any_of(roster_.ListAbsentWorkers(), may_return));
}

// The other workers fetch these files by themselves. See FileReplicator.
bool Drainer::AreSharedFilesHandedOver() const {
  const WorkerList& members = overlay_.membership().ListReachable();
  // A worker does not list a pinned file whose header it cannot read.
  if (!shared_files_.IsListCurrent() || !GetAbandonedPinStatus(context_, members).is_complete)
    return false;
  const std::set<InputReference> inputs = ListHeldInputs(members);
  const WorkerInfo* self = overlay_.membership().FindRecord(context_.GetName());
  return std::ranges::all_of(ListFileHolders(members), [&](const auto& entry) {
    const SharedFileKey& key = entry.first;
    const WorkerList& holders = *entry.second;
    if (!ContainsValue(holders, self) || key.kind == SharedFileKind::kPinnedLog) return true;
    if (key.kind == SharedFileKind::kPinnedState) {
      const auto is_verifying = [&, id = key.GetPinKey()](const WorkerInfo* holder) {
        return CanTakeHandover(*holder) &&
               holder->shared_files->IsPending(PendingPin::Cause::kUnverified, id);
      };
      return FindMirrorTarget(key, holders, members) == nullptr &&
             std::ranges::none_of(holders, is_verifying);
    }
    return std::ranges::count(inputs, key.digest, &InputReference::digest) == 0 ||
           !std::ranges::all_of(holders, &WorkerInfo::is_draining);
  });
}

std::string Drainer::DescribeRemainingWork() const {
  const Membership& membership = overlay_.membership();
  const bool has_recipient = HasRecipient();
  if (!membership.FindRecord(context_.GetName())->ready) {
    return has_recipient ? "its state directory is not open yet" : "";
  }
  bool can_commit = true;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    can_commit &= membership.FindLeader(stage) != nullptr;
  }
  if (can_commit && ledger_.GetCommittedStep() < ledger_.GetAgreedStep()) {
    return fmt::format("the steps after {} are not committed", ledger_.GetCommittedStep());
  }
  if (ledger_.GetAgreedStep() == Step(0)) return "";
  if (!has_recipient) return ExpectsRecipient() ? kNoRecipientReason : "";
  if (context_.now < incomplete_report_end_) {
    return "its disk has failed to read states that may lack another copy";
  }
  std::set<Stage> stages = checkpoints_.ListCurrentStages();
  stages.insert(context_.hosted_stages.begin(), context_.hosted_stages.end());
  for (const Stage stage : stages) {
    if (!IsHandedOver(stage)) {
      return fmt::format("a state of stage {} lacks a copy on the workers that stay", stage);
    }
  }
  return AreSharedFilesHandedOver() ? ""
                                    : "a pin or a tokenizer lacks a copy on the workers that stay";
}

std::optional<NodeOutcome> Drainer::UpdateDrain(bool is_ending) {
  if (!context_.is_draining) return std::nullopt;
  if (!start_time_) {
    start_time_ = context_.now;
    start_step_ = ledger_.GetCommittedStep();
  }
  if (disk_.IsHung() || checkpoints_.HasUnreadableFile()) {
    incomplete_report_end_ = context_.now + kRefreshInterval;
  }
  std::string remaining_work = is_ending ? "" : DescribeRemainingWork();
  if (remaining_work.empty() && !completion_time_) {
    completion_time_ = context_.now;
    completion_step_ = ledger_.GetCommittedStep();
  }
  if (remaining_work.empty() && !is_ending && HasRecipient() &&
      staying_log_end_ < completion_step_) {
    remaining_work = fmt::format("no worker that stays has logged step {}", completion_step_);
  }
  const int grace_period_ms = context_.options.settings.grace_period_ms;
  const bool is_overdue = context_.now >= *start_time_ + milliseconds(grace_period_ms);
  if (!remaining_work.empty()) {
    if (!is_overdue) return std::nullopt;
    return NodeOutcome{
        NodeOutcome::Kind::kStopped,
        fmt::format("Terminated after runtime.grace_period_ms ({}), but {}. Keep this state "
                    "directory if possible. The same command rejoins the run.",
                    grace_period_ms, remaining_work)};
  }
  const bool is_flooding =
      !overlay_.ListNeighbors().empty() && context_.now < completion_time_.value() + kFloodDuration;
  const bool is_logging =
      ledger_.IsAppending() && ledger_.GetDurableStep() < completion_step_ && !disk_.IsHung();
  if ((is_flooding || is_logging) && !is_overdue) return std::nullopt;
  if (is_ending || !HasRecipient()) {
    return NodeOutcome{NodeOutcome::Kind::kStopped,
                       fmt::format("Terminated after step {} without a handover, because {}. Keep "
                                   "this state directory. The same command rejoins the run.",
                                   ledger_.GetCommittedStep(),
                                   is_ending ? "the run is ending" : kNoRecipientReason)};
  }
  // They are not handed over, and another worker that reports such a step may hold other stages.
  if (!context_.unlisted_steps.empty()) {
    const StepId newest = *context_.unlisted_steps.rbegin();
    return NodeOutcome{
        NodeOutcome::Kind::kStopped,
        fmt::format("Terminated after step {} with a handover, but this worker may have the only "
                    "copy of abandoned steps that no fork listed, such as step {} of run {}. Keep "
                    "this state directory if you need them. The same command rejoins the run.",
                    ledger_.GetCommittedStep(), newest.step, newest.run_index)};
  }
  return NodeOutcome{NodeOutcome::Kind::kStopped,
                     fmt::format("Drained after step {}. The same command rejoins the run.",
                                 std::min(ledger_.GetCommittedStep(), staying_log_end_))};
}

}  // namespace farpipe
