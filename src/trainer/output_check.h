#pragma once

#include <filesystem>

#include "stage/run_inputs.h"

namespace farpipe {

enum class OutputOwner : uint8_t { kTrain, kLaunch };

// Throws Error if `output_directory` holds another run than that of `config`, or the checkpoints of
// the other command, which `owner` cannot continue. Writes nothing.
void CheckOutputDirectory(const std::filesystem::path& output_directory, OutputOwner owner,
                          const Config& config, const RunInputs& inputs);

// Returns the runs of `config`: its history, or else the one run that `inputs` determine.
RunHistory ListRuns(const Config& config, const RunInputs& inputs);

}  // namespace farpipe
