#pragma once

#include <functional>
#include <string>
#include <vector>

#include "stage/state_info.h"
#include "store/file_system.h"

namespace farpipe {

// The position after a record of the log.
struct CommitLogEnd {
  Step step;
  Digest digest;                    // Of the record; the run ID for an empty log.
  uint64_t segment_size_bytes = 0;  // Of the segment that holds `step`, up to this position.
};

struct CommitLogScan {
  CommitLogEnd end;
  std::string damage_report;  // Why the bytes after `end` were ignored; empty if there are none.
  bool is_torn = false;       // The damage is an incomplete last record, as a crash may leave.
};

// The hash chain of commit records from step 1, in segment files of a fixed number of steps, so
// that appending and reading cost the same at any length. Not thread-safe.
class CommitLog {
 public:
  static constexpr int64_t kStepsPerSegment = 256;

  CommitLog(FileSystem& file_system, std::filesystem::path directory);

  // Visits the longest prefix of the log that is intact and chained to `run_id`. Writes nothing.
  // Throws IncompatibilityError, or Error for an I/O failure.
  CommitLogScan Scan(Digest run_id, const std::function<void(CommitRecord)>& visit_record) const;
  // Returns up to `count` consecutive records; fewer at the end of the log or at damage. Safe while
  // another process appends.
  std::vector<CommitRecord> Read(Step first_step, size_t count) const;

  // Makes the log durable up to `end`, a result of Scan, and removes what follows.
  void Recover(const CommitLogEnd& end);
  // Requires Recover. Skips records that the log has already.
  void Append(std::span<const CommitRecord> records);
  Step GetLastStep() const { return end_.step; }

 private:
  struct Segment;

  std::filesystem::path GetSegmentPath(Step step) const;
  Segment ReadSegment(Step step) const;
  // All `records` belong to one segment.
  void AppendToSegment(std::span<const CommitRecord> records);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  CommitLogEnd end_;
};

}  // namespace farpipe
