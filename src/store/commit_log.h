#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "stage/state_info.h"
#include "store/file_system.h"
#include "store/segment_copies.h"

namespace farpipe {

// The position after a record of the log.
struct CommitLogEnd {
  Step step;
  Digest digest;                    // Of the record; the run ID for an empty log.
  uint64_t segment_size_bytes = 0;  // Of the segment that holds `step`, up to this position.
};

struct CommitLogScan {
  CommitLogEnd end;
  std::string damage_report;  // The first damage in the log; empty if there is none.
  bool is_torn = false;       // The damage is an incomplete last record, as a crash may leave.
  Step last_intact_step;      // After `end.step` if intact records follow the damage.
  std::vector<std::filesystem::path> damaged_paths;
  std::set<Step> unreadable_segments;  // By first step.
  std::set<Step> incomplete_segments;  // The same. Their files lack records that the copies have.
};

// The hash chain of commit records from step 1, in segment files of a fixed number of steps, so
// that appending and reading cost the same at any length. Every read also takes the records that a
// file lacks from its SegmentCopies, if they fit the hash chain. Not thread-safe.
class CommitLog {
 public:
  static constexpr int64_t kStepsPerSegment = 256;
  // Far above a segment of a 1,000-stage run (5 MB); bounds the memory that a damaged file can
  // claim.
  static constexpr size_t kMaxSegmentBytes = size_t{64} << 20;

  // Only a log that is written needs `state_directory`, whose lost/ receives damaged files.
  CommitLog(FileSystem& file_system, std::filesystem::path directory,
            std::filesystem::path state_directory = {});

  static bool IsLogFileName(const std::string& name);
  static Step GetSegmentStart(Step step) { return step - (step.value() - 1) % kStepsPerSegment; }

  // Visits the longest prefix of the log that is intact and chained to `run_id`, except that the
  // records before `first_required_step` may be missing. Writes nothing. Throws
  // IncompatibilityError, or Error for an I/O failure.
  CommitLogScan Scan(Digest run_id, const std::function<void(CommitRecord)>& visit_record,
                     Step first_required_step = Step(1)) const;
  // Returns up to `count` consecutive records; fewer at the end of the log or at damage. Safe while
  // another process appends.
  std::vector<CommitRecord> Read(Step first_step, size_t count) const;
  // Returns the last intact record, whatever precedes it.
  std::optional<CommitRecord> ReadLast() const;

  // Throws UnreadableError if a file has an I/O error.
  void CheckReadable() const;
  // Whether the segment's own file has the record of `step` intact.
  bool IsInSegmentFile(Step step) const;

  // Returns the intact records from `first_step` to `last_step`, with gaps.
  std::vector<CommitRecord> ReadIntact(Step first_step, Step last_step) const;
  // Durably adds those of the ascending `records` whose steps the log lacks, except to an
  // unreadable segment. The directory exists. Append needs another Recover afterwards.
  void Insert(std::span<const CommitRecord> records);
  // Writes the copies again that differ from their segments. The log's records must be durable.
  void RepairCopies();

  // Makes the log durable up to `scan.end`, where Append continues. Cuts a torn tail, copies
  // otherwise damaged files to lost/, and repairs the files and their copies from each other.
  // Intact records and unreadable segments after a gap stay in place, so the log is whole again
  // once Append has filled it. After a failure, it may be repeated with the same `scan`.
  void Recover(const CommitLogScan& scan);
  // Requires Recover. Skips records that the log has already.
  // If `is_atomic`, a crash leaves all of them in the log or none. They may follow a gap.
  void Append(std::span<const CommitRecord> records, bool is_atomic = false);
  // Requires Recover. Fills gaps before the log's end with the ascending `records`. Throws Error
  // for a record that is not chained to its neighbours in the log.
  void Restore(std::span<const CommitRecord> records);
  Step GetLastStep() const { return end_.step; }

 private:
  struct Segment;

  std::filesystem::path GetSegmentPath(Step step) const;
  // The records of an atomic append that is not complete. They count as part of their segments.
  std::vector<CommitRecord> ReadPendingRecords() const;
  // The first step of each segment that has a file, a copy or a pending record, in ascending order.
  std::vector<Step> ListSegments() const;
  Segment ReadSegment(Step step) const;
  // Without the pending records.
  Segment ReadSegmentWithCopies(Step step) const;
  // Without the pending and the copied records.
  Segment ReadSegmentFile(Step step) const;
  // Returns the records of the copy that ends at `last_step` which `segment` lacks; none if the
  // copy contradicts it or the end of the previous segment.
  std::vector<CommitRecord> ReadCopiedRecords(Step last_step, const Segment& segment) const;
  // Makes the copy of the segment of `step` hold its records up to `last_step`.
  void RewriteCopy(Step step, Step last_step);
  // Follows an append of `records`, which belong to one segment.
  void ExtendCopy(std::span<const CommitRecord> records);
  // The records after this step stem from an append that failed.
  Step GetLastValidStep() const { return std::max(end_.step, last_intact_step_); }
  void CopyToLostDirectory(const std::filesystem::path& path);
  // Writes the segments of the ascending `records` again, with them and without any damage.
  // Returns the offset after the last of them.
  uint64_t MergeRecords(std::span<const CommitRecord> records);
  // Takes the offset of `end_` from its segment file.
  void LocateEnd();
  void SyncEnd();
  void RemoveLaterSegments();
  // Moves everything after `end_` to lost/ if it has another record for a step of `records`.
  void DiscardSuffixIfContradicted(std::span<const CommitRecord> records);
  // All `records` belong to one segment.
  void AppendToSegment(std::span<const CommitRecord> records);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::filesystem::path state_directory_;
  SegmentCopies copies_;
  CommitLogEnd end_;
  Step last_intact_step_;  // After `end_.step` if the files may have intact records up to it.
  std::set<Step> unreadable_segments_;  // Of Recover, and not rewritten since.
  bool has_pending_file_ = false;
  bool has_damaged_end_ = false;  // The segment of `end_` was cut or removed while in use.
};

}  // namespace farpipe
