#pragma once

#include "config/config.h"
#include "planner/cost_model.h"
#include "planner/prediction.h"

namespace farpipe {

// Returns `config` with the split of layers and the stage of each worker that give the shortest
// step found. The number of stages stays, and the workers' own stages are only one candidate. As
// many stages as possible get two replicas, also if that is slower; beyond that, a site that would
// only slow the run is left out. With fewer workers than stages, none gets a home stage. The layers
// stay too if the initial weights have projectors.
Config ProposePlacement(const Config& config, StageCostModel& cost_model);

// The search ranks by a formula. This restores the layers and workers of `input` in `proposal`, and
// replaces its `prediction`, if PredictRun finds them faster, with no more single replicas.
void KeepFasterPlacement(const Config& input, StageCostModel& cost_model, Config& proposal,
                         Prediction& prediction);

// Returns `config` with each boundary's ratio as low as costs at most 2% of the speed that
// `max_ratio` everywhere would give, because a lower ratio costs less loss.
Config ProposeRatios(Config config, double max_ratio, StageCostModel& cost_model);

// Derives every boundary's codec from `ratio` alone. Initial weights with projectors keep their
// ranks if `ratio` allows it, and their other boundaries stay uncompressed.
void SetUniformRatio(Config& config, double ratio);

}  // namespace farpipe
