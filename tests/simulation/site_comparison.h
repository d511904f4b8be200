#pragma once

// Compares a cluster in several sites, each of which has every stage, with one of its sites alone.
// The machines have one core, which the protocol and a tunnel share with the tasks, and their
// speeds differ and fluctuate. All times are simulated, and all functions throw Violation.

#include <span>
#include <string>

#include "simulation/cluster.h"

namespace farpipe::simulation {

// The defaults are those of journal/bug-A406-more-sites-are-slower.md.
struct SiteComparisonShape {
  int site_worker_count = 166;
  int stage_count = 8;
  int microbatch_count = 6 * site_worker_count;
  // Of each stage. The durations of its jobs and the sizes of its objects follow from these two.
  double parameter_count = 200e3;
  int microbatch_token_count = 32;
  // Multiply those of `fenmark`'s links.
  double link_rate_factor = 1;
  double round_trip_factor = 1;
  // The steps after the first of these are measured.
  Step settled_step{20};
  Step last_step{40};
  uint64_t seed = 0;
  TraceLevel trace_level = TraceLevel::kNone;
};

struct SiteSteps {
  double step_seconds = 0;
  int guest_count = 0;  // At the end.
};

// Runs the workers of `site`, or all if it is empty.
SiteSteps MeasureSiteSteps(const SiteComparisonShape& shape, const std::string& site);

// Returns a Markdown table with a row for each of `site_worker_counts` and `seed_count` seeds from
// `shape.seed`.
std::string TabulateSiteComparison(const SiteComparisonShape& shape,
                                   std::span<const int> site_worker_counts, size_t seed_count,
                                   int thread_count);

}  // namespace farpipe::simulation
