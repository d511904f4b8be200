#include "store/files.h"

#include <algorithm>

#include "store/stored_record.h"

namespace farpipe {

Bytes ReadFilePrefix(File& file, size_t max_size_bytes) {
  Bytes bytes(std::min<uint64_t>(file.GetSize(), max_size_bytes));
  bytes.resize(file.Read(0, bytes));
  return bytes;
}

Bytes ReadFilePrefix(FileSystem& file_system, const std::filesystem::path& path,
                     size_t max_size_bytes) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return ReadFilePrefix(*file_system.OpenFile(path, OpenMode::kRead), max_size_bytes);
    } catch (const FileError& error) {
      if (!error.IsMediaError()) throw;
      if (attempt_count == kMaxAttemptCount) throw UnreadableError("{}", error.what());
    }
  }
}

std::optional<std::string> ReadTextIfPresent(FileSystem& file_system,
                                             const std::filesystem::path& path) try {
  if (!file_system.Exists(path)) return std::nullopt;
  return std::string(AsText(ReadFilePrefix(file_system, path, SIZE_MAX)));
} catch (const FileError& error) {
  if (error.error_number() != ENOENT) throw;
  return std::nullopt;
}

void ReplaceFile(FileSystem& file_system, const std::filesystem::path& path,
                 const std::function<void(File&)>& write_content) {
  const std::filesystem::path temporary_path = path.string() + std::string(kTemporaryExtension);
  file_system.RemoveFile(temporary_path);
  try {
    const std::unique_ptr<File> file = file_system.OpenFile(temporary_path, OpenMode::kWrite);
    write_content(*file);
    file->Sync();
    file_system.RenameFile(temporary_path, path);
  } catch (const Error&) {
    // On a full disk, the partial file would take the space that the commit log needs.
    file_system.RemoveFile(temporary_path);
    throw;
  }
  file_system.SyncDirectory(path.parent_path());
}

void ReplaceTextFile(FileSystem& file_system, const std::filesystem::path& path,
                     std::string_view text) {
  ReplaceFile(file_system, path, [&](File& file) { file.Write(0, AsBytes(text)); });
}

void CreateDurableDirectory(FileSystem& file_system, const std::filesystem::path& path) {
  const std::filesystem::path parent = path.parent_path();
  // An empty parent may stem from an earlier attempt that failed before it synced that entry.
  // The parent of an existing directory is not empty, and may be unreadable.
  if (!file_system.Exists(path) && file_system.ListDirectory(parent).empty()) {
    CreateDurableDirectory(file_system, parent);
  }
  file_system.CreateDirectory(path);
  file_system.SyncDirectory(parent);
}

std::filesystem::path CreateLostDirectory(FileSystem& file_system,
                                          const std::filesystem::path& state_directory) {
  std::filesystem::path path = state_directory / kLostDirectoryName;
  CreateDurableDirectory(file_system, path);
  return path;
}

}  // namespace farpipe
