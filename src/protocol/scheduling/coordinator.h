#pragma once

#include <map>
#include <vector>

#include "protocol/inbox.h"
#include "protocol/membership/overlay.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// The role of one worker of the run: it gives the leaders' measurements to the solver, and
// publishes the result. It holds only soft state, and steps go on without it.
class Coordinator {
 public:
  Coordinator(const Context& context, Overlay& overlay, const StageInboxes& inboxes);

  // Returns the time before which further calls do nothing.
  Time Advance(Step agreed_step);

 private:
  // The ready workers, with one element each in every member.
  struct Snapshot {
    std::vector<const Presence*> workers;
    ClusterModel cluster;
    Hosting hosted;
    Hosting current;          // The hosted stages whose state is current.
    Step unstarted_step;      // In stage 0.
    bool is_complete = true;  // Every stage has a current replica.
    bool is_measured = true;  // Every stage has a measured one.
  };

  Snapshot TakeSnapshot() const;
  void UpdateLinks(ClusterModel& cluster);
  // Returns the stages that each worker is to host.
  Hosting UpdateHosting(const Snapshot& snapshot, Step agreed_step);
  // With many microbatches, the first step waits until no further replica has joined for a while.
  // Otherwise the first few would take all of it.
  bool HasStoppedGrowing(const Snapshot& snapshot);
  void UpdateShares(const Snapshot& snapshot, const Hosting& ordered);

  const Context& context_;
  Overlay& overlay_;
  const StageInboxes& inboxes_;
  const ClusterModel empty_cluster_;
  Time next_time_ = Time::min();
  size_t worker_count_ = 0;
  // Since when each hosted stage has been missing from the solver's choice.
  std::map<std::pair<WorkerName, int>, Time> surplus_times_;
  std::set<WorkerName> ordered_workers_;  // Those whose last HostingOrders may still be in effect.
  size_t max_replica_count_ = 0;
  Time growth_time_{};
  std::vector<StageShares> shares_;
  SiteShares site_shares_;
  Step site_shares_step_;  // The first to which they apply.
  // The highest recent throughput of each link direction, and when it was measured.
  std::map<std::pair<std::string, std::string>, std::pair<double, Time>> throughputs_;
};

}  // namespace farpipe
