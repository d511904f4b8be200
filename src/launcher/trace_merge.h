#pragma once

#include <filesystem>

namespace farpipe {

// Combines the Chrome trace files in `input_directory`, which have one event per line and may end
// in the middle of one, into one JSON array.
void MergeTraces(const std::filesystem::path& input_directory,
                 const std::filesystem::path& output_path);

}  // namespace farpipe
