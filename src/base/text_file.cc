#include "base/text_file.h"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>

#include "base/error.h"

namespace farpipe {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

[[noreturn]] void ThrowFileError(const char* operation, const std::filesystem::path& path) {
  throw Error("cannot {} {}: {}", operation, path.string(), std::strerror(errno));
}

File WriteToFile(const std::filesystem::path& path, const char* mode,
                 std::span<const std::string_view> parts) {
  File file(std::fopen(path.c_str(), mode), std::fclose);
  if (!file) ThrowFileError("write", path);
  for (const std::string_view part : parts) {
    if (!part.empty() && std::fwrite(part.data(), part.size(), 1, file.get()) != 1) {
      ThrowFileError("write", path);
    }
  }
  if (std::fflush(file.get()) != 0) ThrowFileError("write", path);
  return file;
}

}  // namespace

std::string ReadTextFile(const std::filesystem::path& path, size_t max_size_bytes) {
  const File file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) ThrowFileError("read", path);
  std::string text;
  std::array<char, 1 << 16> buffer;
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    text.append(buffer.data(), size);
    if (text.size() > max_size_bytes) {
      throw Error("{} is larger than the limit of {} bytes", path.string(), max_size_bytes);
    }
  }
  if (std::ferror(file.get()) != 0) ThrowFileError("read", path);
  return text;
}

void WriteTextFile(const std::filesystem::path& path, std::string_view text) {
  WriteFileParts(path, {&text, 1});
}

void WriteFileParts(const std::filesystem::path& path, std::span<const std::string_view> parts) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  try {
    WriteFileInPlace(temporary_path, parts);
    if (std::rename(temporary_path.c_str(), path.c_str()) != 0) ThrowFileError("write", path);
  } catch (const Error&) {
    // On a full disk, the partial file would take the space that the commit log needs.
    unlink(temporary_path.c_str());
    throw;
  }
}

void WriteFileInPlace(const std::filesystem::path& path, std::span<const std::string_view> parts) {
  const File file = WriteToFile(path, "wbe", parts);
  if (fsync(fileno(file.get())) != 0) ThrowFileError("write", path);
}

void AppendTextFile(const std::filesystem::path& path, std::string_view text) {
  WriteToFile(path, "abe", {&text, 1});
}

size_t WriteToDescriptor(int descriptor, std::string_view text) {
  size_t offset = 0;
  while (offset < text.size()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, &text[offset], text.size() - offset));
    if (size < 0) break;
    offset += size;
  }
  return offset;
}

}  // namespace farpipe
