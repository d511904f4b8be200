#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace farpipe {

// Whole-file operations for small files outside the store. Each throws Error naming the path and
// the cause.

// Refuses a file larger than `max_size_bytes` without reading the rest.
std::string ReadTextFile(const std::filesystem::path& path, size_t max_size_bytes = SIZE_MAX);
// Replaces the file by renaming, so a reader sees the old text or the new.
void WriteTextFile(const std::filesystem::path& path, std::string_view text);
void AppendTextFile(const std::filesystem::path& path, std::string_view text);

}  // namespace farpipe
