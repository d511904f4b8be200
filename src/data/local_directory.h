#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace farpipe {

// Lets code that reads the small files beside token files or weights work on a bucket too.
class LocalDirectory {
 public:
  LocalDirectory(std::filesystem::path path, std::filesystem::path original_path)
      : path_(std::move(path)), original_path_(std::move(original_path)) {}

  const std::filesystem::path& path() const { return path_; }
  // Replaces each occurrence of path() in `text` by the original directory.
  std::string RestoreNames(std::string text) const;

 private:
  std::filesystem::path path_;
  std::filesystem::path original_path_;
};

// Calls `read` with `directory` if that is local. For a URL, it passes a temporary copy of the
// tokenizer's and the model's settings, in which weights are empty files. Errors name the URL.
void ReadLocalDirectory(const std::filesystem::path& directory,
                        const std::function<void(const LocalDirectory&)>& read);

}  // namespace farpipe
