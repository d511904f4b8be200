#pragma once

// File operations that the parts of the store share.

#include <functional>
#include <optional>

#include "store/file_system.h"

namespace farpipe {

// The extension of files that are not finished.
inline constexpr std::string_view kTemporaryExtension = ".tmp";
// The same, for a checkpoint that is being received.
inline constexpr std::string_view kReceivedExtension = ".received.tmp";

inline constexpr const char* kLostDirectoryName = "lost";

// Returns the first `max_size_bytes` of the file, or all of a shorter one.
Bytes ReadFilePrefix(File& file, size_t max_size_bytes);
// Throws UnreadableError if repeated reads end in an I/O error.
Bytes ReadFilePrefix(FileSystem& file_system, const std::filesystem::path& path,
                     size_t max_size_bytes);

// The same for a whole file. Returns nothing if it is missing, or is removed meanwhile.
std::optional<std::string> ReadTextIfPresent(FileSystem& file_system,
                                             const std::filesystem::path& path);

// Atomically and durably gives `path` the content that `write_content` writes to an empty file.
// After a failure, `path` has its old content or the new one.
void ReplaceFile(FileSystem& file_system, const std::filesystem::path& path,
                 const std::function<void(File&)>& write_content);
void ReplaceTextFile(FileSystem& file_system, const std::filesystem::path& path,
                     std::string_view text);

// Creates the absolute `path` and its missing ancestors, and makes their entries durable.
void CreateDurableDirectory(FileSystem& file_system, const std::filesystem::path& path);

// Creates and returns lost/ of the absolute `state_directory`. It receives damaged files, and only
// the user deletes them.
std::filesystem::path CreateLostDirectory(FileSystem& file_system,
                                          const std::filesystem::path& state_directory);

}  // namespace farpipe
