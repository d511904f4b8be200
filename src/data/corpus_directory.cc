#include "data/corpus_directory.h"

#include <fnmatch.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/error.h"
#include "base/permissions.h"
#include "data/tokenizer_file.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The successive names of the subdirectory that holds the new corpus.
constexpr const char* kStagingName = ".prepare-incomplete";
constexpr const char* kCommittedName = ".prepare-committed";    // The old files are being removed.
constexpr const char* kInstallingName = ".prepare-installing";  // The new files are being moved.

}  // namespace

bool IsHuggingFaceFile(const fs::path& path) {
  return path.filename() == kTokenizerJsonFileName || path.filename() == kTokenizerConfigFileName;
}

bool IsCorpusFile(const fs::path& path) {
  constexpr std::array kPatterns = {kSentencePieceFileName, kDocumentTokensFileName,
                                    kTokenizerSourceDirectoryName, "train_*.bin", "val_*.bin"};
  return IsHuggingFaceFile(path) ||
         std::any_of(kPatterns.begin(), kPatterns.end(), [&](const char* pattern) {
           return fnmatch(pattern, path.filename().c_str(), 0) == 0;
         });
}

std::vector<fs::path> ListCorpusFiles(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::copy_if(fs::directory_iterator(directory), fs::directory_iterator(),
               std::back_inserter(paths), IsCorpusFile);
  return paths;
}

void CheckCorpusIsComplete(const fs::path& directory) {
  std::error_code ignored;  // Opening the shards reports it.
  if (fs::exists(directory / kCommittedName, ignored) ||
      fs::exists(directory / kInstallingName, ignored)) {
    throw Error("`farpipe prepare` has not finished replacing the corpus in {}; run it again",
                directory.string());
  }
}

CorpusReplacement::CorpusReplacement(fs::path directory, mode_t denied_modes)
    : directory_(std::move(directory)),
      staging_directory_(directory_ / kStagingName),
      is_new_directory_(fs::create_directories(directory_)),
      locked_directory_(directory_) {
  // Some network file systems cannot lock a directory.
  if (flock(locked_directory_.descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Error("another `farpipe prepare` is writing to {}", directory_.string());
  }
  InstallCommittedCorpus();
  fs::remove_all(staging_directory_);
  fs::create_directory(staging_directory_);
  RestrictNewDirectory(staging_directory_, denied_modes);
  if (is_new_directory_) RestrictNewDirectory(directory_, denied_modes);
}

CorpusReplacement::~CorpusReplacement() {
  std::error_code ignored;
  fs::remove_all(staging_directory_, ignored);
  if (is_new_directory_) fs::remove(directory_, ignored);
}

void CorpusReplacement::CommitCorpus() {
  for (const fs::path& path : ListCorpusFiles(staging_directory_)) ReadOnlyFile(path).SyncContent();
  ReadOnlyFile(staging_directory_).SyncContent();
  fs::rename(staging_directory_, directory_ / kCommittedName);
  InstallCommittedCorpus();
  if (is_new_directory_) ReadOnlyFile(directory_ / "..").SyncContent();
}

void CorpusReplacement::InstallCommittedCorpus() {
  if (fs::exists(directory_ / kCommittedName)) {
    locked_directory_.SyncContent();
    const bool is_json = fs::exists(directory_ / kCommittedName / kTokenizerJsonFileName);
    for (const fs::path& path : ListCorpusFiles(directory_)) {
      if (is_json || !IsHuggingFaceFile(path)) fs::remove_all(path);
    }
    locked_directory_.SyncContent();
    fs::rename(directory_ / kCommittedName, directory_ / kInstallingName);
  }
  if (fs::exists(directory_ / kInstallingName)) {
    locked_directory_.SyncContent();
    for (const fs::path& path : ListCorpusFiles(directory_ / kInstallingName)) {
      fs::rename(path, directory_ / path.filename());
    }
    locked_directory_.SyncContent();
    fs::remove_all(directory_ / kInstallingName);
    locked_directory_.SyncContent();
  }
}

}  // namespace farpipe
