#include "protocol/membership/withdrawal.h"

#include "protocol/durability/mirror_rule.h"

namespace farpipe {
namespace {

// A retry costs a state transfer and a few slow steps, so both intervals double.
constexpr Duration kMinRetryDelay = std::chrono::minutes(5);
constexpr int kMinRetrySteps = 64;
constexpr int kMaxDoublingCount = 5;

}  // namespace

void Withdrawal::UpdateLag(Step agreed_step) {
  if (context_.is_lagging) {
    context_.is_lagging = context_.now < retry_time_ || agreed_step < retry_step_;
    return;
  }
  // A leader that finds its own site lagging loses its role by that. If only a part of the site
  // followed it, commits would still wait for the others.
  for (const Stage stage : context_.hosted_stages) {
    inboxes_[stage.value()].assignment.ForEach(
        [&](const WorkerInfo&, const Assignment& assignment) {
          context_.is_lagging |= assignment.is_lagging;
        });
  }
  if (!context_.is_lagging) return;
  const int factor = 1 << std::min(retry_count_++, kMaxDoublingCount);
  retry_time_ = context_.now + factor * kMinRetryDelay;
  retry_step_ = agreed_step + factor * kMinRetrySteps;
}

bool CanOthersAudit(const Context& context, const Membership& membership, Stage stage) {
  WorkerList others = membership.ListReplicas(stage);
  std::erase_if(others, [&](const WorkerInfo* replica) {
    return replica->name == context.GetName() || replica->DelaysCommits() ||
           !replica->CanCompute(stage) || (replica->is_reserve && replica->stage == stage);
  });
  return SpansMachines(others) ||
         (others.size() >= 2 &&
          AreOnOneMachine(*others.front(), *membership.FindRecord(context.GetName())));
}

bool Withdrawal::CanLeaveStage(Stage stage) const {
  if (!CanOthersAudit(context_, membership_, stage)) return false;
  const CopyAssignment* assignment =
      inboxes_[stage.value()].copy_assignment.Find(membership_.FindLeader(stage)->name);
  return assignment == nullptr || !assignment->needs_auditors;
}

void Withdrawal::UpdateWithdrawal(Step agreed_step) {
  UpdateLag(agreed_step);
  if (!context_.is_lagging && !context_.IsCrashLooping()) {
    stages_.clear();
    context_.is_withdrawn = false;
    return;
  }
  stages_.insert(context_.hosted_stages.begin(), context_.hosted_stages.end());
  bool can_leave = !stages_.empty();
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    can_leave = can_leave && (stages_.contains(stage) ? CanLeaveStage(stage)
                                                      : membership_.FindLeader(stage) != nullptr);
  }
  context_.is_withdrawn = can_leave;
}

}  // namespace farpipe
