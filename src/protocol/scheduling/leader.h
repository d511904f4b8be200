#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/commit/stage_committer.h"
#include "protocol/scheduling/audit_planner.h"
#include "protocol/scheduling/catch_up_planner.h"
#include "protocol/scheduling/copy_planner.h"
#include "protocol/scheduling/exchange_timer.h"
#include "protocol/scheduling/report_gate.h"
#include "protocol/scheduling/run_tracker.h"
#include "protocol/scheduling/second_site_gate.h"
#include "protocol/scheduling/stage_donor.h"
#include "protocol/scheduling/stage_rebalancer.h"
#include "protocol/scheduling/start_gate.h"
#include "protocol/scheduling/step_plan.h"

namespace farpipe {

// The scheduling role of one worker per stage, for one epoch. It turns the stage's reports and the
// other stages' summaries into orders. Two leaders of one stage may waste work, but cannot change a
// result.
class Leader {
 public:
  Leader(Context& context, Overlay& overlay, const Ledger& ledger, InvalidationLog& invalidations,
         const LeaderInboxes& inboxes);

  // Also answers the status requests of `status_requesters`.
  void Advance(const std::set<WorkerName>& status_requesters);

 private:
  using OrdersByWorker = std::map<WorkerName, Orders>;

  bool IsInformed(const StageView& view);
  StageSummary SummarizeStates(const StageView& view) const;
  // Returns the capacities of all stages, or none while one is unknown.
  std::vector<Capacities> UpdateCapacities(const StageView& view);
  void UpdateMoves(const StageView& view, const std::vector<Capacities>& capacities);
  void UpdatePlans(const StageView& view, const std::vector<Capacities>& capacities);
  // Returns whether it ordered an audit that may settle a dispute.
  bool AddPlanOrders(const StageView& view, const StepPlan& plan, OrdersByWorker& orders) const;
  void PublishOrders(const StageView& view, OrdersByWorker& orders,
                     const std::optional<CommitProposal>& proposal);
  void PublishCopyOrders(const StageView& view);
  void PublishSummary(const StageView& view, StageSummary summary);

  Context& context_;
  Overlay& overlay_;
  const Ledger& ledger_;
  const LeaderInboxes& inboxes_;
  StageCommitter committer_;
  RunTracker run_;
  CopyPlanner copy_planner_;
  CatchUpPlanner catch_up_planner_;
  SecondSiteGate second_site_gate_;
  StageRebalancer rebalancer_;  // Idle except in stage 0.
  StageDonor donor_;
  StartGate start_gate_;
  ExchangeTimer exchange_timer_;
  ReportGate report_gate_;
  std::map<Step, StepPlan> plans_;
  Capacities capacities_;
  Step capacities_step_;
  std::set<WorkerName> copy_targets_;
};

}  // namespace farpipe
