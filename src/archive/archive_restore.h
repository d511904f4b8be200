#pragma once

// Fills a state directory that has no commit from the archive.

#include "archive/archive_reader.h"
#include "store/retention_policy.h"

namespace farpipe {

// Whether the directory has no commit, or an unfinished restore. False if it cannot be read.
bool NeedsRestore(const std::filesystem::path& state_directory);

struct RestoreRequest {
  std::filesystem::path state_directory;
  std::filesystem::path input_directory;
  RunHistory history;  // That of the archive, or an extension of it.
  RetentionPolicy policy;
  std::set<Stage> stages;
  Step max_step{INT64_MAX};
};

// Durably stores the commits and the `stages` of the lineage's newest step whose objects are
// intact, and those of the pins and origins. Returns that step, or 0 if the archive has none; it
// then stores no commit. NeedsRestore holds until it has returned a step, and a repeated call keeps
// the states that are complete. Throws Error, also if all steps are damaged. Refreshes `archive`.
Step RestoreStateDirectory(ArchiveReader& archive, const RestoreRequest& request);
// For a worker that takes the run from its peers instead.
void AbandonRestore(const std::filesystem::path& state_directory);

// A restore may precede a fork's origin, whose replay no commit log then checks. Throws Error if
// `commit` has the step of an origin in the lineage of `history`, and not the fork's digest.
void CheckOriginCommit(const RunHistory& history, const CommitRecord& commit);

// Shortens a replay from `replay_step`: adds the `stages` of the archive's newest intact step up to
// `committed_step` to the store of `target`, which may be open. Returns the paths of the new files.
// Throws like ArchiveReader, and marks a damaged object.
std::vector<std::filesystem::path> DownloadLaterStates(const std::string& location,
                                                       const StoreReader& target,
                                                       const std::set<Stage>& stages,
                                                       Step replay_step, Step committed_step);

// Makes NeedsRestore hold for a directory that has commits.
void RequestRestore(const std::filesystem::path& state_directory);

}  // namespace farpipe
