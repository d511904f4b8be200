#pragma once

#include <deque>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/membership/worker_roster.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Decides when the stages that have no replica are taken over. It runs on every worker, so that a
// change of the coordinator does not restart the wait (journal/site-loss.md).
class TakeoverTimer {
 public:
  TakeoverTimer(Context& context, const Membership& membership, const Ledger& ledger,
                const WorkerRoster& roster)
      : context_(context),
        membership_(membership),
        ledger_(ledger),
        roster_(roster),
        stages_(context.GetStageCount()) {}

  // Sets Context::step_duration, Context::takeover_time and Context::lacks_majority.
  void ObserveStages();
  // Makes the first step after a takeover a checkpoint step, because the lost disks held the last
  // commit. Call it after RetentionPolicy::stop_step has been set for other reasons.
  void SaveNextStep();

 private:
  struct StageCondition {
    std::optional<Time> loss_time;  // Since when no reachable worker hosts it.
    bool was_hosted = false;
    bool has_home_replica = false;
    bool awaits_guest = false;  // It has lost its last home replica, and has had no host since.
    bool has_own_host = false;  // One that is not a guest.
    bool has_standby = false;
    bool is_drained = false;  // Its last hosts were all draining, so none of them will return.
  };

  void MeasureSteps();
  void UpdateConditions();
  void BeginEarlySaves(Stage stage);
  // The reachable workers that are not paused.
  std::vector<const WorkerInfo*> ListSurvivors() const;
  // Whether the survivors may all have been down at the end of the run. See WarnOfPossibleEnd.
  bool MayHaveMissedEnd() const;
  // Whether there have been other workers, and all that are absent have drained or are forgotten.
  bool HaveAbsentWorkersLeft() const;
  std::optional<Time> FindTakeoverTime() const;

  Context& context_;
  const Membership& membership_;
  const Ledger& ledger_;
  const WorkerRoster& roster_;
  std::vector<StageCondition> stages_;
  // Membership::GetVersion, and the numbers of forgotten and of unseen workers.
  std::tuple<uint64_t, size_t, size_t> members_version_;
  size_t peak_worker_count_ = 0;  // Since the last agreed step.
  Step agreed_step_;
  std::optional<Time> agreed_time_;
  std::deque<Duration> step_durations_;
  std::optional<Step> first_saved_step_;  // See SaveNextStep.
};

}  // namespace farpipe
