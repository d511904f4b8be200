#pragma once

#include <cstddef>
#include <string>

namespace farpipe::simulation {

// Times are simulated.
struct ScaleReport {
  std::string Format() const;

  double first_commit_seconds = 0;
  double step_seconds = 0;
  // The slowest stage's work divided by the sum of its replicas' speeds, over `step_seconds`.
  double efficiency = 0;
  // The longest time between two commits after a tenth of the workers is replaced at once.
  double fault_gap_seconds = 0;
  size_t median_session_count = 0;
  size_t max_session_count = 0;
  size_t median_control_bytes_per_second = 0;
  size_t max_control_bytes_per_second = 0;
};

// Trains eight stages on `worker_count` workers in three sites, a third of them at half speed, with
// each stage spread over the sites and 16 microbatches per replica. Throws Violation.
ScaleReport MeasureScale(int worker_count);

}  // namespace farpipe::simulation
