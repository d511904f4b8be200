#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/commit/audit.h"
#include "protocol/commit/verdicts.h"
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
  Leader(Context& context, Overlay& overlay, const Ledger& ledger, Verdicts& verdicts,
         const LeaderInboxes& inboxes);

  // Also answers the status requests of `status_requesters`.
  void Advance(const std::set<WorkerName>& status_requesters);

 private:
  using OrdersByWorker = std::map<WorkerName, Orders>;

  bool IsInformed(const StageView& view);
  StageSummary SummarizeHoldings(const StageView& view) const;
  // Returns the capacities of all stages, or none while one is unknown.
  std::vector<Capacities> UpdateCapacities(const StageView& view);
  void UpdateMoves(const StageView& view, const std::vector<Capacities>& capacities);
  void UpdatePlans(const StageView& view, const std::vector<Capacities>& capacities);
  void AddPlanOrders(const StageView& view, const StepPlan& plan, const StepAudit& audit,
                     OrdersByWorker& orders) const;
  // Returns the stage's part of the commit of `step`, or what it is waiting for.
  std::variant<StageReceipt, std::string> CreateReceipt(const StageView& view, Step step,
                                                        bool passed_audit) const;
  std::optional<double> FindValidationLoss(const StageView& view, Step step) const;
  // Returns whether the epoch continues.
  bool ApplyFindings(const Findings& findings);
  void PublishOrders(const StageView& view, OrdersByWorker& orders,
                     const std::optional<CommitRecord>& proposal);
  void PublishCopyOrders(const StageView& view);
  void PublishSummary(const StageView& view, StageSummary summary);

  Context& context_;
  Overlay& overlay_;
  const Ledger& ledger_;
  Verdicts& verdicts_;
  const LeaderInboxes& inboxes_;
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
  std::optional<Time> dispute_since_;
};

}  // namespace farpipe
