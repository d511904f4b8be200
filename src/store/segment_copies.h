#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/ids.h"
#include "store/file_system.h"

namespace farpipe {

// One immutable copy of each segment of a commit log, named by its last step. An older backup that
// is copied over the directory shortens the segment, but has no file of that name. The copies are
// not synced, and no commit depends on them, so the methods ignore I/O errors.
class SegmentCopies {
 public:
  SegmentCopies(FileSystem& file_system, const std::filesystem::path& log_directory)
      : file_system_(file_system), directory_(log_directory.parent_path() / "commit_copies") {}

  // Follows an append of `appended_bytes`, the steps after `previous_step` up to `last_step`, to
  // the segment at `path`. Removes the segment's other copies.
  void ReplaceCopy(const std::filesystem::path& path, Step previous_step, Step last_step,
                   ByteSpan appended_bytes) const;
  // Returns the longest copy of the segment of `step` if it reaches `step`, or else no bytes.
  Bytes ReadCopy(Step step) const;

 private:
  std::filesystem::path GetPath(Step last_step) const;
  // The last steps of the copies of the segment of `step`, in ascending order.
  std::vector<Step> ListCopies(Step step) const;

  FileSystem& file_system_;
  std::filesystem::path directory_;
};

}  // namespace farpipe
