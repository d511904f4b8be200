#pragma once

// How `train` and `launch` resume an output directory from checkpoint.archive.

#include <filesystem>

#include "archive/archive_restore.h"
#include "archive/archiver.h"
#include "config/config.h"

namespace farpipe {

// Whether `config` has an archive, and no state directory of the output has a commit.
bool ShouldReadArchive(const Config& config, const std::filesystem::path& output_directory);

// Returns why `config`, a result of ReadConfig, describes no run of the archive's history, or an
// empty string. With `checks_data`, it also reads the data.
std::string FindArchivedRunError(const ArchiveReader& archive, const Config& config,
                                 bool checks_data);

// Durably gives an output directory or a state directory the archive's runs and inputs.
void RecordArchivedRun(const ArchiveReader& archive, const std::filesystem::path& directory);

// Precedes SelectRun. If ShouldReadArchive, makes the archive's run the directory's. Throws Error
// if the archive is unreachable or holds another run.
void AdoptArchivedRun(const Config& config, const std::filesystem::path& output_directory,
                      bool is_dry_run);

// Returns what a start prints after RestoreStateDirectory has returned `step`. May be empty.
std::string DescribeRestore(const ArchiveReader& archive, Step step);

// The warnings go to standard error. `config` is complete, and `runs` is its history or its run.
ArchiverOptions CreateArchiverOptions(const Config& config, RunHistory runs,
                                      const std::filesystem::path& state_directory,
                                      std::string owner);

// Prints whether the archive has the end of the run.
void PrintArchivedEnd(const ArchiveStatus& status);

}  // namespace farpipe
