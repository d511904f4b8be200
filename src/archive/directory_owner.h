#pragma once

// A copy of a state directory has the configuration, and so the archive, of the original. Its forks
// must not replace the original's run there, and neither must those of the workers that join it.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace farpipe {

inline constexpr const char* kArchiveOwnerName = "archive_owner";

// What that file says about its directory and one archive.
enum class ArchiveRole : uint8_t {
  kNone,  // The file is missing, or names another archive.
  // Both the path and the inode of the directory differ from those that it records. So one that was
  // moved, mounted elsewhere or restored in place is no copy.
  kCopy,
  // It has been in the cluster of a copy, and has not met a confirmed owner; or it has been a copy
  // or has met one, and its file names another archive.
  kAddedToCopy,
  // It has run the archive's run, which is also true of a worker that is about to join a copy.
  kOwner,
  // It has created the archive, the user has emptied the file, or it has met such a directory.
  kConfirmedOwner,
};

struct ArchiveOwnership {
  ArchiveRole role = ArchiveRole::kNone;
  bool was_copy = false;  // It is a copy for every archive that it does not own.
};

// Whether the other directories of a cluster include one of these.
struct PeerRoles {
  bool has_copy = false;   // See IsCopy.
  bool has_owner = false;  // Of the same archive, confirmed or not.
  bool has_confirmed_owner = false;
  bool has_former_copy = false;  // See ArchiveOwnership::was_copy. Includes the present copies.
};

inline bool IsCopy(ArchiveRole role) {
  return role == ArchiveRole::kCopy || role == ArchiveRole::kAddedToCopy;
}
inline bool IsOwner(ArchiveRole role) {
  return role == ArchiveRole::kOwner || role == ArchiveRole::kConfirmedOwner;
}

// An empty `location` stands for the archive that the directory has used last.
ArchiveOwnership ReadArchiveOwnership(const std::filesystem::path& state_directory,
                                      const std::string& location);
inline ArchiveRole ReadArchiveRole(const std::filesystem::path& state_directory,
                                   const std::string& location) {
  return ReadArchiveOwnership(state_directory, location).role;
}
// The role that a directory gets in a cluster with `peers`.
ArchiveRole MergePeerRoles(ArchiveRole role, const PeerRoles& peers);
// Durably applies MergePeerRoles to the directory. An owner of `location` also inherits `was_copy`.
// Throws Error.
ArchiveOwnership InheritArchiveRole(const std::filesystem::path& state_directory,
                                    const std::string& location, const PeerRoles& peers);
// If the `state_directories` of a cluster include a copy and no confirmed owner, this durably makes
// the others copies too.
void PropagateCopyMark(const std::vector<std::filesystem::path>& state_directories);
// Durably records that the archive has the directory's run, whose index is `run_index`. A copy
// remains one, unless `is_new_archive`. A failed disk is no error.
void RecordArchiveUse(const std::filesystem::path& state_directory, const std::string& location,
                      int run_index, bool is_new_archive);
// Throws IncompatibilityError if one of `state_directories` is a copy and none is a confirmed
// owner, or if none is an owner: a copy may be older than the archive. An archive whose last run
// has the index `last_run_index` may have been moved, if it has every run of a directory's previous
// one.
void CheckDirectoriesOwnArchive(const std::vector<std::filesystem::path>& state_directories,
                                const std::string& location, int last_run_index);

}  // namespace farpipe
