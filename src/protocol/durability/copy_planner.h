#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/durability/mirror_rule.h"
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
  using Holders = std::vector<const WorkerInfo*>;

  CopyPlanner(const Context& context, Stage stage, const Membership& membership)
      : context_(context), stage_(stage), membership_(membership) {}

  // Whether a reachable worker could add a machine, or with `mirrors` a site, to the working disks
  // that hold the state. If none can, the state may still be unmirrored.
  bool CanAddCopy(const StageView& view, const StateView& state, bool mirrors) const;
  // Whether a worker may refuse a further copy of `step` for lack of space.
  bool IsOptional(const StageView& view, Step step) const;
  // Returns the sites with the final step, or none while the stage keeps the run from finishing.
  std::set<std::string> ListFinalSites(const StageView& view) const;
  // The retained steps that the end of the run does not wait for: snapshots for which no other site
  // has space, and pins without a reachable holder.
  std::set<Step> ListUncopyableSteps(const StageView& view) const;
  // Whether the last commit is on one machine, although a second is reachable.
  bool HasSingleCopy(const StageView& view) const;

  // Whether this worker has just started, and an address in `--join` is not reachable yet.
  bool IsMeetingPeers() const;

  // The steps that forbid retiring a machine: pins, origins and the final step unless they are
  // mirrored, and retained snapshots and the last commit unless they are on two machines.
  std::vector<Step> ListUnmirroredSteps(const StageView& view) const;
  // The pinned steps that no reachable worker holds.
  std::vector<Step> ListLostPins(const StageView& view) const;

  // Returns the states that each worker must fetch and store: those that the replicas will not
  // make durable by themselves, one snapshot, one pinned step or origin, and one for a takeover.
  std::map<WorkerName, std::vector<StateSource>> PlanCopies(const StageView& view,
                                                            const RetentionLimits& limits);
  // Returns the best worker for the next copy, or null if `holders` suffice or nobody can help.
  const WorkerInfo* FindTarget(const Holders& holders, bool mirrors,
                               const Holders& skipped = {}) const;
  // The workers that have no space for a further copy of `step`.
  Holders ListWorkersWithoutSpace(const StageView& view, Step step) const;

 private:
  struct Restarts {
    uint64_t incarnation = 0;
    int count = 0;
    Time expiry_time{};
  };
  struct SaveTimes {
    Time start_time{};
    std::optional<Duration> timeout;            // Set by the first receipt.
    std::map<WorkerName, Time> resident_times;  // When each replica first reported it in memory.
  };

  // Returns the holders and the replicas that are about to save the state.
  static Holders ListExpectedHolders(const StageView& view, const StateView& state);
  void UpdateTargetConditions(const StageView& view);
  // Whether a copy to `worker` may not count for long: its network is slow, it lacks the commit
  // log, it keeps restarting, or it drains.
  bool IsUnreliable(const WorkerInfo& worker) const;
  // The later the result, the worse `worker` is as a target.
  Time GetPenaltyTime(const WorkerName& worker) const;
  // Returns one more target if the disk of one of the planned `holders` holds up its copy, and a
  // worker without a penalty can help.
  const WorkerInfo* FindHedgeTarget(const StageView& view, const StateView& state, Holders holders,
                                    Holders skipped) const;
  // Whether the further saves of a state take much longer than the first one did.
  bool IsOverdue(const StateView& state);
  // A replica's disk is slow from the time at which it has held a state in memory beyond that
  // state's timeout, until it has saved a state before the next commit.
  void UpdateSlowDisks(const StageView& view, const StateView& state);
  // Adds the two sites that lack the fewest stages. Every leader ranks them in the same order.
  void SelectFinalSites();
  // Returns a worker of one of `final_sites_` in which none of `holders` is, or null.
  const WorkerInfo* FindFinalSiteTarget(const Holders& holders) const;
  void SelectSnapshot(const StageView& view, const std::map<Step, RetentionReason>& retained_steps,
                      const RetentionLimits& limits);
  void SelectTakeoverStep(const StageView& view, Step step);
  // Keeps `selected` until it is mirrored, so that a slow link completes some. Then selects the
  // newest agreed step that `is_kept` and is not mirrored.
  void SelectStep(const StageView& view, const std::function<bool(Step)>& is_kept, bool mirrors,
                  std::optional<Step>& selected) const;

  const Context& context_;
  const Stage stage_;
  const Membership& membership_;
  std::optional<Step> mirroring_step_;
  // Pinned steps and origins never expire, so they must not wait for a stream of new snapshots.
  std::optional<Step> permanent_step_;
  // A snapshot that is on one machine. Its copy does not wait for a link between sites.
  std::optional<Step> repair_step_;
  std::optional<Step> takeover_step_;  // See TakeoverSteps::mirroring_step.
  // Each gets every stage of the final step. None is dropped, so that a slow copy completes.
  std::set<std::string> final_sites_;
  std::map<WorkerName, Restarts> restarts_;  // Of the workers that have been targets.
  std::map<Step, SaveTimes> save_times_;
  std::set<WorkerName> slow_disks_;
  // When each worker last reported a disk error, and Inventory::is_overloaded.
  std::map<WorkerName, Time> disk_error_times_;
  std::map<WorkerName, Time> overload_times_;
};

}  // namespace farpipe
