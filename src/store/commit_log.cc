#include "store/commit_log.h"

#include <algorithm>

#include "base/serialize.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// Far above a segment of a 1,000-stage run (5 MB); bounds the memory that a damaged file can claim.
constexpr size_t kMaxSegmentBytes = size_t{64} << 20;
constexpr std::string_view kSegmentExtension = ".log";

Step GetSegmentStart(Step step) { return step - (step.value() - 1) % CommitLog::kStepsPerSegment; }

}  // namespace

// The intact prefix of one segment file.
struct CommitLog::Segment {
  std::vector<CommitRecord> records;
  std::vector<uint64_t> end_offsets;
  std::string damage_report;
  bool is_torn = false;
};

CommitLog::CommitLog(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)) {}

std::filesystem::path CommitLog::GetSegmentPath(Step step) const {
  return directory_ / fmt::format("{:012}{}", GetSegmentStart(step), kSegmentExtension);
}

CommitLog::Segment CommitLog::ReadSegment(Step step) const {
  Segment segment;
  const std::string path = GetSegmentPath(step);
  if (!file_system_.Exists(path)) return segment;
  const Bytes bytes =
      ReadFilePrefix(*file_system_.OpenFile(path, OpenMode::kRead), kMaxSegmentBytes);
  ByteSpan input = bytes;
  try {
    for (Step expected = GetSegmentStart(step); !input.empty(); ++expected) {
      auto record = ConsumeStoredValue<CommitRecord>(StoredRecordKind::kCommit, input, path);
      if (record.step != expected || GetSegmentStart(expected) != GetSegmentStart(step)) {
        throw DamageError("{} has a misplaced record of step {}", path, record.step);
      }
      segment.records.push_back(std::move(record));
      segment.end_offsets.push_back(bytes.size() - input.size());
    }
  } catch (const DamageError& error) {
    segment.damage_report = error.what();
    segment.is_torn = dynamic_cast<const TruncationError*>(&error) != nullptr ||
                      std::count(input.begin(), input.end(), 0) == std::ssize(input);
  }
  return segment;
}

CommitLogScan CommitLog::Scan(Digest run_id,
                              const std::function<void(CommitRecord)>& visit_record) const {
  // Listed first: a segment that a running worker creates during the scan is not a gap.
  const std::vector<std::string> names = file_system_.ListDirectory(directory_);
  CommitLogEnd end{.digest = run_id};
  while (true) {
    const std::filesystem::path path = GetSegmentPath(end.step + 1);
    Segment segment = ReadSegment(end.step + 1);
    for (size_t index = 0; index < segment.records.size(); ++index) {
      CommitRecord& record = segment.records[index];
      if (record.step == Step(1)) CheckRunId(record.parent_digest, run_id, path.native());
      if (record.parent_digest != end.digest) {
        return {end,
                fmt::format("{} breaks the hash chain at step {}", path.string(), record.step)};
      }
      end = {record.step, ComputeCommitDigest(record), segment.end_offsets[index]};
      visit_record(std::move(record));
    }
    if (!segment.damage_report.empty()) return {end, segment.damage_report, segment.is_torn};
    if (std::ssize(segment.records) == kStepsPerSegment) continue;
    const bool has_gap = std::any_of(names.begin(), names.end(), [&](const std::string& name) {
      return name.ends_with(kSegmentExtension) && name > path.filename().native();
    });
    return {end, has_gap ? fmt::format("{} lacks step {}", path.string(), end.step + 1) : ""};
  }
}

std::vector<CommitRecord> CommitLog::Read(Step first_step, size_t count) const {
  FARPIPE_CHECK(first_step >= Step(1));
  std::vector<CommitRecord> records;
  while (records.size() < count) {
    Segment segment = ReadSegment(first_step + std::ssize(records));
    for (CommitRecord& record : segment.records) {
      if (record.step >= first_step && records.size() < count) records.push_back(std::move(record));
    }
    if (std::ssize(segment.records) < kStepsPerSegment) break;
  }
  return records;
}

void CommitLog::Recover(const CommitLogEnd& end) {
  const bool is_empty = end.step == Step(0);
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    if (name.ends_with(kSegmentExtension) &&
        (is_empty || name > GetSegmentPath(end.step).filename().native())) {
      file_system_.RemoveFile(directory_ / name);
    }
  }
  if (!is_empty) {
    // The previous process may have seen fsync fail, after which Linux keeps the pages readable but
    // no longer dirty. Only writing them again makes them durable.
    const auto file = file_system_.OpenFile(GetSegmentPath(end.step), OpenMode::kWrite);
    file->Write(0, ReadFilePrefix(*file, end.segment_size_bytes));
    file->Truncate(end.segment_size_bytes);
    file->Sync();
  }
  file_system_.SyncDirectory(directory_);
  end_ = end;
}

void CommitLog::Append(std::span<const CommitRecord> records) {
  while (!records.empty() && records.front().step <= end_.step) records = records.subspan(1);
  while (!records.empty()) {
    const auto capacity =
        static_cast<size_t>(kStepsPerSegment - end_.step.value() % kStepsPerSegment);
    const size_t count = std::min(records.size(), capacity);
    AppendToSegment(records.first(count));
    records = records.subspan(count);
  }
}

void CommitLog::AppendToSegment(std::span<const CommitRecord> records) {
  const bool is_new_segment = end_.step.value() % kStepsPerSegment == 0;
  const uint64_t offset = is_new_segment ? 0 : end_.segment_size_bytes;
  CommitLogEnd end = end_;
  Bytes bytes;
  for (const CommitRecord& record : records) {
    FARPIPE_CHECK(record.step == end.step + 1 && record.parent_digest == end.digest);
    AppendStoredRecord(StoredRecordKind::kCommit, Serialize(record), bytes);
    end = {record.step, ComputeCommitDigest(record), offset + bytes.size()};
  }
  const std::filesystem::path path = GetSegmentPath(end.step);
  const auto file = file_system_.OpenFile(path, OpenMode::kWrite);
  if (const uint64_t size_bytes = file->GetSize(); size_bytes < offset) {
    throw DamageError("{} shrank from {} to {} bytes while in use", path.string(), offset,
                      size_bytes);
  }
  file->Write(offset, bytes);
  file->Sync();
  if (is_new_segment) file_system_.SyncDirectory(directory_);
  end_ = end;
}

}  // namespace farpipe
