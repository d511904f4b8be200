#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/durability/mirror_rule.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// Bounds the replicas that update and save. In each site, a stage keeps the fastest of its home
// workers that could compute the step, and some spares, which audit and take over at once. The
// others are reserves: they do not host the stage until a replica is lost or slow, or until it is
// their turn to be timed again. It holds only soft state. See journal/latency-bound-steps.md.
class ReservePlanner {
 public:
  // What the workers do now, indexed like ClusterModel::workers.
  struct Workers {
    const WorkerList& records;
    const Hosting& current;  // The hosted stages whose state is current.
    const Hosting& ordered;  // The stages that they would host if there were no reserves.
    const std::vector<double>& measured_speeds;  // 0 if there is none.
    const std::vector<bool>& is_required;        // It leads a stage, or has a share.
  };

  // A stage keeps at least `min_replica_count` replicas in each site that has as many.
  explicit ReservePlanner(size_t min_replica_count) : min_replica_count_(min_replica_count) {}

  // Whether `worker` is a reserve, or has been told to be.
  bool IsReserve(const WorkerInfo& worker) const;
  // `is_measured` says whether `cluster` has measured every stage. Until then, no further worker
  // becomes a reserve.
  void ChooseReserves(const ClusterModel& cluster, const Workers& workers, bool is_measured,
                      Step agreed_step);

 private:
  struct Record {
    bool is_reserve = false;
    Step change_step;    // When it was first seen, or `is_reserve` last changed.
    Step required_step;  // When it last led a stage or had a share.
    Step deadline_step;  // By when it must be current again, unless it is a reserve.
    // It has missed that deadline, and has not been current since. It then reports no times.
    bool is_behind = false;
  };
  // The home workers of one stage in one site.
  struct Pool {
    size_t replica_count = 0;  // That it should have; 0 if unknown.
    Step probe_step;           // When a reserve was last recalled to be timed.
  };
  struct Round;

  // Returns `members` in the order in which they should be replicas.
  std::vector<size_t> RankMembers(const Round& round, std::vector<size_t> members) const;
  void UpdateLags(const Round& round, int stage, const std::vector<size_t>& members);
  void UpdateReplicaCount(const Round& round, int stage, const std::vector<size_t>& members,
                          Pool& pool) const;
  void UpdatePool(const Round& round, int stage, const std::vector<size_t>& members, Pool& pool);

  const size_t min_replica_count_;
  std::map<uint64_t, Record> records_;  // By incarnation.
  std::map<std::pair<int, std::string>, Pool> pools_;
};

}  // namespace farpipe
