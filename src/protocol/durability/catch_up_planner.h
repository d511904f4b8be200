#pragma once

#include <map>
#include <set>

#include "protocol/durability/second_site.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// A stage's sorted sites form a ring, whose direction alternates with the stage. So the links out
// of a computing site carry each total once, half of the stages on either side. Returns the index
// of the site that is `distance` links before `site_index`.
size_t GetRingPredecessor(Stage stage, size_t site_count, size_t site_index, size_t distance);

// Brings replicas to their stage's newest state. A replica without a usable state loads the oldest
// one from which totals lead on, normally the base state. From there it applies the totals that its
// peers keep for it, which are much smaller than states, and loads a state only where none is left.
//
// When a whole site lags, each total and, in a large stage, the state cross the link only once.
class CatchUpPlanner {
 public:
  static constexpr int kMaxLagSteps = farpipe::kMaxLagSteps;
  // For a replica whose transfer has outlasted kMaxLagSteps. Its peers keep the further totals only
  // while they are smaller than a state.
  static constexpr int kMaxExtendedLagSteps = 256;

  CatchUpPlanner(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Adds each replica's and standby's state to load, and a source for each total that its
  // `reductions` do not cover. Sets Assignment::oldest_needed_total.
  void AddAssignments(const StageView& view, std::map<WorkerName, Assignment>& assignments);
  // Whether the totals lead from the state after `step` to the base state.
  static bool HasTotalsAfter(const StageView& view, Step step, int max_lag_steps = kMaxLagSteps);
  // Returns an error if the replica's transfers keep becoming obsolete, or an empty string.
  std::string DescribeRestarts(const WorkerName& name) const;
  // See StageTimes::overrun_standbys.
  std::vector<WorkerName> ListOverrunStandbys() const {
    return {overrun_standbys_.begin(), overrun_standbys_.end()};
  }

 private:
  struct GuestFetch {
    WorkerName holder;
    Step step;
    Time start_time;
  };

  // Whether `replica` can reach the base state from the state after `step`.
  bool CanCatchUp(const StageView& view, const ReplicaView& replica, Step step) const;
  // Subscribes `standby` to the next totals before they exist, which saves two round trips.
  void AddNextTotalSources(const StageView& view, const ReplicaView& standby, Step state_step,
                           Assignment& assignment) const;
  // Does the same for the first replica of a site without a share, whose copy the commit awaits.
  void AddPlanSources(const StageView& view, const ReplicaView& replica, Assignment& assignment);
  void CountRestart(const StageView& view, const ReplicaView& replica, const StateSource& load);
  void RecordOverrun(const StageView& view, const ReplicaView& standby,
                     std::optional<Step> state_step);
  void BeginRound(const StageView& view, const std::map<WorkerName, Assignment>& assignments);
  Step AddAssignment(const StageView& view, const ReplicaView& replica, Assignment& assignment);
  std::optional<StateSource> SelectRestart(const StageView& view, const ReplicaView& replica) const;
  // Whether another replica of the site already fetches a state across a link, or from a disk. If
  // not, and `replica` must, it becomes that replica.
  bool AwaitsSiteCopy(const StageView& view, const ReplicaView& replica, const StateInfo& info);
  int CountFetches(const WorkerName& holder) const;
  // In a stage that is taken over, makes a holder with few fetches the first source of `load`.
  // Returns false if the replica must wait for one.
  bool ReserveHolder(const StageView& view, const ReplicaView& replica, StateSource& load);
  // Returns a replica of the nearest site in the ring that holds the total of `step` or requests
  // it. Requires a holder in another site than that of `replica`.
  const ReplicaView& FindRingSource(const StageView& view, const ReplicaView& replica,
                                    Step step) const;
  // Requires a holder of the total. `earlier_source` sends the previous total, or is null.
  const ReplicaView& SelectTotalSource(const StageView& view, const ReplicaView& replica, Step step,
                                       const ReplicaView* earlier_source);
  void AddTotalSources(const StageView& view, const ReplicaView& replica, Step state_step,
                       Assignment& assignment);

  const Context& context_;
  const Membership& membership_;
  std::map<WorkerName, Assignment> previous_assignment_;  // Only `load` and the sources of totals.
  std::vector<std::string> sites_;                        // Those of this round's replicas, sorted.
  // This round's, with the slow ones and then the standbys last. Only an earlier replica relays to
  // a later one.
  std::vector<const ReplicaView*> replicas_;
  // In this round, by site: the replicas that lack each total, and whether one fetches a state.
  std::map<std::pair<std::string, Step>, std::vector<const ReplicaView*>> total_requesters_;
  std::set<std::string> fetching_sites_;
  // In this round, by site: the replicas of the plan of each step.
  std::map<std::pair<std::string, Step>, std::vector<const ReplicaView*>> plan_members_;
  std::map<WorkerName, int> restart_counts_;        // Since the replica was last current.
  std::map<WorkerName, GuestFetch> guest_fetches_;  // By receiver, until it has the state.
  std::set<WorkerName> overrun_standbys_;
};

}  // namespace farpipe
