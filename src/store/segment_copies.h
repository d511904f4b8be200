#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "store/file_system.h"

namespace farpipe {

// One immutable copy of each segment of a commit log, named by its last step. An older backup that
// is copied over the directory shortens the segment, but has no file of that name. The copies are
// not synced, and no commit depends on them, so only RemoveCopiesAfter throws for an I/O error.
class SegmentCopies {
 public:
  SegmentCopies(FileSystem& file_system, const std::filesystem::path& log_directory)
      : file_system_(file_system), directory_(log_directory.parent_path() / "commit_copies") {}

  std::filesystem::path GetPath(Step last_step) const;
  // The last steps of all copies, in ascending order.
  std::vector<Step> ListCopies() const;
  // The same for the segment of `step`. A crash or a backup can leave several.
  std::vector<Step> ListCopies(Step step) const;
  // Returns no bytes if the copy is missing or unreadable.
  Bytes ReadCopy(Step last_step) const;
  // Writes the copy of the segment that ends at `last_step`, and then removes those of
  // `other_steps`.
  void ReplaceCopies(const std::vector<Step>& other_steps, Step last_step, ByteSpan bytes) const;
  // Durably removes the copies that end after `step`.
  void RemoveCopiesAfter(Step step) const;

 private:
  std::vector<Step> ReadDirectory() const;

  FileSystem& file_system_;
  std::filesystem::path directory_;
};

}  // namespace farpipe
