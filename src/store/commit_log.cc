#include "store/commit_log.h"

#include <algorithm>
#include <charconv>
#include <map>

#include "base/serialize.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// Far above a segment of a 1,000-stage run (5 MB); bounds the memory that a damaged file can claim.
constexpr size_t kMaxSegmentBytes = size_t{64} << 20;
constexpr std::string_view kSegmentExtension = ".log";

Step GetSegmentStart(Step step) { return step - (step.value() - 1) % CommitLog::kStepsPerSegment; }

// Accepts only the canonical encoding, because Append relies on each record's size.
CommitRecord ConsumeCommitRecord(ByteSpan& input, std::string_view path) {
  ByteSpan framed_record = input;
  auto record = ConsumeStoredValue<CommitRecord>(StoredRecordKind::kCommit, input, path);
  if (!std::ranges::equal(ConsumeStoredRecord(StoredRecordKind::kCommit, framed_record, path),
                          Serialize(record))) {
    throw DamageError("{} has a non-canonical record of step {}", path, record.step);
  }
  return record;
}

}  // namespace

// The intact records of one segment file, on both sides of any damage.
struct CommitLog::Segment {
  struct Entry {
    CommitRecord record;
    uint64_t end_offset = 0;
  };
  std::map<Step, Entry> entries;
  std::string damage_report;
  bool is_torn = false;  // The only damage is an incomplete last record.
};

CommitLog::CommitLog(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)) {}

std::filesystem::path CommitLog::GetSegmentPath(Step step) const {
  return directory_ / fmt::format("{:012}{}", GetSegmentStart(step), kSegmentExtension);
}

std::vector<Step> CommitLog::ListSegments() const {
  std::vector<Step> first_steps;
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    int64_t step = 0;
    std::from_chars(name.data(), name.data() + name.size(), step);
    if (step >= 1 && GetSegmentPath(Step(step)).filename() == name) first_steps.emplace_back(step);
  }
  return first_steps;
}

CommitLog::Segment CommitLog::ReadSegment(Step step) const {
  Segment segment;
  const std::string path = GetSegmentPath(step);
  if (!file_system_.Exists(path)) return segment;
  Bytes bytes;
  try {
    bytes = ReadFilePrefix(file_system_, path, kMaxSegmentBytes);
  } catch (const Error&) {
    // A worker that switches to a fork removes the segment, and may create it again.
    if (!file_system_.Exists(path)) return segment;
    throw;
  }
  Step next_step = GetSegmentStart(step);
  for (ByteSpan input = bytes; !input.empty();) {
    const ByteSpan record_input = input;
    try {
      CommitRecord record = ConsumeCommitRecord(input, path);
      if (record.step < next_step || GetSegmentStart(record.step) != GetSegmentStart(step)) {
        throw DamageError("{} has a misplaced record of step {}", path, record.step);
      }
      next_step = record.step + 1;
      segment.entries[next_step - 1] = {std::move(record), bytes.size() - input.size()};
      segment.is_torn = false;
    } catch (const DamageError& error) {
      if (segment.damage_report.empty()) {
        segment.damage_report = fmt::format("{}, at step {}", error.what(), next_step);
        segment.is_torn = dynamic_cast<const TruncationError*>(&error) != nullptr ||
                          std::count(input.begin(), input.end(), 0) == std::ssize(record_input);
      }
      input = FindStoredRecord(StoredRecordKind::kCommit, record_input.subspan(1));
    }
  }
  return segment;
}

CommitLogScan CommitLog::Scan(Digest run_id, const std::function<void(CommitRecord)>& visit_record,
                              Step first_required_step) const {
  CommitLogScan scan{.end = {.digest = run_id}};
  const auto report_damage = [&](const std::string& report, bool is_torn) {
    scan.is_torn = is_torn && scan.damage_report.empty();
    if (scan.damage_report.empty()) scan.damage_report = report;
  };
  bool is_chained = true;
  // Listed first: each segment but the last is then complete, even while a worker appends.
  for (const Step first_step : ListSegments()) {
    const std::filesystem::path path = GetSegmentPath(first_step);
    Segment segment = ReadSegment(first_step);
    if (!segment.entries.empty()) scan.is_torn = false;
    if (!segment.damage_report.empty()) {
      report_damage(segment.damage_report, segment.is_torn);
      scan.damaged_paths.push_back(path);
    }
    for (auto& [step, entry] : segment.entries) {
      scan.last_intact_step = step;
      if (!is_chained) continue;
      if (step == Step(1)) CheckRunId(entry.record.parent_digest, run_id, path.native());
      if (const Step next_step = scan.end.step + 1; step != next_step) {
        report_damage(
            fmt::format("{} lacks step {}", GetSegmentPath(next_step).string(), next_step), false);
        is_chained = step <= first_required_step;
      } else if (entry.record.parent_digest != scan.end.digest) {
        report_damage(fmt::format("{} breaks the hash chain at step {}", path.string(), step),
                      false);
        is_chained = false;
      }
      if (!is_chained) continue;
      scan.end = {step, ComputeCommitDigest(entry.record), entry.end_offset};
      visit_record(std::move(entry.record));
    }
  }
  return scan;
}

std::vector<CommitRecord> CommitLog::Read(Step first_step, size_t count) const {
  FARPIPE_CHECK(first_step >= Step(1));
  std::vector<CommitRecord> records;
  Segment segment;
  for (Step step = first_step; records.size() < count; ++step) {
    if (step == first_step || step == GetSegmentStart(step)) segment = ReadSegment(step);
    const auto entry = segment.entries.find(step);
    if (entry == segment.entries.end()) break;
    records.push_back(std::move(entry->second.record));
  }
  return records;
}

std::optional<CommitRecord> CommitLog::ReadLast() const {
  for (std::vector<Step> steps = ListSegments(); !steps.empty(); steps.pop_back()) {
    const Segment segment = ReadSegment(steps.back());
    if (!segment.entries.empty()) return segment.entries.rbegin()->second.record;
  }
  return std::nullopt;
}

void CommitLog::CopyPrefix(Step last_step, const std::filesystem::path& directory) const {
  file_system_.CreateDirectory(directory);
  for (const Step first_step : ListSegments()) {
    if (first_step > last_step) break;
    // Damage is copied too, because Append relies on the offsets of the records after it.
    const Segment segment = ReadSegment(first_step);
    const auto end = segment.entries.upper_bound(last_step);
    const Bytes bytes =
        ReadFilePrefix(file_system_, GetSegmentPath(first_step),
                       end == segment.entries.begin() ? 0 : std::prev(end)->second.end_offset);
    ReplaceFile(file_system_, directory / GetSegmentPath(first_step).filename(),
                [&](File& file) { file.Write(0, bytes); });
  }
}

void CommitLog::CopyToLostDirectory(const std::filesystem::path& path) {
  const Bytes bytes = ReadFilePrefix(file_system_, path, kMaxSegmentBytes);
  const std::string name =
      fmt::format("{}.{}", path.filename().string(), ComputeDigest(bytes).ToHex());
  ReplaceFile(file_system_, CreateLostDirectory(file_system_, directory_.parent_path()) / name,
              [&](File& file) { file.Write(0, bytes); });
}

void CommitLog::Recover(const CommitLogScan& scan) {
  end_ = scan.end;
  last_intact_step_ = scan.last_intact_step;
  if (!scan.is_torn) {
    for (const std::filesystem::path& path : scan.damaged_paths) CopyToLostDirectory(path);
  }
  if (end_.step > Step(0)) {
    // The previous process may have seen fsync fail, after which Linux keeps the pages readable but
    // no longer dirty. Only writing them again makes them durable.
    const auto file = file_system_.OpenFile(GetSegmentPath(end_.step), OpenMode::kWrite);
    file->Write(0, ReadFilePrefix(*file, end_.segment_size_bytes));
    if (last_intact_step_ <= end_.step) file->Truncate(end_.segment_size_bytes);
    file->Sync();
  }
  if (last_intact_step_ <= end_.step) RemoveLaterSegments();
  file_system_.SyncDirectory(directory_);
}

void CommitLog::RemoveLaterSegments() {
  for (const Step first_step : ListSegments()) {
    if (first_step > end_.step) file_system_.RemoveFile(GetSegmentPath(first_step));
  }
}

void CommitLog::DiscardSuffixIfContradicted(std::span<const CommitRecord> records) {
  const Segment segment = ReadSegment(records.front().step);
  if (std::all_of(records.begin(), records.end(), [&](const CommitRecord& record) {
        const auto entry = segment.entries.find(record.step);
        return entry == segment.entries.end() || entry->second.record == record;
      })) {
    return;
  }
  for (const Step first_step : ListSegments()) {
    if (first_step >= GetSegmentStart(records.front().step)) {
      CopyToLostDirectory(GetSegmentPath(first_step));
    }
  }
  Recover({.end = end_});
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
  const bool has_suffix = last_intact_step_ > end_.step;
  if (has_suffix) DiscardSuffixIfContradicted(records);
  const std::filesystem::path path = GetSegmentPath(end.step);
  const auto file = file_system_.OpenFile(path, OpenMode::kWrite);
  if (const uint64_t size_bytes = file->GetSize(); size_bytes < offset) {
    throw DamageError("{} shrank from {} to {} bytes while in use", path.string(), offset,
                      size_bytes);
  }
  // A record has the same bytes and offset in every log, so this overwrites only damage.
  file->Write(offset, bytes);
  if (has_suffix && (end.step >= last_intact_step_ || end.step.value() % kStepsPerSegment == 0)) {
    file->Truncate(end.segment_size_bytes);
  }
  file->Sync();
  if (is_new_segment) file_system_.SyncDirectory(directory_);
  end_ = end;
}

}  // namespace farpipe
