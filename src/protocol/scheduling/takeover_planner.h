#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"
#include "protocol/scheduling/takeover.h"

namespace farpipe {

// Whether `survivors` are on at most half of the known machines that have neither drained nor been
// forgotten. The others may then be continuing, and one wrong commit of the survivors would end the
// run when they meet.
bool LacksMajority(const Context& context, const Membership& membership,
                   const std::vector<const WorkerInfo*>& survivors);
// Like AddTakeoverHosts, but it succeeds only if it can put every stage on two machines.
bool AddAuditedHosts(const ClusterModel& cluster, const std::vector<const WorkerInfo*>& workers,
                     const Hosting& standbys, Hosting& hosting);

// The coordinator's part of a takeover: it prepares the hosting from which the solver starts. With
// runtime.rebalance_delay_ms = 0 it does nothing.
class TakeoverPlanner {
 public:
  // Indexed like ClusterModel::workers.
  struct Workers {
    const std::vector<const WorkerInfo*>& records;
    const Hosting& current;  // The hosted stages whose state is current.
    const Hosting& standbys;
  };

  TakeoverPlanner(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Gives back the stages whose own workers have returned, and takes over those that have no host
  // once Context::takeover_time has passed. At other times it reserves the standbys' memory in
  // `cluster`. Returns whether a takeover has just begun: the solver must then add hosts before
  // they have been measured.
  bool MoveStages(const Workers& workers, Step agreed_step, ClusterModel& cluster,
                  Hosting& hosting);
  // Puts each stage that only guests host on two machines, so that it is audited. With
  // Context::lacks_majority, that holds for every stage.
  void AddSecondMachines(const std::vector<const WorkerInfo*>& workers, const Hosting& hosted,
                         Hosting& ordered) const;

 private:
  bool IsEnabled() const { return context_.options.settings.rebalance_delay_ms > 0; }
  void ReturnStages(const Workers& workers, const ClusterModel& cluster, Hosting& hosting) const;

  const Context& context_;
  const Membership& membership_;
  std::optional<Step> takeover_step_;  // The agreed step at the last takeover.
};

}  // namespace farpipe
