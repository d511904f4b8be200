#pragma once

// Clusters in three sites with `fenmark`'s links. Every stage is spread over the sites, a third
// of the workers run at half speed, and every worker's speed fluctuates by 30% around that. All
// times are simulated, and all functions throw Violation.

#include "simulation/network.h"
#include "simulation/oracle.h"
#include "simulation/world.h"

namespace farpipe::simulation {

inline constexpr int kFixedMicrobatchCount = 64;

struct ScaleShape {
  int worker_count = 0;
  int stage_count = 8;
  int microbatch_count = 16 * worker_count / stage_count;
  uint64_t seed = 0;
  // Multiply the job durations and the transfer sizes of the 20M model.
  double task_factor = 1;
  double transfer_factor = 1;
  Duration max_first_dial_delay{};  // See CostModel.
};

// These two give the nominal speeds, without fluctuation.
WorkerConfig CreateScaleWorker(int index, int stage_count);
Scenario CreateScaleScenario(const Oracle& oracle, const ScaleShape& shape);

// Of a quantity over the workers.
struct Distribution {
  double median = 0;
  double maximum = 0;
};

// Of four steps without faults.
struct SteadyState {
  double first_commit_seconds = 0;
  double step_seconds = 0;
  // Microbatches per second, divided by the sum of the workers' nominal speeds.
  double goodput_per_speed = 0;
  Distribution session_count;                // Each worker's peak.
  double opened_session_count = 0;           // Per worker and step.
  Distribution control_bytes_per_second;     // Sent and received.
  double link_control_bytes_per_second = 0;  // The maximum over the directions between sites.
  double link_bytes_per_second = 0;          // The same, with payloads.
  // The step after these, in which all workers of one site drop to half speed.
  double slow_site_seconds = 0;
  Distribution heap_bytes;  // With the minimal model, so nearly all of it is the protocol's.
};

// The longest time between two commits after each fault.
struct FaultGaps {
  double kill_seconds = 0;
  double join_seconds = 0;
  double isolation_seconds = 0;
  SessionCounts session_counts;  // From the start through all faults.
};

struct SiteLoss {
  double earlier_step_seconds = 0;  // The mean of twelve steps.
  double gap_seconds = 0;           // The longest time between two commits after the loss.
  double later_step_seconds = 0;    // The mean of three steps.
};

SteadyState MeasureSteadyState(const ScaleShape& shape);

// The site that computes the most loses power, so the others learn of it only by their timeout.
SiteLoss MeasureSiteLoss(const ScaleShape& shape);

// A tenth of the workers is killed, as many join, and the site of all leaders is cut off.
FaultGaps MeasureFaultGaps(const ScaleShape& shape);

}  // namespace farpipe::simulation
