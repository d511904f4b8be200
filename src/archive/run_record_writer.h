#pragma once

#include "archive/archive_reader.h"

namespace farpipe {

// Throws IncompatibilityError unless the run that ends `history` may use the listed archive: that
// has no other run and no later fork, and is not the archive of a side branch's source.
void CheckArchiveAcceptsRun(const ArchiveReader& archive, const RunHistory& history);

// Whether the archive has further forks of `history`. A side branch may have the ID of a fork of
// its source, and is another run nevertheless.
bool HasLaterForks(const ArchiveReader& archive, const RunHistory& history);

// Returns `history` without is_from_archive, so that all writers store the same bytes.
RunHistory CreateArchivedHistory(RunHistory history);

// After CheckArchiveAcceptsRun, makes sure that the archive has an intact record of `history`.
// Lists the archive again if it has written one. `state_directories` hold the run; if one is a
// copy, or none has used the archive before, this throws IncompatibilityError instead of adding a
// fork to the archive.
void UploadRunRecord(ArchiveReader& archive, const RunHistory& history,
                     const std::vector<std::filesystem::path>& state_directories);

// Uploads the entries of `pins` that the listing of `archive` lacks, and then lists it again.
void UploadMissingPins(ArchiveReader& archive, const PinSet& pins);

}  // namespace farpipe
