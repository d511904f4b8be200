#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/commit/stage_committer.h"
#include "protocol/durability/catch_up_planner.h"
#include "protocol/durability/handover_planner.h"
#include "protocol/scheduling/audit_planner.h"
#include "protocol/scheduling/lag_meter.h"
#include "protocol/scheduling/member_assignments.h"
#include "protocol/scheduling/replay_gate.h"
#include "protocol/scheduling/report_gate.h"
#include "protocol/scheduling/run_tracker.h"
#include "protocol/scheduling/step_plan.h"
#include "protocol/scheduling/times_reporter.h"
#include "protocol/scheduling/update_planner.h"

namespace farpipe {

// The scheduling role of one worker per stage, for one epoch. It turns the stage's reports, the
// coordinator's shares and the other stages' summaries into assignments. Two leaders of one stage
// may waste work, but cannot change a result.
class Leader {
 public:
  Leader(Context& context, Stage stage, Overlay& overlay, const Ledger& ledger,
         InvalidationLog& invalidations, const StageInboxes& inboxes);

  // Also answers the status requests of `status_requesters`.
  void RunLeaderRound(const std::set<WorkerName>& status_requesters);
  // See Node::FindRequiredRun.
  std::optional<int> FindRequiredRun() const { return run_.FindRequiredRun(); }
  // See Node::FindReplayStep.
  std::optional<Step> FindReplayStep() const {
    if (run_.GetUnavailability() > Duration()) return run_.GetRetentionLimits().common_step;
    return run_.IsReplaying() ? std::optional(run_.GetBaseStep()) : std::nullopt;
  }

 private:
  using AssignmentsByWorker = std::map<WorkerName, Assignment>;

  bool HasCurrentReports(const StageView& view);
  StageSummary SummarizeStates(const StageView& view) const;
  // Returns the coordinator's latest shares, or null.
  const StageShares* FindShares() const;
  bool MayPlan(const StageView& view) const;
  void UpdatePlans(const StageView& view);
  void PublishTimes(const StageView& view);
  // Returns whether it ordered an audit that may settle a dispute.
  bool AddPlanAssignment(const StageView& view, const StepPlan& plan,
                         AssignmentsByWorker& assignment);
  void PublishAssignments(const StageView& view, AssignmentsByWorker& assignment,
                          const std::optional<CommitProposal>& proposal);
  void PublishCopyAssignments(const StageView& view);
  void PublishSummary(const StageView& view, StageSummary summary);

  Context& context_;
  const Stage stage_;
  Overlay& overlay_;
  const Ledger& ledger_;
  const LeaderInboxes& inboxes_;
  StageCommitter committer_;
  RunTracker run_;
  CopyPlanner copy_planner_;
  HandoverPlanner handover_planner_{context_, overlay_.membership(), inboxes_.inventories,
                                    copy_planner_};
  CatchUpPlanner catch_up_planner_;
  ReportGate report_gate_;
  ReplayGate replay_gate_;
  const Time shares_deadline_;  // Until then, the first step waits for the coordinator.
  std::map<Step, StepPlan> plans_;
  std::map<Step, SiteRoots> site_roots_;  // Of `plans_`.
  TimesReporter times_reporter_;
  UpdatePlanner update_planner_{context_, stage_};
  LagMeter lag_meter_;
  std::set<WorkerName> copy_targets_;
};

}  // namespace farpipe
