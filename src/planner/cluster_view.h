#pragma once

#include <deque>
#include <map>
#include <vector>

#include "config/config.h"
#include "planner/stage_profile.h"
#include "protocol/scheduling/balancing.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// How long after the first replica of its stage a worker can start a step; 0 if it is not listed.
using StartDelays = std::map<WorkerName, Duration>;

struct Assignment {
  SiteShares shares;
  std::vector<Owners> owners;  // By stage.

  bool operator==(const Assignment&) const = default;
};

// What the leaders know of a cluster without faults once they have measured its speeds. The
// decisions are those of the protocol's own functions.
class ClusterView {
 public:
  ClusterView(const Config& config, const std::vector<StageProfile>& profiles);
  ClusterView(const ClusterView&) = delete;
  ClusterView& operator=(const ClusterView&) = delete;

  // Both are sorted by site and name.
  const std::vector<WorkerConfig>& GetWorkers(int stage) const { return workers_[stage]; }
  const std::vector<const ReplicaView*>& GetReplicas(int stage) const { return replicas_[stage]; }

  // `exchange_duration` is that of ExchangeTimer.
  SiteShares ChooseShares(Duration exchange_duration) const;
  Assignment AssignMicrobatches(const SiteShares& shares, const StartDelays& delays) const;
  void RebalanceMicrobatches(int stage, const SiteShares& shares,
                             std::span<const ReplicaLoad> loads, Owners& owners) const;
  // Returns the worker of another stage that stores copies of the states of `stage`, or else its
  // mirrors; null if there is only one stage.
  const Presence* FindCopyTarget(int stage, bool is_mirror) const;
  // Returns the next batch of moves between stages.
  StageMoves SelectMoves(const SiteShares& shares) const;

 private:
  const int microbatch_count_;
  std::deque<Presence> presences_;
  std::deque<ReplicaView> views_;
  // By stage.
  std::vector<std::vector<WorkerConfig>> workers_;
  std::vector<std::vector<const ReplicaView*>> replicas_;
  std::vector<std::vector<const Presence*>> replica_presences_;
  std::vector<Capacities> capacities_;
};

}  // namespace farpipe
