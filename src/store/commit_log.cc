#include "store/commit_log.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "base/serialize.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr std::string_view kSegmentExtension = ".log";
constexpr std::string_view kPendingName = "pending";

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

// A worker may remove the file while another process reads the log.
Bytes ReadFileIfPresent(FileSystem& file_system, const std::filesystem::path& path) {
  if (!file_system.Exists(path)) return {};
  try {
    return ReadFilePrefix(file_system, path, CommitLog::kMaxSegmentBytes);
  } catch (const FileError& error) {
    if (error.error_number() != ENOENT) throw;
    return {};
  }
}

Bytes EncodeRecords(std::span<const CommitRecord> records) {
  Bytes bytes;
  for (const CommitRecord& record : records) {
    AppendStoredRecord(StoredRecordKind::kCommit, Serialize(record), bytes);
  }
  return bytes;
}

// Removes the records of the first one's segment from `records`, and returns them.
std::span<const CommitRecord> ConsumeSegmentRecords(std::span<const CommitRecord>& records) {
  const Step end_step =
      CommitLog::GetSegmentStart(records.front().step) + CommitLog::kStepsPerSegment;
  size_t count = 0;
  while (count < records.size() && records[count].step < end_step) ++count;
  return std::exchange(records, records.subspan(count)).first(count);
}

}  // namespace

// The intact records of one segment, on both sides of any damage.
struct CommitLog::Segment {
  struct Entry {
    CommitRecord record;
    uint64_t end_offset = 0;  // 0 for a pending or a copied record.
  };
  std::map<Step, Entry> entries;
  std::string damage_report;
  bool is_torn = false;  // The only damage is an incomplete last record.
  bool is_unreadable = false;
  bool has_copied_records = false;

  bool HasEveryStepUpTo(Step step) const {
    return std::distance(entries.begin(), entries.upper_bound(step)) > step - GetSegmentStart(step);
  }

  // Whether `record` differs from the entry of its step, or is not chained to its neighbours.
  bool IsContradictedBy(const CommitRecord& record) const {
    if (const auto entry = entries.find(record.step); entry != entries.end()) {
      return entry->second.record != record;
    }
    const auto previous = entries.find(record.step - 1);
    const auto next = entries.find(record.step + 1);
    return (previous != entries.end() &&
            ComputeCommitDigest(previous->second.record) != record.parent_digest) ||
           (next != entries.end() &&
            next->second.record.parent_digest != ComputeCommitDigest(record));
  }

  Bytes EncodeUpTo(Step last_step) const {
    Bytes bytes;
    for (auto entry = entries.begin(); entry != entries.upper_bound(last_step); ++entry) {
      AppendStoredRecord(StoredRecordKind::kCommit, Serialize(entry->second.record), bytes);
    }
    return bytes;
  }
};

CommitLog::CommitLog(FileSystem& file_system, std::filesystem::path directory,
                     std::filesystem::path state_directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      state_directory_(std::move(state_directory)),
      copies_(file_system, directory_) {}

bool CommitLog::IsLogFileName(const std::string& name) {
  const size_t digit_count = name.find_first_not_of("0123456789");
  return name == kPendingName ||
         (digit_count == 12 && name.substr(digit_count) == kSegmentExtension);
}

std::filesystem::path CommitLog::GetSegmentPath(Step step) const {
  return directory_ / fmt::format("{:012}{}", GetSegmentStart(step), kSegmentExtension);
}

std::vector<CommitRecord> CommitLog::ReadPendingRecords() const {
  std::vector<CommitRecord> records;
  const std::string path = directory_ / kPendingName;
  try {
    const Bytes bytes = ReadFileIfPresent(file_system_, path);
    for (ByteSpan input = bytes; !input.empty();) {
      CommitRecord record = ConsumeCommitRecord(input, path);
      if (record.step <= (records.empty() ? Step(0) : records.back().step)) return {};
      records.push_back(std::move(record));
    }
  } catch (const DamageError&) {
    return {};
  }
  return records;
}

std::vector<Step> CommitLog::ListSegments() const {
  std::set<Step> first_steps;
  for (const CommitRecord& record : ReadPendingRecords()) {
    first_steps.insert(GetSegmentStart(record.step));
  }
  for (const Step last_step : copies_.ListCopies()) first_steps.insert(GetSegmentStart(last_step));
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    int64_t step = 0;
    std::from_chars(name.data(), name.data() + name.size(), step);
    if (step >= 1 && GetSegmentPath(Step(step)).filename() == name) first_steps.emplace(step);
  }
  return {first_steps.begin(), first_steps.end()};
}

std::vector<CommitRecord> CommitLog::ReadCopiedRecords(Step last_step,
                                                       const Segment& segment) const {
  const Step first_step = GetSegmentStart(last_step);
  const Bytes bytes = copies_.ReadCopy(last_step);
  std::vector<CommitRecord> records;
  for (ByteSpan input = bytes; !input.empty();) {
    const ByteSpan record_input = input;
    try {
      CommitRecord record = ConsumeCommitRecord(input, directory_.native());
      if (record.step < first_step || record.step > last_step) continue;
      if (segment.IsContradictedBy(record)) return {};
      if (!segment.entries.contains(record.step)) records.push_back(std::move(record));
    } catch (const DamageError&) {
      input = FindStoredRecord(StoredRecordKind::kCommit, record_input.subspan(1));
    }
  }
  if (!records.empty() && records.front().step == first_step && first_step > Step(1) &&
      ReadSegmentFile(first_step - 1).IsContradictedBy(records.front())) {
    return {};
  }
  return records;
}

CommitLog::Segment CommitLog::ReadSegmentWithCopies(Step step) const {
  Segment segment = ReadSegmentFile(step);
  if (std::ssize(segment.entries) == kStepsPerSegment) return segment;
  const std::vector<Step> copy_steps = copies_.ListCopies(step);
  for (auto copy_step = copy_steps.rbegin(); copy_step != copy_steps.rend(); ++copy_step) {
    if (segment.HasEveryStepUpTo(*copy_step)) break;
    // A writer may have appended the copy's records since the file was read.
    if (copy_step == copy_steps.rbegin() && !segment.is_unreadable) segment = ReadSegmentFile(step);
    for (const CommitRecord& record : ReadCopiedRecords(*copy_step, segment)) {
      segment.entries.emplace(record.step, Segment::Entry{record});
      segment.has_copied_records = true;
    }
  }
  return segment;
}

CommitLog::Segment CommitLog::ReadSegment(Step step) const {
  // Read first, because the writer removes the file once the segment has its records.
  const std::vector<CommitRecord> pending_records = ReadPendingRecords();
  Segment segment = ReadSegmentWithCopies(step);
  for (const CommitRecord& record : pending_records) {
    if (GetSegmentStart(record.step) != GetSegmentStart(step)) continue;
    segment.entries.emplace(record.step, Segment::Entry{record});
  }
  return segment;
}

CommitLog::Segment CommitLog::ReadSegmentFile(Step step) const {
  Segment segment;
  const std::string path = GetSegmentPath(step);
  Bytes bytes;
  try {
    bytes = ReadFileIfPresent(file_system_, path);
  } catch (const UnreadableError& error) {
    segment.damage_report = error.what();
    segment.is_unreadable = true;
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
    if (std::ranges::any_of(segment.entries,
                            [](const auto& entry) { return entry.second.end_offset > 0; })) {
      scan.is_torn = false;
    }
    if (!segment.damage_report.empty()) {
      report_damage(segment.damage_report, segment.is_torn);
      scan.damaged_paths.push_back(path);
      if (segment.is_unreadable) scan.unreadable_segments.insert(first_step);
    }
    if (segment.has_copied_records) {
      scan.incomplete_segments.insert(first_step);
      // An older backup only shortens a file.
      const auto& [step, first_entry] = *segment.entries.begin();
      if (first_entry.end_offset == 0) {
        report_damage(fmt::format("{} lacks step {}", path.string(), step), false);
      }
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
    if (step == first_step || step == GetSegmentStart(step)) segment = ReadSegmentFile(step);
    if (!segment.entries.contains(step)) segment = ReadSegment(step);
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

void CommitLog::CheckReadable() const {
  ReadFileIfPresent(file_system_, directory_ / kPendingName);
  for (const Step step : ListSegments()) ReadFileIfPresent(file_system_, GetSegmentPath(step));
}

bool CommitLog::IsInSegmentFile(Step step) const {
  return ReadSegmentFile(step).entries.contains(step);
}

std::vector<CommitRecord> CommitLog::ReadIntact(Step first_step, Step last_step) const {
  std::vector<CommitRecord> records;
  for (const Step segment_step : ListSegments()) {
    if (segment_step > last_step || segment_step < GetSegmentStart(first_step)) continue;
    for (auto& [step, entry] : ReadSegment(segment_step).entries) {
      if (step >= first_step && step <= last_step) records.push_back(std::move(entry.record));
    }
  }
  return records;
}

void CommitLog::Insert(std::span<const CommitRecord> records) {
  while (!records.empty()) {
    const std::span<const CommitRecord> part = ConsumeSegmentRecords(records);
    const std::filesystem::path path = GetSegmentPath(part.front().step);
    Segment segment = ReadSegmentWithCopies(part.front().step);
    const size_t stored_count = segment.entries.size();
    for (const CommitRecord& record : part) segment.entries.insert({record.step, {record}});
    if (segment.is_unreadable || segment.entries.size() == stored_count) continue;
    if (!segment.damage_report.empty() && !segment.is_torn) CopyToLostDirectory(path);
    ReplaceFile(file_system_, path,
                [&](File& file) { file.Write(0, segment.EncodeUpTo(Step(INT64_MAX))); });
  }
}

void CommitLog::RepairCopies() {
  std::map<Step, Step> copy_steps;  // The end of each segment's longest copy, by its first step.
  for (const Step step : copies_.ListCopies()) copy_steps[GetSegmentStart(step)] = step;
  for (const Step first_step : ListSegments()) {
    try {
      if (copy_steps.contains(first_step) &&
          copies_.ReadCopy(copy_steps.at(first_step)) ==
              ReadFileIfPresent(file_system_, GetSegmentPath(first_step))) {
        continue;
      }
    } catch (const Error&) {
      continue;  // The copy may be all that remains of the segment.
    }
    RewriteCopy(first_step, Step(INT64_MAX));
  }
}

void CommitLog::RewriteCopy(Step step, Step last_step) try {
  Segment segment = ReadSegmentWithCopies(step);
  segment.entries.erase(segment.entries.upper_bound(last_step), segment.entries.end());
  if (segment.is_unreadable || segment.entries.empty()) return;
  const Step end_step = segment.entries.rbegin()->first;
  const Bytes bytes = segment.EncodeUpTo(end_step);
  if (copies_.ReadCopy(end_step) == bytes) return;
  copies_.ReplaceCopies(copies_.ListCopies(step), end_step, bytes);
} catch (const Error&) {
  // No commit depends on the copy, and the next append or start tries again.
}

void CommitLog::ExtendCopy(std::span<const CommitRecord> records) {
  const std::vector<Step> copy_steps = copies_.ListCopies(end_.step);
  const Step previous_step = records.front().step - 1;
  // The previous copy comes first, so that damage to the segment does not spread.
  Bytes bytes;
  if (!copy_steps.empty() && copy_steps.back() == previous_step) {
    bytes = copies_.ReadCopy(previous_step);
  }
  std::ranges::copy(EncodeRecords(records), std::back_inserter(bytes));
  if (bytes.size() != end_.segment_size_bytes || last_intact_step_ > end_.step) {
    return RewriteCopy(end_.step, GetLastValidStep());
  }
  copies_.ReplaceCopies(copy_steps, end_.step, bytes);
}

void CommitLog::CopyToLostDirectory(const std::filesystem::path& path) {
  const std::string lost_path =
      CreateLostDirectory(file_system_, state_directory_) / path.filename();
  try {
    const Bytes bytes = ReadFilePrefix(file_system_, path, kMaxSegmentBytes);
    ReplaceFile(file_system_, fmt::format("{}.{}", lost_path, ComputeDigest(bytes).ToHex()),
                [&](File& file) { file.Write(0, bytes); });
  } catch (const UnreadableError&) {
    const std::filesystem::path link_path = lost_path + ".unreadable";
    if (!file_system_.Exists(link_path)) file_system_.LinkFile(path, link_path);
    file_system_.SyncDirectory(link_path.parent_path());
  }
}

void CommitLog::Recover(const CommitLogScan& scan) {
  end_ = scan.end;
  last_intact_step_ = scan.last_intact_step;
  unreadable_segments_ = scan.unreadable_segments;
  for (const Step first_step : unreadable_segments_) {
    last_intact_step_ = std::max(last_intact_step_, first_step + (kStepsPerSegment - 1));
  }
  for (const std::filesystem::path& path : scan.damaged_paths) {
    if (!scan.is_torn && file_system_.Exists(path)) CopyToLostDirectory(path);
  }
  const bool has_pending_file = file_system_.Exists(directory_ / kPendingName);
  if (has_pending_file) {
    file_system_.SyncDirectory(directory_);
    MergeRecords(ReadPendingRecords());
  }
  for (const Step first_step : scan.incomplete_segments) {
    MergeRecords(ReadIntact(first_step, first_step + (kStepsPerSegment - 1)));
  }
  LocateEnd();
  if (has_pending_file) file_system_.RemoveFile(directory_ / kPendingName);
  SyncEnd();
  RepairCopies();
}

void CommitLog::LocateEnd() {
  if (end_.step == Step(0)) return;
  const Segment segment = ReadSegmentFile(end_.step);
  if (segment.is_unreadable) throw UnreadableError("{}", segment.damage_report);
  const auto entry = segment.entries.find(end_.step);
  if (entry == segment.entries.end()) {
    throw DamageError("{} lacks step {}", GetSegmentPath(end_.step).string(), end_.step);
  }
  end_.segment_size_bytes = entry->second.end_offset;
}

uint64_t CommitLog::MergeRecords(std::span<const CommitRecord> records) {
  uint64_t end_offset = 0;
  while (!records.empty()) {
    const std::span<const CommitRecord> part = ConsumeSegmentRecords(records);
    const Step step = part.back().step;
    Segment segment = ReadSegment(step);
    const std::filesystem::path path = GetSegmentPath(step);
    // A new error may be transient, and the file has records that `part` does not replace.
    if (segment.is_unreadable && std::ssize(part) < kStepsPerSegment &&
        !unreadable_segments_.contains(GetSegmentStart(step))) {
      throw UnreadableError("{}", segment.damage_report);
    }
    for (const CommitRecord& record : part) segment.entries[record.step] = {record};
    const Bytes bytes = segment.EncodeUpTo(std::max(step, GetLastValidStep()));
    const bool is_end = end_.step > Step(0) && GetSegmentStart(step) == GetSegmentStart(end_.step);
    // After a failure, the size of the file is unknown.
    const bool had_damaged_end = std::exchange(has_damaged_end_, has_damaged_end_ || is_end);
    ReplaceFile(file_system_, path, [&](File& file) { file.Write(0, bytes); });
    unreadable_segments_.erase(GetSegmentStart(step));
    has_damaged_end_ = had_damaged_end && !is_end;
    if (is_end) end_.segment_size_bytes = segment.EncodeUpTo(end_.step).size();
    end_offset = segment.EncodeUpTo(step).size();
  }
  return end_offset;
}

void CommitLog::Restore(std::span<const CommitRecord> records) {
  if (Read(end_.step, 1).empty()) {
    throw Error("{} lacks step {}", GetSegmentPath(end_.step).string(), end_.step);
  }
  std::map<Step, CommitRecord> chain;
  for (const CommitRecord& record : records) chain[record.step] = record;
  for (const CommitRecord& record : records) {
    FARPIPE_CHECK(record.step < end_.step);
    for (const Step step : {record.step - 1, record.step + 1}) {
      if (step < Step(1) || chain.contains(step)) continue;
      for (const CommitRecord& neighbour : Read(step, 1)) chain[step] = neighbour;
    }
  }
  for (const auto& [step, record] : chain) {
    const auto parent = chain.find(step - 1);
    if (parent != chain.end() && record.parent_digest != ComputeCommitDigest(parent->second)) {
      throw Error("a peer's records break the hash chain of {} at step {}", directory_.string(),
                  step);
    }
  }
  MergeRecords(records);
  while (!records.empty()) RewriteCopy(ConsumeSegmentRecords(records)[0].step, GetLastValidStep());
}

void CommitLog::SyncEnd() {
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
    if (first_step >= GetSegmentStart(records.front().step) &&
        file_system_.Exists(GetSegmentPath(first_step))) {
      CopyToLostDirectory(GetSegmentPath(first_step));
    }
  }
  copies_.RemoveCopiesAfter(end_.step);
  last_intact_step_ = Step(0);
  SyncEnd();
}

void CommitLog::Append(std::span<const CommitRecord> records, bool is_atomic) {
  while (!records.empty() && records.front().step <= end_.step) records = records.subspan(1);
  const std::filesystem::path pending_path = directory_ / kPendingName;
  // The file of a failed append may have other records.
  if ((is_atomic && records.size() > 1) || has_pending_file_) {
    has_pending_file_ = true;
    ReplaceFile(file_system_, pending_path,
                [&](File& file) { file.Write(0, EncodeRecords(records)); });
  }
  while (!records.empty()) {
    const std::span<const CommitRecord> part = ConsumeSegmentRecords(records);
    AppendToSegment(part);
    ExtendCopy(part);
  }
  // If it returns after a power loss, it only repeats records of the log.
  if (has_pending_file_) file_system_.RemoveFile(pending_path);
  has_pending_file_ = false;
}

void CommitLog::AppendToSegment(std::span<const CommitRecord> records) {
  const bool is_new_segment = GetSegmentStart(records.front().step) > end_.step;
  const uint64_t offset = is_new_segment ? 0 : end_.segment_size_bytes;
  const Bytes bytes = EncodeRecords(records);
  CommitLogEnd end = end_;
  for (const CommitRecord& record : records) {
    if (record.step > end.step + 1) end = {record.step - 1, record.parent_digest};
    FARPIPE_CHECK(record.step == end.step + 1 && record.parent_digest == end.digest);
    end = {record.step, ComputeCommitDigest(record), offset + bytes.size()};
  }
  if (last_intact_step_ > end_.step) DiscardSuffixIfContradicted(records);
  if (last_intact_step_ > end_.step || has_damaged_end_) {
    end.segment_size_bytes = MergeRecords(records);
    end_ = end;
    return;
  }
  const std::filesystem::path path = GetSegmentPath(end.step);
  const auto file = file_system_.OpenFile(path, OpenMode::kWrite);
  if (const uint64_t size_bytes = file->GetSize(); size_bytes < offset) {
    has_damaged_end_ = true;
    throw DamageError("{} shrank from {} to {} bytes while in use", path.string(), offset,
                      size_bytes);
  }
  file->Write(offset, bytes);
  file->Sync();
  if (is_new_segment) file_system_.SyncDirectory(directory_);
  end_ = end;
}

}  // namespace farpipe
