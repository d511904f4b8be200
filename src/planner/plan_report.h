#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "planner/prediction.h"

namespace farpipe {

nlohmann::json DescribePlan(const Config& config, const Prediction& prediction);

// Formats the result of DescribePlan for a terminal.
std::string FormatPlan(const nlohmann::json& plan);

}  // namespace farpipe
