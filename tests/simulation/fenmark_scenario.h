#pragma once

#include <string>

#include "simulation/cluster.h"

namespace farpipe::simulation {

// With this optimizer.clip_group_parameters, a sum of the minimal model has 5 or 6 segments.
inline constexpr int kMinimalGroupParameterCount = 250;

// The minimal model stands in for the 20M one.
Oracle ComputeFenmarkOracle(int step_count, int microbatch_count = 64, int stage_count = 8,
                            int group_parameter_count = OptimizerSettings().clip_group_parameters);

// The workers, links and runtime settings of configs/`config_name`.toml, with the job durations and
// transfer sizes of the 20M model.
Scenario CreateFenmarkScenario(const Oracle& oracle, const std::string& config_name = "fenmark");

// The time between the commits of `first` and `last`, per step.
double GetMeanStepSeconds(Cluster& cluster, Step first, Step last);

}  // namespace farpipe::simulation
