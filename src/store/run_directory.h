#pragma once

// Each run of a history has its own directory inside an output directory or a state directory
// (docs/formats.md). The history is the sequence of their records, so no file describes more than
// one run, and copies from several moments combine into one history.

#include <filesystem>
#include <optional>

#include "config/run_history.h"
#include "store/file_system.h"
#include "store/pins.h"
#include "store/run_record_file.h"

namespace farpipe {

// Returns the runs of an output directory or a state directory of any release; none if no intact
// file records one. Needs no lock. Throws DamageError, naming the file, if a record of a forked
// history is missing or damaged, and IncompatibilityError for conflicting or newer records.
RunHistory ReadRunHistory(const std::filesystem::path& directory,
                          FileSystem& file_system = GetPosixFileSystem());

// Returns the original run, if an intact file with a checksum records it.
std::optional<RunRecord> ReadOriginalRun(const std::filesystem::path& directory,
                                         FileSystem& file_system = GetPosixFileSystem());

// Returns the run that the reports or a worker's identity describe. It may be a fork, or damaged.
std::optional<RunRecord> ReadDescribedRun(const std::filesystem::path& directory);

// Whether `directory` has a record of a run, which may be damaged.
bool HasStoredRun(const std::filesystem::path& directory,
                  FileSystem& file_system = GetPosixFileSystem());

// Returns pins for the stored steps that must outlast the forks of `history` which the directory
// lacks: all before a legacy fork, as a migration does, and those that a fork from the archive
// abandons. RecordRunHistory writes them.
PinSet ListPinsBeforeMissedForks(FileSystem& file_system, const std::filesystem::path& directory,
                                 const RunHistory& history);

// Commits the runs of `history` that the directory lacks, and repairs damaged records. It first
// migrates a directory of an earlier release, so no other process may be writing to it; its store
// may be open in this one. A run without a definition gets no record. Durable, and may be repeated.
// Throws IncompatibilityError, with the directory unchanged, if it has another history.
void RecordRunHistory(FileSystem& file_system, const std::filesystem::path& directory,
                      const RunHistory& history);

// Throws IncompatibilityError if an output directory or a state directory has a newer format, or
// files of conflicting histories. Writes nothing, and ignores damage.
void CheckDirectoryIsCompatible(const std::filesystem::path& directory);

// Throws the error of ReadRunHistory if one of `directories` has files of a later run than any of
// their readable histories. A reader would otherwise take an abandoned run for the current one.
void CheckNewestRunIsKnown(const std::vector<std::filesystem::path>& directories);

// If `path` is the directory of one run, returns the directory that has its history.
std::optional<std::filesystem::path> FindOwnerDirectory(const std::filesystem::path& path);

}  // namespace farpipe
