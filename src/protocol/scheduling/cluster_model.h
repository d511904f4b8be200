#pragma once

// Builds the solver's input from a run's definition and from measured times.

#include <map>
#include <vector>

#include "config/runtime_settings.h"
#include "protocol/node.h"
#include "protocol/scheduling/solver.h"
#include "protocol/scheduling/standby_selector.h"

namespace farpipe {

struct RunDefinition;

int64_t CountParameters(const RunDefinition& definition, Stage stage);
// Of a state: the weights in two precisions, and the optimizer's moments.
inline constexpr double kStateBytesPerParameter = 10;

// Returns a model without workers, whose unit of work is one operation.
ClusterModel CreateClusterModel(const RunDefinition& definition, const RuntimeSettings& settings);

// Sets StageWork::output_link_seconds.
void SetOutputLinkSeconds(const NodeOptions& options, ClusterModel& cluster);

// Returns, by stage, the least time for which a sum occupies each configured link. It is empty if
// no link is configured.
std::vector<ExchangeSeconds> EstimateSumTransfers(const NodeOptions& options);

// The first step is divided once no replica has joined for this long. It is 0 if the step is so
// short that a poor division costs less.
Duration ComputeStartDelay(const NodeOptions& options);

struct ReplicaMeasurement {
  double microbatch_seconds = 0;
  double update_seconds = 0;  // 0 if unknown.
};

// Sets the workers' speeds and corrects the stages' work, from each worker's measurements by stage.
// Only a worker that has measured two stages tells a slow stage from slow workers. A worker without
// a measurement gets the median speed.
void FitClusterModel(const std::vector<std::map<int, ReplicaMeasurement>>& measurements,
                     ClusterModel& cluster);

}  // namespace farpipe
