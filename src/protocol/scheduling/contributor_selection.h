#pragma once

// With few microbatches per replica, a step lasts about as long as one microbatch takes through all
// stages. A further replica then shortens no queue, whereas it adds a sum, an audit and its own
// latency. These functions find the replicas that shorten the step. See
// journal/latency-bound-steps.md.

#include <span>
#include <vector>

#include "protocol/scheduling/solver.h"

namespace farpipe {

// Returns the time in which each stage should compute its microbatches, so that the step is
// shortest. All are 0 if a stage has no host.
std::vector<double> ChooseStageSeconds(const ClusterModel& cluster, const Hosting& hosting);

// Returns how many of `speeds`, from the first, do `work` within `seconds`; all if none suffice.
size_t CountNeededWorkers(std::span<const double> speeds, double work, double seconds);

// Whether a stage has more than ClusterModel::max_small_stage_host_count hosts.
bool HasLargeStage(const ClusterModel& cluster, const Hosting& hosting);

// Whether a stage has more than ClusterModel::max_unbatched_host_count hosts.
bool HasManyHosts(const ClusterModel& cluster, const Hosting& hosting);

// In each large stage, moves the microbatches of a site's workers that host no other stage to the
// most preferred of them that meet ChooseStageSeconds.
void ConcentrateShares(const ClusterModel& cluster, const Hosting& hosting,
                       MicrobatchCounts& counts);

// The part of a step's time that depends on `counts`, by the model of ChooseStageSeconds. It is
// infinite unless the counts of each stage's hosts add up to the step.
double EstimateSharesSeconds(const ClusterModel& cluster, const Hosting& hosting,
                             const MicrobatchCounts& counts);

}  // namespace farpipe
