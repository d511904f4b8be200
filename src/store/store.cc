#include "store/store.h"

#include <algorithm>
#include <deque>

#include "base/serialize.h"
#include "store/directory_switch.h"
#include "store/files.h"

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

}  // namespace

Store::Store(FileSystem& file_system, const std::filesystem::path& directory, Digest run_id,
             RunHistory history)
    : file_system_(file_system),
      run_id_(run_id),
      history_(std::move(history)),
      reader_(file_system, directory),
      commit_log_(file_system, reader_.GetCommitDirectory()) {}

StoreContents Store::Open(size_t max_recent_commits, Step first_required_step) {
  is_open_ = false;
  lock_.reset();
  CreateDurableDirectory(file_system_, reader_.GetDirectory());
  lock_ = file_system_.LockDirectory(reader_.GetDirectory());
  SwitchToFork(reader_.GetDirectory(), DirectoryKind::kState, history_, file_system_);

  // Everything is read before anything is changed, so that a refused directory stays as it was.
  StoreContents contents;
  const bool has_metadata = VerifyMetadata(contents);
  std::deque<CommitRecord> recent_commits;
  const auto visit_record = [&](CommitRecord record) {
    if (!recent_commits.empty() && recent_commits.back().step + 1 != record.step) {
      recent_commits.clear();
      contents.earlier_state_digests.clear();
    }
    recent_commits.push_back(std::move(record));
    if (recent_commits.size() <= max_recent_commits) return;
    std::vector<Digest>& digests = contents.earlier_state_digests;
    digests.insert(digests.end(), recent_commits.front().state_digests.begin(),
                   recent_commits.front().state_digests.end());
    recent_commits.pop_front();
  };
  const CommitLogScan scan = commit_log_.Scan(run_id_, visit_record, first_required_step);
  contents.recent_commits.assign(recent_commits.begin(), recent_commits.end());
  if (!scan.damage_report.empty()) contents.damage_reports.push_back(scan.damage_report);
  const std::vector<std::filesystem::path> damaged_paths = ReadCheckpointHeaders(contents);

  for (const std::filesystem::path& path : damaged_paths) MoveToLostDirectory(path);
  RemoveTemporaryFiles(reader_.GetCheckpointDirectory());
  file_system_.CreateDirectory(reader_.GetCheckpointDirectory());
  file_system_.CreateDirectory(reader_.GetCommitDirectory());
  // A file's content is synced before it gets its final name, so only the names can be volatile.
  file_system_.SyncDirectory(reader_.GetCheckpointDirectory());
  file_system_.SyncDirectory(reader_.GetDirectory());
  commit_log_.Recover(scan);
  is_open_ = true;
  if (!has_metadata) SaveMetadata({});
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

std::vector<std::filesystem::path> Store::ReadCheckpointHeaders(StoreContents& contents) const {
  std::vector<std::filesystem::path> damaged_paths;
  for (const std::filesystem::path& path : reader_.ListCheckpointPaths()) {
    const auto read_header = [&] {
      CheckpointHeader header = ReadCheckpointHeader(file_system_, path);
      CheckRunId(header.entry.info.run_id, run_id_, path.native());
      contents.checkpoints.push_back(std::move(header));
    };
    if (ClassifyRead(read_header, contents.damage_reports) == ReadResult::kDamaged) {
      damaged_paths.push_back(path);
    }
  }
  return damaged_paths;
}

void Store::VerifyCheckpoints(StoreContents& contents) {
  std::erase_if(contents.checkpoints, [&](const CheckpointHeader& header) {
    const auto read_state = [&] {
      VerifyCheckpointFile(file_system_, reader_.GetCheckpointPath(header.entry.info), header);
    };
    const ReadResult result = ClassifyRead(read_state, contents.damage_reports);
    if (result == ReadResult::kDamaged) QuarantineCheckpoint(header.entry.info);
    return result != ReadResult::kIntact;
  });
}

void Store::RemoveTemporaryFiles(const std::filesystem::path& directory) {
  for (const std::string& name : file_system_.ListDirectory(directory)) {
    const std::optional<std::string_view> suffix = ParseCheckpointFileSuffix(name);
    if (suffix == kTemporaryExtension || suffix == kReceivedExtension) {
      file_system_.RemoveFile(directory / name);
    }
  }
}

void Store::MoveToLostDirectory(const std::filesystem::path& path) {
  const std::filesystem::path directory = CreateLostDirectory(file_system_, reader_.GetDirectory());
  file_system_.RenameFile(path, directory / path.filename());
  file_system_.SyncDirectory(directory);
}

void Store::QuarantineCheckpoint(const StateInfo& info) {
  CheckIsOpen();
  const std::filesystem::path path = reader_.GetCheckpointPath(info);
  if (file_system_.Exists(path)) MoveToLostDirectory(path);
  file_system_.SyncDirectory(reader_.GetCheckpointDirectory());
}

void Store::SaveCheckpoint(const CheckpointEntry& entry, const SharedBytes& state_bytes) {
  CheckpointWriter writer({entry, state_bytes.size()}, StateOrigin::kResident);
  AppendCheckpointBlock(writer, {&state_bytes, 1});
}

bool Store::AppendCheckpointBlock(CheckpointWriter& writer, std::span<const SharedBytes> parts) {
  CheckIsOpen();
  const StateInfo& info = writer.header().entry.info;
  FARPIPE_CHECK(info.run_id == run_id_);
  return writer.AppendBlock(file_system_, reader_.GetCheckpointPath(info), parts);
}

void Store::DiscardPartialCheckpoint(const CheckpointWriter& writer) {
  CheckIsOpen();
  writer.Discard(file_system_, reader_.GetCheckpointPath(writer.header().entry.info));
}

void Store::ReadCheckpointBlock(CheckpointReader& reader, uint64_t offset,
                                std::span<uint8_t> output) {
  reader.ReadBlock(file_system_, reader_.GetCheckpointPath(reader.header().entry.info), offset,
                   output);
}

SharedBytes Store::LoadCheckpoint(const StateInfo& info) { return reader_.LoadCheckpoint(info); }

void Store::DeleteCheckpoint(const StateInfo& info) {
  CheckIsOpen();
  file_system_.RemoveFile(reader_.GetCheckpointPath(info));
  file_system_.SyncDirectory(reader_.GetCheckpointDirectory());
}

void Store::AppendCommits(const std::vector<CommitRecord>& records) {
  CheckIsOpen();
  commit_log_.Append(records);
}

std::vector<CommitRecord> Store::ReadCommits(Step first_step, size_t count) {
  CheckIsOpen();
  // A failed append may have left records that are readable but not durable.
  const int64_t durable_count = std::max<int64_t>(commit_log_.GetLastStep() - first_step + 1, 0);
  return commit_log_.Read(first_step, std::min<size_t>(count, durable_count));
}

void Store::SaveMetadata(ByteSpan metadata) {
  CheckIsOpen();
  Bytes bytes;
  AppendStoredRecord(StoredRecordKind::kMetadata,
                     Serialize(StoreMetadata{run_id_, Bytes(metadata.begin(), metadata.end())}),
                     bytes);
  ReplaceFile(file_system_, reader_.GetMetadataPath(), [&](File& file) { file.Write(0, bytes); });
}

void Store::CheckIsOpen() const {
  if (!is_open_) throw Error("state directory {} is not open", reader_.GetDirectory().string());
}

}  // namespace farpipe
