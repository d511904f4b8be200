#include "store/store.h"

#include <algorithm>
#include <deque>

#include "base/serialize.h"
#include "store/commit_backup.h"
#include "store/files.h"
#include "store/run_directory.h"

namespace farpipe {
namespace {

enum class ReadResult : uint8_t {
  kIntact,
  kDamaged,
  kUnreadable,  // An I/O error may be transient, so the file is kept.
};

// Adds the error of `read_file`, if there is one, to `reports`.
ReadResult ClassifyRead(const std::function<void()>& read_file, std::vector<std::string>& reports) {
  try {
    read_file();
    return ReadResult::kIntact;
  } catch (const IncompatibilityError&) {
    throw;
  } catch (const DamageError& error) {
    reports.emplace_back(error.what());
    return ReadResult::kDamaged;
  } catch (const Error& error) {
    reports.emplace_back(error.what());
    return ReadResult::kUnreadable;
  }
}

// Sets `contents.metadata`, unless the copy is missing or damaged. An empty copy records a loss.
void ReadFindings(const StoreReader& reader, Digest run_id, StoreContents& contents) try {
  std::optional<StoreMetadata> copy = reader.ReadMetadata(reader.GetDirectory() / kFindingsName);
  if (!copy || copy->run_id != run_id) return;
  contents.metadata = std::move(copy->content);
  contents.is_metadata_lost = contents.metadata.empty();
} catch (const DamageError& error) {
  contents.damage_reports.emplace_back(error.what());
}

}  // namespace

Store::Store(FileSystem& file_system, const std::filesystem::path& directory, Digest run_id,
             RunHistory history)
    : file_system_(file_system),
      run_id_(run_id),
      history_(history.empty() ? RunHistory{{.run_id = run_id}} : std::move(history)),
      reader_(file_system, directory, history_),
      commit_log_(file_system, reader_.GetCommitDirectory(), reader_.GetDirectory()) {}

StoreContents Store::Open(size_t max_recent_commits, Step first_required_step) {
  is_open_ = false;
  pending_repair_ = nullptr;
  unprepared_reader_.reset();
  lock_.reset();
  if (!file_system_.Exists(reader_.GetDirectory())) {
    CreateDurableDirectory(file_system_, reader_.GetDirectory());
  }
  lock_ = file_system_.LockDirectory(reader_.GetDirectory());

  // These checks precede every change, so that a refused directory stays as it was.
  StoreContents contents;
  const bool has_metadata = VerifyMetadata(contents);
  if (contents.metadata.empty()) ReadFindings(reader_, run_id_, contents);
  try {
    PrepareRunDirectory();
  } catch (const FileError& error) {
    CheckRunIsLast();
    contents.write_error = error.what();
    unprepared_reader_.emplace(reader_.IncludeLegacyStores());
  }
  std::deque<CommitRecord> recent_commits;
  std::vector<Digest>& digests = contents.earlier_state_digests;
  const auto evict_commits = [&](size_t max_count) {
    for (; recent_commits.size() > max_count; recent_commits.pop_front()) {
      digests.insert(digests.end(), recent_commits.front().state_digests.begin(),
                     recent_commits.front().state_digests.end());
      contents.earlier_commits.AddRecord(recent_commits.front());
    }
  };
  Step last_step;
  const auto visit_record = [&](CommitRecord record) {
    while (++last_step < record.step) {
      evict_commits(0);
      digests.resize(digests.size() + record.state_digests.size());
      contents.missing_steps.push_back(last_step);
    }
    recent_commits.push_back(std::move(record));
    evict_commits(max_recent_commits);
  };
  CommitLogScan scan = unprepared_reader_
                           ? reader().ScanCommits(run_id_, visit_record, first_required_step)
                           : commit_log_.Scan(run_id_, visit_record, first_required_step);
  contents.is_metadata_lost |= !has_metadata && contents.metadata.empty() && last_step > Step(0);
  contents.recent_commits.assign(recent_commits.begin(), recent_commits.end());
  if (!scan.damage_report.empty()) contents.damage_reports.push_back(scan.damage_report);
  std::vector<std::filesystem::path> damaged_paths =
      ReadCheckpointHeaders(reader().ListCheckpointPaths(), contents);
  // If nothing is readable, the disk has failed, perhaps only for a while.
  if (!scan.unreadable_segments.empty() && scan.last_intact_step == Step(0) && !has_metadata &&
      contents.checkpoints.empty()) {
    throw Error("{}", scan.damage_report);
  }

  pending_repair_ = [this, damaged_paths, scan, has_metadata, first_required_step,
                     metadata = contents.metadata, is_lost = contents.is_metadata_lost]() mutable {
    RemoveTemporaryFiles();  // First, because it frees space.
    if (unprepared_reader_) {
      PrepareRunDirectory();
      scan = commit_log_.Scan(
          run_id_, [](const CommitRecord&) {}, first_required_step);
      StoreContents ignored;
      damaged_paths = ReadCheckpointHeaders(reader_.ListCheckpointPaths(), ignored);
      unprepared_reader_.reset();
    }
    CreateDurableDirectory(file_system_, reader_.GetDirectory());
    for (const std::filesystem::path& path : damaged_paths) {
      if (file_system_.Exists(path)) MoveToLostDirectory(path);
    }
    // Earlier releases read the metadata of a directory that has this entry, and then refuse it.
    file_system_.CreateDirectory(reader_.GetDirectory() / kCheckpointDirectoryName);
    for (int index = 0; index < std::ssize(history_); ++index) CreateRunDirectories(index);
    file_system_.SyncDirectory(reader_.GetDirectory() / kRunsDirectoryName);
    file_system_.SyncDirectory(reader_.GetDirectory());
    commit_log_.Recover(scan);
    if (has_metadata) return;
    if (is_lost) WriteMetadata(reader_.GetDirectory() / kFindingsName, {});
    WriteMetadata(reader_.GetMetadataPath(), metadata);
  };
  try {
    if (!unprepared_reader_) RunPendingRepair();
  } catch (const FileError& error) {
    contents.write_error = error.what();
  }
  is_open_ = true;
  return contents;
}

void Store::PrepareRunDirectory() {
  RecordRunHistory(file_system_, reader_.GetDirectory(), history_);
  CheckRunIsLast();
  InheritCommits();
  ImportCommitBackup();
  LinkRepeatedOrigins();
}

// The retention of an earlier run would delete the fork's origin.
void Store::CheckRunIsLast() const {
  for (const RunDirectory& run : ListRunDirectories(file_system_, reader_.GetDirectory())) {
    if (run.run_index < std::ssize(history_)) continue;
    throw Error("cannot continue run {}, because {} is a later fork",
                history_.back().run_id.ToHex(), run.path.string());
  }
}

// A file's content is synced before it gets its final name, so only the names can be volatile.
void Store::CreateRunDirectories(int run_index) {
  const std::filesystem::path path =
      GetRunDirectory(reader_.GetDirectory(), run_index, history_[run_index].run_id);
  const bool is_new = !file_system_.Exists(path / kCheckpointDirectoryName);
  for (const std::filesystem::path& directory :
       {path.parent_path(), path, path / kCommitDirectoryName, path / kCheckpointDirectoryName}) {
    file_system_.CreateDirectory(directory);
  }
  if (is_new) file_system_.RestrictDirectory(path / kCheckpointDirectoryName);
  file_system_.SyncDirectory(path / kCheckpointDirectoryName);
  file_system_.SyncDirectory(path);
}

// Each start also repairs the inherited part of the log from the earlier runs' logs.
void Store::InheritCommits() {
  const Step fork_step = history_.back().fork_step;
  try {
    for (Step step(1); step <= fork_step; step = step + CommitLog::kStepsPerSegment) {
      const Step last_step = std::min(step + (CommitLog::kStepsPerSegment - 1), fork_step);
      const size_t count = last_step - step + 1;
      if (commit_log_.Read(step, count).size() == count) continue;
      CreateRunDirectories(GetCurrentRunIndex(history_));
      commit_log_.Insert(reader_.ReadIntactCommits(step, last_step));
    }
  } catch (const FileError&) {
    if (commit_log_.ReadLast().value_or(CommitRecord()).step < fork_step) throw;
  }
}

void Store::ImportCommitBackup() try {
  commit_log_.Insert(ReadMissingCommitsFromBackup(reader_));
} catch (const FileError&) {
  // The run does not depend on records before the end of its log, and the next start tries again.
}

// A repeated rollback computes the states of the abandoned one again, so a fork's origin may have
// been chosen for a file of that other run.
void Store::LinkRepeatedOrigins() {
  const std::set<Step> origin_steps = ListOriginSteps(history_);
  if (origin_steps.empty()) return;
  for (const CheckpointFile& file : reader_.ListAllCheckpointFiles()) {
    const int run_index = FindComputingRun(history_, GetCurrentRunIndex(history_), file.step);
    if (!origin_steps.contains(file.step) || file.run_index == run_index ||
        history_[file.run_index].run_id != history_[run_index].run_id) {
      continue;
    }
    const std::filesystem::path path =
        reader_.SelectRun(run_index).FindRunFile(kCheckpointDirectoryName) / file.path.filename();
    if (file_system_.Exists(path)) continue;
    CreateRunDirectories(run_index);
    file_system_.LinkFile(file.path, path);
  }
}

StoreContents Store::RereadCheckpoints(const std::vector<std::filesystem::path>& paths) const {
  StoreContents contents;
  ReadCheckpointHeaders(paths, contents);
  std::erase_if(contents.unreadable_paths,
                [&](const std::filesystem::path& path) { return !file_system_.Exists(path); });
  return contents;
}

bool Store::VerifyMetadata(StoreContents& contents) const {
  try {
    std::optional<StoreMetadata> metadata = reader_.ReadMetadata();
    if (!metadata) return false;
    CheckRunId(metadata->run_id, run_id_, reader_.GetDirectory().native());
    contents.metadata = std::move(metadata->content);
    return true;
  } catch (const DamageError& error) {
    contents.damage_reports.emplace_back(error.what());
    return false;
  }
}

std::vector<std::filesystem::path> Store::ReadCheckpointHeaders(
    const std::vector<std::filesystem::path>& paths, StoreContents& contents) const {
  std::vector<std::filesystem::path> damaged_paths;
  for (const std::filesystem::path& path : paths) {
    const auto read_header = [&] {
      CheckpointHeader header = ReadCheckpointHeader(file_system_, path);
      CheckRunId(header.entry.info.run_id, run_id_, path.native());
      contents.checkpoints.push_back(std::move(header));
    };
    const ReadResult result = ClassifyRead(read_header, contents.damage_reports);
    if (on_progress_) on_progress_();
    if (result == ReadResult::kDamaged) damaged_paths.push_back(path);
    if (result == ReadResult::kUnreadable) contents.unreadable_paths.push_back(path);
  }
  return damaged_paths;
}

void Store::VerifyCheckpoints(StoreContents& contents) {
  std::erase_if(contents.checkpoints, [&](const CheckpointHeader& header) {
    const auto read_state = [&] {
      VerifyCheckpointFile(file_system_, reader().GetCheckpointPath(header.entry.info), header);
    };
    const ReadResult result = ClassifyRead(read_state, contents.damage_reports);
    if (result == ReadResult::kDamaged) QuarantineCheckpoint(header.entry.info);
    if (result == ReadResult::kUnreadable) {
      contents.unreadable_paths.push_back(reader().GetCheckpointPath(header.entry.info));
    }
    return result != ReadResult::kIntact;
  });
}

std::set<Step> Store::ListCheckpointSteps() const {
  std::set<Step> steps;
  for (const std::filesystem::path& path : reader().ListCheckpointPaths()) {
    steps.insert(ParseCheckpointFileStep(path.filename().native()));
  }
  return steps;
}

void Store::RemoveTemporaryFiles() {
  for (const RunStore& store : reader().GetLayout()->stores) {
    const std::filesystem::path directory = store.directory / kCheckpointDirectoryName;
    for (const std::string& name : file_system_.ListDirectory(directory)) {
      const std::optional<std::string_view> suffix = ParseCheckpointFileSuffix(name);
      if (suffix == kTemporaryExtension || suffix == kReceivedExtension) {
        file_system_.RemoveFile(directory / name);
      }
    }
  }
}

void Store::MoveToLostDirectory(const std::filesystem::path& path) {
  const std::filesystem::path directory = CreateLostDirectory(file_system_, reader_.GetDirectory());
  file_system_.RenameFile(path, directory / path.filename());
  file_system_.SyncDirectory(directory);
  // The rename does nothing if both names are hard links to one file.
  file_system_.RemoveFile(path);
}

void Store::QuarantineCheckpoint(const StateInfo& info, RunIndex run_index) {
  PrepareWrite();
  const std::filesystem::path path = GetCheckpointPath(info, run_index);
  if (file_system_.Exists(path)) MoveToLostDirectory(path);
  file_system_.SyncDirectory(path.parent_path());
}

void Store::SaveCheckpoint(const CheckpointEntry& entry, const SharedBytes& state_bytes,
                           RunIndex run_index) {
  CheckpointWriter writer({entry, state_bytes.size()}, StateOrigin::kResident);
  AppendCheckpointBlock(writer, {&state_bytes, 1}, run_index);
}

bool Store::AppendCheckpointBlock(CheckpointWriter& writer, std::span<const SharedBytes> parts,
                                  RunIndex run_index) {
  PrepareWrite();
  const StateInfo& info = writer.header().entry.info;
  FARPIPE_CHECK(info.run_id == run_id_);
  const std::filesystem::path path = GetCheckpointPath(info, run_index);
  try {
    return writer.AppendBlock(file_system_, path, parts);
  } catch (const FileError&) {
    RestoreDirectory(path.parent_path());
    throw;
  }
}

void Store::DiscardPartialCheckpoint(const CheckpointWriter& writer, RunIndex run_index) {
  PrepareWrite();
  writer.Discard(file_system_, GetCheckpointPath(writer.header().entry.info, run_index));
}

void Store::ReadCheckpointBlock(CheckpointReader& reader, uint64_t offset,
                                std::span<uint8_t> output, RunIndex run_index) {
  reader.ReadBlock(file_system_, GetCheckpointPath(reader.header().entry.info, run_index), offset,
                   output);
}

SharedBytes Store::LoadCheckpoint(const StateInfo& info) { return reader().LoadCheckpoint(info); }

void Store::DeleteCheckpoint(const StateInfo& info, RunIndex run_index) {
  try {
    PrepareWrite();
  } catch (const FileError& error) {
    // The repair may need the space of this checkpoint.
    const bool is_full = error.error_number() == ENOSPC || error.error_number() == EDQUOT;
    if (!is_full || unprepared_reader_) throw;
  }
  const std::filesystem::path path = GetCheckpointPath(info, run_index);
  file_system_.RemoveFile(path);
  file_system_.SyncDirectory(path.parent_path());
}

void Store::AppendCommits(const std::vector<CommitRecord>& records, bool is_atomic) {
  PrepareWrite();
  try {
    commit_log_.Append(records, is_atomic);
  } catch (const FileError&) {
    RestoreDirectory(reader_.GetCommitDirectory());
    throw;
  }
}

void Store::RestoreCommits(const std::vector<CommitRecord>& records) {
  PrepareWrite();
  commit_log_.Restore(records);
}

void Store::AddRunCommits(int run_index, const std::vector<CommitRecord>& records) {
  FARPIPE_CHECK(run_index < GetCurrentRunIndex(history_));
  PrepareWrite();
  const std::filesystem::path directory = reader_.SelectRun(run_index).GetCommitDirectory();
  RestoreDirectory(directory);
  CommitLog log(file_system_, directory, reader_.GetDirectory());
  log.Insert(records);
  log.RepairCopies();
}

std::vector<CommitRecord> Store::ReadCommits(Step first_step, size_t count) {
  CheckIsOpen();
  if (pending_repair_) return reader().ReadCommits(first_step, count);
  // A failed append may have left records that are readable but not durable.
  const int64_t durable_count = std::max<int64_t>(commit_log_.GetLastStep() - first_step + 1, 0);
  return reader_.ReadCommits(first_step, std::min<size_t>(count, durable_count));
}

PinSet Store::ReadPins() const {
  // First, because another thread may record the history, which writes these pins.
  PinSet pins = unprepared_reader_
                    ? ListPinsBeforeMissedForks(file_system_, reader_.GetDirectory(), history_)
                    : PinSet();
  pins.merge(GetRetentionFiles().ReadPins());
  return pins;
}

void Store::SaveMetadata(ByteSpan metadata, bool has_findings) {
  PrepareWrite();
  WriteMetadata(reader_.GetMetadataPath(), metadata);
  if (has_findings) WriteMetadata(reader_.GetDirectory() / kFindingsName, metadata);
}

void Store::WriteMetadata(const std::filesystem::path& path, ByteSpan metadata) {
  const Bytes bytes = EncodeStoreMetadata({run_id_, Bytes(metadata.begin(), metadata.end())});
  ReplaceFile(file_system_, path, [&](File& file) { file.Write(0, bytes); });
}

void Store::PrepareWrite() {
  CheckIsOpen();
  RunPendingRepair();
}

void Store::RunPendingRepair() {
  if (pending_repair_) pending_repair_();
  pending_repair_ = nullptr;
}

// Without the metadata, the path may be an empty mount point that this process has not locked.
void Store::RestoreDirectory(const std::filesystem::path& path) {
  if (file_system_.Exists(path) || !file_system_.Exists(reader_.GetMetadataPath())) return;
  RecordRunHistory(file_system_, reader_.GetDirectory(), history_);
  CreateDurableDirectory(file_system_, path);
  if (path.filename() == kCheckpointDirectoryName) file_system_.RestrictDirectory(path);
}

void Store::CheckIsOpen() const {
  if (!is_open_) throw Error("state directory {} is not open", reader_.GetDirectory().string());
}

}  // namespace farpipe
