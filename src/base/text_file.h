#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace farpipe {

// Whole-file operations for files outside the store. Each throws Error naming the path and
// the cause.

// Refuses a file larger than `max_size_bytes` without reading the rest.
std::string ReadTextFile(const std::filesystem::path& path, size_t max_size_bytes = SIZE_MAX);
// Replaces the file by renaming, so a reader sees the old text or the new.
void WriteTextFile(const std::filesystem::path& path, std::string_view text);
// The same for the concatenation of `parts`, which may be binary and large.
void WriteFileParts(const std::filesystem::path& path, std::span<const std::string_view> parts);
// Writes and syncs the file without renaming, so a reader may see a part of it.
void WriteFileInPlace(const std::filesystem::path& path, std::span<const std::string_view> parts);
void AppendTextFile(const std::filesystem::path& path, std::string_view text);

// Returns the number of bytes written. If that is less than `text.size()`, errno has the cause.
size_t WriteToDescriptor(int descriptor, std::string_view text);

}  // namespace farpipe
