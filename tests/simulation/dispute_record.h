#pragma once

#include <map>
#include <set>
#include <tuple>

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Decides from the workers' events, and never from their suspicions or their status, whether a
// healthy worker could be mistaken for the faulty one (journal/disputes.md has the argument).
class DisputeRecord {
 public:
  explicit DisputeRecord(Cluster& cluster);
  DisputeRecord(const DisputeRecord&) = delete;
  DisputeRecord& operator=(const DisputeRecord&) = delete;
  ~DisputeRecord() { cluster_.SetEventListener(nullptr); }

  // Whether all of these hold:
  // - `survivor` and the faulty worker have both computed results for one step of one stage;
  // - `survivor` has never learned of an exclusion of the faulty worker, except in a process that
  //   ended before it could save that;
  // - since the faulty worker's last such result, no step of that stage was committed of which
  // `survivor` has
  //   computed a microbatch and the state, and a third machine both as well.
  bool IsAmbiguous(const Machine& survivor) const;

 private:
  using StepKey = std::tuple<int, Stage, Step>;  // With the index of the run.
  // When a worker has last computed each.
  struct Results {
    std::map<Microbatch, Time> microbatch_times;
    std::optional<Time> update_time;
    Time GetLastTime() const;
  };
  using ResultsByMachine = std::map<const Machine*, Results>;

  void OnEvent(const Machine& machine, const Event& event);
  bool IsAuditedAfter(const Machine& survivor, const ResultsByMachine& results, Time time) const;

  Cluster& cluster_;
  const Machine& faulty_;
  std::map<StepKey, ResultsByMachine> results_;
  // The last process that has learned of the exclusion, and the machines that must have saved it.
  std::map<const Machine*, std::weak_ptr<Process>> informed_processes_;
  std::shared_ptr<std::set<const Machine*>> informed_machines_ =
      std::make_shared<std::set<const Machine*>>();
};

}  // namespace farpipe::simulation
