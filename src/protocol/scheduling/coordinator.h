#pragma once

#include <map>
#include <vector>

#include "protocol/inbox.h"
#include "protocol/membership/overlay.h"
#include "protocol/scheduling/guest_gate.h"
#include "protocol/scheduling/hosting_cycle_guard.h"
#include "protocol/scheduling/remote_guest_planner.h"
#include "protocol/scheduling/reserve_planner.h"
#include "protocol/scheduling/solver.h"
#include "protocol/scheduling/standby_planner.h"
#include "protocol/scheduling/standby_selector.h"
#include "protocol/scheduling/start_gate.h"
#include "protocol/scheduling/takeover_planner.h"

namespace farpipe {

// The role of one worker of the run: it gives the leaders' measurements to the solver, and
// publishes the result. It holds only soft state, and steps go on without it.
class Coordinator {
 public:
  Coordinator(const Context& context, Overlay& overlay, const StageInboxes& inboxes);

  // Returns the time before which further calls do nothing.
  Time RunCoordinatorRound(Step agreed_step);

 private:
  // The ready workers, with one element each in every member.
  struct Snapshot {
    std::vector<const WorkerInfo*> workers;
    ClusterModel cluster;
    std::vector<double> measured_speeds;  // The latest; 0 if there is none.
    Hosting hosted;   // With the home stage of a reserve, which only ReservePlanner tells apart.
    Hosting current;  // The hosted stages whose state is current.
    std::vector<ExchangeSeconds> exchanges;  // By stage.
    Step unstarted_step;                     // In stage 0.
    bool is_complete = true;                 // Every stage has a current replica.
    bool is_measured = true;                 // Every stage has a measured one.
  };
  // What is known of one process of a worker, and what it has been told to host.
  struct WorkerHosting {
    uint64_t incarnation = 0;
    double measured_speed = 0;
    double planned_speed = 0;  // See ClusterModel::has_large_change.
    std::set<int> stages;
    std::map<int, int64_t> start_rounds;  // See WorkerModel::start_rounds.
    std::map<int, Time> surplus_times;    // Since when the solver has not needed each.
    Time publication_end_time = Time::min();
  };

  // See StageTimes::has_suspect.
  bool HasSuspect(Stage stage) const;
  Snapshot TakeSnapshot() const;
  // Returns the stages that each worker is to host.
  Hosting UpdateHosting(Snapshot& snapshot, Step agreed_step);
  // Returns the stages of which each worker is to be a standby.
  Hosting UpdateStandbys(const Snapshot& snapshot, const Hosting& ordered, Step agreed_step);
  // Also sets WorkerModel::preference.
  void UpdateReserves(Snapshot& snapshot, const Hosting& ordered, Step agreed_step);
  void PublishHosting(const Snapshot& snapshot, const Hosting& ordered, const Hosting& standbys);
  // To the workers with a JobFailure, which `snapshot` omits.
  void PublishReplacements(const Snapshot& snapshot, const Hosting& ordered);
  // See StartGate.
  bool HasStoppedGrowing(const Snapshot& snapshot);
  void UpdateShares(Snapshot& snapshot, const Hosting& ordered);

  const Context& context_;
  Overlay& overlay_;
  const StageInboxes& inboxes_;
  ClusterModel empty_cluster_;  // Keeps what has been learned about the stages.
  Time next_time_ = Time::min();
  size_t worker_count_ = 0;
  int64_t round_count_ = 0;
  std::map<WorkerName, WorkerHosting> hostings_;
  std::vector<double> planned_work_;  // By stage; see ClusterModel::has_large_change.
  GuestGate guest_gate_;
  HostingCycleGuard cycle_guard_;
  StartGate start_gate_{context_, overlay_.membership()};
  StandbySelector standby_selector_;
  StandbyPlanner standby_planner_{context_, overlay_.membership()};
  TakeoverPlanner takeover_planner_{context_, overlay_.membership()};
  ReservePlanner reserve_planner_{context_.options.thresholds.max_small_stage_replicas};
  RemoteGuestPlanner remote_guest_planner_{context_, overlay_.membership()};
  std::vector<StageShares> shares_;
};

}  // namespace farpipe
