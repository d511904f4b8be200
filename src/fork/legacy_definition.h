#pragma once

#include <filesystem>

#include "config/config.h"

namespace farpipe {

// Up to release 0.3.0, no file of an unforked output directory had the definition with a checksum.
// If resolved_config.toml disagrees with `history`, which comes from run.json, makes `history` the
// one that yields the stored run ID with the recorded data or `data`. Returns false if neither
// does.
bool RepairLegacyDefinition(const std::filesystem::path& output_directory, const DataConfig& data,
                            RunHistory& history);

}  // namespace farpipe
