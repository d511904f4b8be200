#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "planner/prediction.h"

namespace farpipe {

nlohmann::json DescribePlan(const Config& config, const Prediction& prediction);

// Formats the result of DescribePlan for a terminal.
std::string FormatPlan(const nlohmann::json& plan);

// Returns the profiles of `definition`, with the task times of the DescribePlan in the file.
// Throws Error.
std::vector<StageProfile> ReadStageProfiles(const std::filesystem::path& path,
                                            const RunDefinition& definition);

// The memory of the machines of an earlier plan, or 0 if it had no limit.
size_t ReadProfileMemoryMib(const std::filesystem::path& path);

}  // namespace farpipe
