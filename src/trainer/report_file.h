#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace farpipe {

// An append-only file whose write errors must not end a run. Not thread-safe.
class ReportFile {
 public:
  explicit ReportFile(std::filesystem::path path) : path_(std::move(path)) {}

  // After a write error, prints one warning, and keeps the unwritten bytes for the next call.
  void Append(std::string_view text);
  // Throws Error if the unwritten bytes cannot be written.
  void Flush();

  const std::filesystem::path& path() const { return path_; }
  size_t unwritten_size_bytes() const { return unwritten_text_.size(); }

 private:
  std::filesystem::path path_;
  std::string unwritten_text_;
};

}  // namespace farpipe
