#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "data/read_only_file.h"

namespace farpipe {

// Returns whether `path` names a file that is part of a corpus only if its tokenizer is JSON.
bool IsHuggingFaceFile(const std::filesystem::path& path);
// Returns whether `path` has the name of a file that `prepare` writes.
bool IsCorpusFile(const std::filesystem::path& path);
std::vector<std::filesystem::path> ListCorpusFiles(const std::filesystem::path& directory);

// Throws Error if `directory` may hold only a part of a corpus, because a replacement is
// unfinished.
void CheckCorpusIsComplete(const std::filesystem::path& directory);

// Replaces the corpus in a directory, and leaves its other files alone. After a crash at any point,
// the disk holds all of the old corpus or all of the new one.
class CorpusReplacement {
 public:
  // Creates and locks `directory`, and finishes a replacement that a crash interrupted.
  // The directories that it creates lack `denied_modes`.
  explicit CorpusReplacement(std::filesystem::path directory, mode_t denied_modes = 0);
  CorpusReplacement(const CorpusReplacement&) = delete;
  CorpusReplacement& operator=(const CorpusReplacement&) = delete;
  // Removes the staging directory, and `directory` if it is new and empty.
  ~CorpusReplacement();

  // The directory for the new corpus and for temporary files.
  const std::filesystem::path& staging_directory() const { return staging_directory_; }

  void CommitCorpus();

 private:
  void InstallCommittedCorpus();

  std::filesystem::path directory_;
  std::filesystem::path staging_directory_;
  bool is_new_directory_;
  ReadOnlyFile locked_directory_;
};

}  // namespace farpipe
