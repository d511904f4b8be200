#pragma once

#include <deque>
#include <memory>
#include <set>

#include "simulation/safety_checker.h"

namespace farpipe::simulation {

// The original run or one of its forks.
struct SimulatedRun {
  RunHistory history;                    // Up to this run; empty for the original.
  std::shared_ptr<const Oracle> oracle;  // With the commits of its whole line.
  std::unique_ptr<SafetyChecker> checker;
  // Of a fork: the faulty worker's own copy of the definition, which a fault may change.
  std::shared_ptr<const RunDefinition> faulty_definition;
  // The machines whose disks a fault has changed since `checker` last read them.
  std::set<const Machine*> replaced_disks;
};

// Returns the fork that `farpipe fork` makes of `step` of the run at `run_index`, without a
// checker. The overrides must leave the SamplingSettings as they are.
SimulatedRun CreateSimulatedFork(const std::deque<SimulatedRun>& runs, int run_index, Step step,
                                 const std::vector<std::string>& overrides);

}  // namespace farpipe::simulation
