#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/scheduling/stage_view.h"

namespace farpipe {

using CopyTargetRank = std::tuple<bool, Time, bool, bool, int, uint64_t>;

// The worker of the lowest rank gets the next copy of a state that `stage` holds in `site`.
// `needs_site` asks for a copy in another site.
CopyTargetRank RankCopyTarget(const WorkerInfo& worker, Stage stage, const std::string& site,
                              bool needs_site, Time penalty_time = Time::min());

// Decides where the further copies of a stage's states go.
class CopyPlanner {
 public:
  CopyPlanner(const Context& context, Stage stage, const Membership& membership)
      : context_(context), stage_(stage), membership_(membership) {}

  // Whether the state is on two machines in two sites, as far as the reachable workers allow.
  bool IsMirrored(const StateView& state) const;

  // Whether this worker has just started, and an address in `--join` is not reachable yet.
  bool IsMeetingPeers() const;

  // The pinned steps and origins that some reachable disk holds, but that are not mirrored.
  std::vector<Step> ListUnmirroredSteps(const StageView& view) const;
  // The pinned steps that no reachable worker holds.
  std::vector<Step> ListLostPins(const StageView& view) const;

  // Returns the states that each worker must fetch and store: those that the replicas will not
  // make durable by themselves, one snapshot, and one pinned step or origin.
  std::map<WorkerName, std::vector<StateSource>> PlanCopies(const StageView& view,
                                                            const RetentionLimits& limits);

 private:
  using Holders = std::vector<const WorkerInfo*>;
  struct SaveTimes {
    Time start_time{};
    std::optional<Duration> timeout;            // Set by the first receipt.
    std::map<WorkerName, Time> resident_times;  // When each replica first reported it in memory.
  };

  // Returns the holders and the replicas that are about to save the state.
  static Holders ListExpectedHolders(const StageView& view, const StateView& state);
  void UpdateTargetConditions(const StageView& view);
  // The later the result, the worse `worker` is as a target.
  Time GetPenaltyTime(const WorkerName& worker) const;
  // Returns the best worker for the next copy, or null if `holders` suffice or nobody can help.
  const WorkerInfo* FindTarget(const Holders& holders, bool mirrors,
                               const Holders& skipped = {}) const;
  // Returns one more target if the disk of one of the planned `holders` holds up its copy, and a
  // worker without a penalty can help.
  const WorkerInfo* FindHedgeTarget(const StageView& view, const StateView& state, Holders holders,
                                    Holders skipped) const;
  // Whether the further saves of a state take much longer than the first one did.
  bool IsOverdue(const StateView& state);
  // A replica's disk is slow from the time at which it has held a state in memory beyond that
  // state's timeout, until it has saved a state before the next commit.
  void UpdateSlowDisks(const StageView& view, const StateView& state);
  void SelectSnapshot(const StageView& view, const RetentionLimits& limits);
  bool IsPermanent(Step step) const;
  // Keeps `selected` until it is mirrored, so that a slow link completes some. Then selects the
  // newest agreed step that `is_kept` and is not mirrored.
  void SelectStep(const StageView& view, const std::function<bool(Step)>& is_kept,
                  std::optional<Step>& selected) const;

  const Context& context_;
  const Stage stage_;
  const Membership& membership_;
  std::optional<Step> mirroring_step_;
  // Pinned steps and origins never expire, so they must not wait for a stream of new snapshots.
  std::optional<Step> permanent_step_;
  std::map<Step, SaveTimes> save_times_;
  std::set<WorkerName> slow_disks_;
  // When each worker last reported a disk error, and Inventory::is_overloaded.
  std::map<WorkerName, Time> disk_error_times_;
  std::map<WorkerName, Time> overload_times_;
};

}  // namespace farpipe
