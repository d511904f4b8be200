#pragma once

// `fenmark` with several copies of each worker and the same 64 microbatches, on machines like those
// of journal/latency-bound-steps.md: their speeds differ by up to a factor of 2, and fluctuate. All
// times are simulated, and all functions throw Violation.

#include <span>
#include <string>

#include "simulation/cluster.h"

namespace farpipe::simulation {

struct CopiedFenmarkShape {
  int copy_count = 8;
  int stage_count = 8;  // The last stages of `fenmark`; 3 or more of them span two sites.
  uint64_t seed = 0;
  TraceLevel trace_level = TraceLevel::kNone;
};

// Means per step.
struct CopiedFenmarkSteps {
  double step_seconds = 0;
  double update_count = 0;
  double contributor_count = 0;
  double slow_contributor_count = 0;      // Of those whose nominal speed is 0.5.
  double auditing_contributor_count = 0;  // Of those that have also repeated a microbatch.
};

class CopiedFenmark {
 public:
  // Starts all workers.
  CopiedFenmark(const CopiedFenmarkShape& shape, int step_count);

  // Runs until the commit of `last_step`, and describes the steps after `first_step`.
  CopiedFenmarkSteps MeasureSteps(Step first_step, Step last_step);
  // Kills `machines` a third into a step, and returns the longest of the next 3 commit gaps.
  double MeasureGapSeconds(const MachineList& machines);
  MachineList DrawMachines(size_t count);
  Cluster& cluster() { return cluster_; }

 private:
  void FluctuateSpeed(Machine& machine, double factor);

  Oracle oracle_;
  Cluster cluster_;
  // Apart from the cluster's stream, so that every version of the protocol meets the same speeds.
  SeededRandom random_;
  std::set<const Machine*> slow_machines_;
  struct TaskCounts {
    int added_count = 0;
    int encoded_count = 0;  // Of messages.
  };
  std::map<Step, std::map<const Machine*, TaskCounts>> task_counts_;
  std::map<Step, int> update_counts_;
};

// Returns a Markdown table with a row for each of `copy_counts` and `seed_count` seeds from
// `shape.seed`.
std::string TabulateCopiedFenmark(CopiedFenmarkShape shape, std::span<const int> copy_counts,
                                  size_t seed_count, int thread_count);

}  // namespace farpipe::simulation
