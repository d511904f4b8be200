#pragma once

// The writes that put one step into an archive, or remove it. Each may be repeated, or run on
// several machines at once: they store the same bytes under the same keys.

#include "archive/archive_reader.h"

namespace farpipe {

// A file of the state directory is missing, unreadable or damaged. The archive works.
class LocalFileError : public Error {
 public:
  using Error::Error;
};

// Reads an object whose key ends with its digest.
bool IsObjectIntact(ObjectStore& store, const std::string& key);

// Whether the listing has a verified object of the state that `info` names by stage and digest.
bool HasVerifiedState(const ArchiveReader& archive, const StepKeys& keys, const StateInfo& info);

// Uploads the state in `path`, reads it back, and then writes its receipt. `on_block` gets the size
// of each block that moves, and may wait or throw.
void UploadState(const ArchiveReader& archive, const StepKeys& keys,
                 const std::filesystem::path& path, const CheckpointHeader& header,
                 const std::function<void(size_t)>& on_block);

// Uploads the commits from `log` and then the manifest. Requires HasVerifiedState for all states of
// `commit`, which the last run of `history` has computed.
void UploadManifest(const ArchiveReader& archive, const RunHistory& history,
                    const CommitRecord& commit, const StoreReader& log, int keep_count,
                    const std::function<void(size_t)>& on_block);

// Deletes the listed objects of the step, the manifests first.
void DeleteStep(const ArchiveReader& archive, const StepKeys& keys);

}  // namespace farpipe
