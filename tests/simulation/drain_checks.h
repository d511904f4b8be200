#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// The newest step that a running worker knows as agreed.
Step FindAgreedStep(Cluster& cluster);

// Runs until the draining `machines` have exited, and ends the processes of the paused ones. Throws
// Violation if another outlasts its grace period, which began at `start_time`.
void RunUntilDrained(Cluster& cluster, const MachineList& machines, Time start_time);

// Drains `machines`, one every `gap`. Returns the newest step that was agreed before they exited.
Step DrainWorkers(Cluster& cluster, const MachineList& machines, Duration gap = 0s);

// Throws Violation unless `step` is committed, and the disks of `machines` have each stage of that
// or of one later committed step.
void CheckStepIsSaved(Cluster& cluster, Step step, const MachineList& machines);

}  // namespace farpipe::simulation
