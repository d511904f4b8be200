#pragma once

#include <filesystem>

namespace farpipe {

// Restores the records of which no copy is intact in an output directory or one of its state
// directories: from the others, or else from the definitions in the reports and the checkpoints.
// Does nothing if every history can be read.
void RepairOutputHistories(const std::filesystem::path& output_directory);

}  // namespace farpipe
