#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/durability/mirror_checker.h"
#include "protocol/inbox.h"
#include "protocol/scheduling/unavailability_timer.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// What a leader derives from all stages' summaries. Each stage's
// leader reaches the same conclusions by itself.
class RunTracker {
 public:
  RunTracker(const Context& context, const Membership& membership, const Ledger& ledger,
             const StageInboxes& inboxes)
      : context_(context), membership_(membership), ledger_(ledger), inboxes_(inboxes) {}

  // Returns the summary of another stage's current leader, or null. Only the first stage's leader
  // gets those of stages that are not its neighbours.
  const StageSummary* FindSummary(Stage stage) const;

  // Chooses the step that work continues from, and the retention limits. `reported_unavailability`
  // is the longest that the stage's replicas have heard from earlier leaders. See also
  // StageShares::mirror_interval_steps.
  void Update(const StageSummary& own_summary, Duration reported_unavailability,
              int mirror_interval_steps);
  // For how long leaders have seen some stage lack the base step, in steps that cause little
  // traffic.
  Duration GetUnavailability() const { return unavailability_.GetRoundedTotal(); }
  Step GetBaseStep() const { return replay_step_.value_or(ledger_.GetAgreedStep()); }
  bool IsReplaying() const { return replay_step_.has_value(); }
  // For how long states are kept for late reports before the present replay may discard them.
  Duration GetReplayDelay() const { return replay_delay_; }
  // See Node::FindRequiredRun.
  std::optional<int> FindRequiredRun() const { return required_run_index_; }
  const RetentionLimits& GetRetentionLimits() const { return limits_; }
  // Set if the run may finish, and Context::mirror_check does not say so yet.
  const std::optional<MirrorCheck>& mirror_check() const { return mirror_check_; }

  // Returns each stage's receipt for the next commit or null, or none while a stage is unknown.
  std::vector<const StageReceipt*> ListNextReceipts(const StageSummary& own_summary) const;

  // Returns the StageSummary::durable_steps that all stages share.
  std::set<Step> ListDurableSteps(const StageSummary& own_summary) const;

  // For the first stage's leader.
  RunSummary SummarizeRun(const StageSummary& own_summary) const;

 private:
  // Returns null unless the first stage's current leader has heard from every stage in this epoch.
  const RunSummary* FindRunSummary() const;
  // For the first stage's leader: returns one summary per stage, or none.
  std::vector<const StageSummary*> ListSummaries(const StageSummary& own_summary) const;
  // Returns the latest summary of all stages, without receipts.
  RunSummary MergeSummaries(const StageSummary& own_summary) const;

  const Context& context_;
  const Membership& membership_;
  const Ledger& ledger_;
  const StageInboxes& inboxes_;
  std::optional<Step> replay_step_;
  Duration replay_delay_{};
  std::optional<int> required_run_index_;
  RetentionLimits limits_;
  MirrorChecker mirror_checker_{context_, membership_};
  std::optional<MirrorCheck> mirror_check_;
  Step last_agreed_step_;
  UnavailabilityTimer unavailability_;
};

}  // namespace farpipe
