#include "archive/directory_owner.h"

#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <mutex>
#include <sstream>

#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The file has the directory's inode in its first line, and its path in the last. No directory has
// these two.
constexpr std::string_view kAddedToCopyText = "0\ncopy\n";
constexpr int kNoRunIndex = -1;

// What the file says. The line between those two is `archive ID RUN_INDEX CONFIRMED WAS_COPY`.
struct OwnerRecord {
  ArchiveRole role = ArchiveRole::kNone;
  std::string archive_id;  // To which `role` applies. Empty for any, if that line is missing.
  int run_index = 0;       // Of the last run that the directory has seen in that archive.
  bool was_copy = false;
};

std::string ComputeArchiveId(const std::string& location) {
  return ComputeDigest(AsBytes(location)).ToHex();
}

// Returns the first and the last line of the file.
std::pair<std::string, std::string> ReadIdentity(const fs::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) throw FileError("stat", directory, errno);
  std::error_code ignored_error;
  return {fmt::format("{}\n", status.st_ino),
          fmt::format("{}\n", fs::canonical(directory, ignored_error).string())};
}

OwnerRecord ReadOwnerRecord(const fs::path& directory) {
  const std::optional<std::string> text =
      ReadTextIfPresent(GetPosixFileSystem(), directory / kArchiveOwnerName);
  if (!text) return {};
  if (text->empty()) return {ArchiveRole::kConfirmedOwner};
  if (*text == kAddedToCopyText) return {.role = ArchiveRole::kAddedToCopy, .was_copy = true};
  OwnerRecord record{ArchiveRole::kOwner};
  std::istringstream line(text->substr(text->find('\n') + 1));
  std::string keyword;
  bool is_confirmed = false;
  if (line >> keyword && keyword == "archive") {
    line >> record.archive_id >> record.run_index >> is_confirmed >> record.was_copy;
  }
  if (is_confirmed) record.role = ArchiveRole::kConfirmedOwner;
  const auto [inode, path] = ReadIdentity(directory);
  if (!text->starts_with(inode) && !text->ends_with("\n" + path)) {
    record.role = ArchiveRole::kCopy;
    record.was_copy = true;
  }
  return record;
}

// See CheckDirectoriesOwnArchive for `last_run_index`.
ArchiveRole GetRole(const OwnerRecord& record, const std::string& location, int last_run_index) {
  if (location.empty() || record.archive_id.empty() ||
      record.archive_id == ComputeArchiveId(location)) {
    return record.role;
  }
  if (record.was_copy) return ArchiveRole::kAddedToCopy;
  return last_run_index >= record.run_index ? ArchiveRole::kOwner : ArchiveRole::kNone;
}

// Also records the present path and inode of an owner, and `run_index` unless it is kNoRunIndex.
ArchiveOwnership UpdateRole(const fs::path& directory, const std::string& location, int run_index,
                            bool has_met_copy,
                            const std::function<ArchiveRole(ArchiveRole)>& get_new_role) {
  static std::mutex mutex;  // The archiver's thread and the worker's both change the file.
  const std::lock_guard lock(mutex);
  const OwnerRecord record = ReadOwnerRecord(directory);
  const ArchiveRole previous_role = GetRole(record, location, kNoRunIndex);
  const ArchiveRole role = get_new_role(previous_role);
  if (role == previous_role && (!IsOwner(role) || location.empty())) return {role, record.was_copy};
  const bool was_copy = record.was_copy || has_met_copy || IsCopy(role);
  std::string text(kAddedToCopyText);
  if (IsOwner(role)) {
    const auto [inode, path] = ReadIdentity(directory);
    text = fmt::format("{}archive {} {} {:d} {:d}\n{}", inode, ComputeArchiveId(location),
                       run_index == kNoRunIndex ? record.run_index : run_index,
                       role == ArchiveRole::kConfirmedOwner, was_copy, path);
  }
  const fs::path file = directory / kArchiveOwnerName;
  if (ReadTextIfPresent(GetPosixFileSystem(), file) != text) {
    ReplaceTextFile(GetPosixFileSystem(), file, text);
  }
  return {role, was_copy};
}

PeerRoles ReadRoles(const std::vector<fs::path>& state_directories, const std::string& location,
                    int last_run_index) {
  PeerRoles roles;
  for (const fs::path& directory : state_directories) {
    const ArchiveRole role = GetRole(ReadOwnerRecord(directory), location, last_run_index);
    roles.has_copy |= IsCopy(role);
    roles.has_owner |= IsOwner(role);
    roles.has_confirmed_owner |= role == ArchiveRole::kConfirmedOwner;
  }
  return roles;
}

}  // namespace

ArchiveOwnership ReadArchiveOwnership(const fs::path& state_directory,
                                      const std::string& location) {
  const OwnerRecord record = ReadOwnerRecord(state_directory);
  return {GetRole(record, location, kNoRunIndex), record.was_copy};
}

ArchiveRole MergePeerRoles(ArchiveRole role, const PeerRoles& peers) {
  if (role == ArchiveRole::kCopy || role == ArchiveRole::kConfirmedOwner) return role;
  if (peers.has_confirmed_owner) return ArchiveRole::kConfirmedOwner;
  if (peers.has_copy) return ArchiveRole::kAddedToCopy;
  return role == ArchiveRole::kNone && peers.has_owner ? ArchiveRole::kOwner : role;
}

ArchiveOwnership InheritArchiveRole(const fs::path& state_directory, const std::string& location,
                                    const PeerRoles& peers) {
  return UpdateRole(state_directory, location, kNoRunIndex, peers.has_former_copy,
                    [&](ArchiveRole role) { return MergePeerRoles(role, peers); });
}

void PropagateCopyMark(const std::vector<fs::path>& state_directories) {
  const PeerRoles roles = ReadRoles(state_directories, /*location=*/"", kNoRunIndex);
  if (!roles.has_copy || roles.has_confirmed_owner) return;
  for (const fs::path& directory : state_directories) {
    InheritArchiveRole(directory, /*location=*/"", roles);
  }
}

void RecordArchiveUse(const fs::path& state_directory, const std::string& location, int run_index,
                      bool is_new_archive) try {
  UpdateRole(state_directory, location, run_index, /*has_met_copy=*/false, [&](ArchiveRole role) {
    if (is_new_archive) return ArchiveRole::kConfirmedOwner;
    return role == ArchiveRole::kNone ? ArchiveRole::kOwner : role;
  });
} catch (const Error&) {
  // The node reports a failed disk, and the next start tries again.
}

void CheckDirectoriesOwnArchive(const std::vector<fs::path>& state_directories,
                                const std::string& location, int last_run_index) {
  const PeerRoles roles = ReadRoles(state_directories, location, last_run_index);
  if (roles.has_confirmed_owner || (roles.has_owner && !roles.has_copy)) return;
  const auto copy = std::ranges::find_if(state_directories, [&](const fs::path& directory) {
    return IsCopy(ReadArchiveRole(directory, location));
  });
  const bool is_copy = copy != state_directories.end();
  throw IncompatibilityError(
      "{} {}, so its fork does not replace the original's run in the archive {}; give it its own "
      "checkpoint.archive. If the original is gone, put an empty file `{}` into each state "
      "directory",
      (is_copy ? *copy : state_directories.at(0)).string(),
      is_copy ? "is a copy, or was added to one"
              : "has not used this archive before, and may be a copy",
      location, kArchiveOwnerName);
}

}  // namespace farpipe
