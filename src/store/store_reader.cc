#include "store/store_reader.h"

#include "base/serialize.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr size_t kMaxMetadataBytes = size_t{16} << 20;

}  // namespace

// Appending "" and taking the parent removes a trailing separator.
StoreReader::StoreReader(FileSystem& file_system, const std::filesystem::path& directory)
    : file_system_(file_system),
      directory_((std::filesystem::absolute(directory) / "").parent_path()) {}

std::optional<StoreMetadata> StoreReader::ReadMetadata(const std::string& path) const {
  if (!file_system_.Exists(path)) return std::nullopt;
  const Bytes bytes = ReadFilePrefix(file_system_, path, kMaxMetadataBytes);
  ByteSpan input = bytes;
  return ConsumeStoredValue<StoreMetadata>(StoredRecordKind::kMetadata, input, path);
}

void StoreReader::CheckReadable() const {
  if (file_system_.Exists(GetMetadataPath())) {
    ReadFilePrefix(file_system_, GetMetadataPath(), kMaxMetadataBytes);
  }
  CommitLog(file_system_, GetCommitDirectory()).CheckReadable();
}

std::vector<CheckpointEntry> StoreReader::ListCheckpoints() const {
  std::vector<CheckpointEntry> entries;
  for (const std::filesystem::path& path : ListCheckpointPaths()) {
    try {
      entries.push_back(ReadCheckpointHeader(file_system_, path).entry);
    } catch (const DamageError&) {
      continue;
    } catch (const Error& error) {
      const auto* file_error = dynamic_cast<const FileError*>(&error);
      if (file_error != nullptr && file_error->IsMediaError()) continue;
      if (file_system_.Exists(path)) throw;  // Otherwise the worker has deleted it meanwhile.
    }
  }
  return entries;
}

SharedBytes StoreReader::LoadCheckpoint(const StateInfo& info) const {
  return ReadCheckpointFile(file_system_, GetCheckpointPath(info)).state_bytes;
}

std::vector<CommitRecord> StoreReader::ReadCommits(Step first_step, size_t count) const {
  return CommitLog(file_system_, GetCommitDirectory()).Read(first_step, count);
}

std::optional<CommitRecord> StoreReader::ReadLastCommit() const {
  return CommitLog(file_system_, GetCommitDirectory()).ReadLast();
}

std::filesystem::path StoreReader::GetCheckpointPath(const StateInfo& info) const {
  return GetCheckpointDirectory() / GetCheckpointFileName(info);
}

std::vector<std::filesystem::path> StoreReader::ListCheckpointPaths() const {
  std::vector<std::filesystem::path> paths;
  const std::filesystem::path directory = GetCheckpointDirectory();
  for (const std::string& name : file_system_.ListDirectory(directory)) {
    if (ParseCheckpointFileSuffix(name) == "") paths.push_back(directory / name);
  }
  return paths;
}

}  // namespace farpipe
