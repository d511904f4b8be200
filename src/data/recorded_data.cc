#include "data/recorded_data.h"

#include <algorithm>
#include <set>

#include "data/data_pattern.h"

namespace farpipe {
namespace {

// Without a list of the files, so many may have been appended to one source.
constexpr size_t kMaxAppendedFileCount = 256;

// A pattern without a selected file is a change of the command, which only a fork may apply.
bool UsesEveryPattern(const FileSelection& selection) {
  for (const SourcePaths& source : selection) {
    const std::set<std::string> selected(source.paths.begin(), source.paths.end());
    const auto is_selected = [&](const std::string& path) { return selected.contains(path); };
    for (const std::string& pattern : source.patterns) {
      if (std::ranges::none_of(ExpandPattern(pattern), is_selected)) return false;
    }
  }
  return true;
}

class DataSelector {
 public:
  DataSelector(const DataSources& sources, const SamplingSettings& settings,
               const ExpectedData& expected)
      : sources_(sources), settings_(settings), expected_(expected) {}

  SelectedData OpenData() && {
    const bool is_found =
        std::ranges::any_of(expected_.file_lists,
                            [this](const TokenFileList& list) { return OpenListedFiles(list); }) ||
        (expected_.file_lists.empty() && expected_.has_digest && OpenUnlistedFiles());
    if (!is_found) OpenSelection(matches_);
    const bool is_expected = is_found || IsExpected(dataset_->digest());
    return {std::move(dataset_).value(), DescribeIgnoredFiles(), is_expected ? "" : mismatch_};
  }

 private:
  bool IsExpected(Digest digest) const {
    return expected_.has_digest
               ? expected_.has_digest(digest)
               : std::ranges::count(expected_.file_lists, digest, &TokenFileList::data_digest) > 0;
  }

  const Dataset& OpenSelection(const FileSelection& selection) {
    if (!dataset_ || selection != selection_) {
      dataset_.reset();  // Closes its files.
      dataset_ = Dataset::OpenFiles(sources_, selection, settings_);
      selection_ = selection;
    }
    return *dataset_;
  }

  void SetMismatch(std::string mismatch) {
    if (mismatch_.empty()) mismatch_ = std::move(mismatch);
  }

  bool OpenListedFiles(const TokenFileList& list) {
    if (list.sources.size() != matches_.size()) return false;
    FileSelection selection = matches_;
    for (size_t index = 0; index < selection.size(); ++index) {
      std::string mismatch;
      auto paths = FindRecordedFiles(list.sources[index], matches_[index].paths, mismatch);
      SetMismatch(std::move(mismatch));
      if (!paths) return false;
      selection[index].paths = std::move(*paths);
    }
    if (!UsesEveryPattern(selection)) return false;
    const Dataset& dataset = OpenSelection(selection);
    if (dataset.digest() == list.data_digest) return true;
    for (size_t index = 0; index < selection.size(); ++index) {
      SetMismatch(DescribeChangedFile(list.sources[index], dataset.GetStream(index)));
    }
    return false;
  }

  bool OpenUnlistedFiles() {
    DataSources legacy = sources_;
    for (auto* patterns : {&legacy.train_patterns, &legacy.validation_patterns}) {
      std::ranges::transform(*patterns, patterns->begin(), GetLegacyPattern);
    }
    if (legacy.train_patterns != sources_.train_patterns ||
        legacy.validation_patterns != sources_.validation_patterns) {
      try {
        if (OpenFirstFiles(MatchDataFiles(legacy))) return true;
      } catch (const Error&) {
        // The run did not read these files.
      }
    }
    return OpenFirstFiles(matches_);
  }

  // Opens `selection`, without the last files of one source if that gives the expected digest.
  bool OpenFirstFiles(FileSelection selection) {
    const Dataset& dataset = OpenSelection(selection);
    if (IsExpected(dataset.digest())) return true;
    for (size_t index = 0; index < selection.size(); ++index) {
      const TokenStream& stream = dataset.GetStream(index);
      Mixture mixture = dataset.mixture();
      Digest validation_digest = dataset.GetStream(mixture.size()).digest();
      Digest& digest = index < mixture.size() ? mixture[index].digest : validation_digest;
      const size_t file_count = selection[index].paths.size();
      for (size_t appended = 1; appended < std::min(file_count, kMaxAppendedFileCount + 1);
           ++appended) {
        digest = stream.ComputeRangeDigest(0, stream.files().GetShardStart(file_count - appended));
        if (!IsExpected(ComputeDataDigest(mixture, validation_digest))) continue;
        selection[index].paths.resize(file_count - appended);
        return UsesEveryPattern(selection) && IsExpected(OpenSelection(selection).digest());
      }
    }
    return false;
  }

  std::vector<std::string> DescribeIgnoredFiles() const {
    std::vector<std::string> notes;
    for (size_t index = 0; index < matches_.size(); ++index) {
      const std::set<std::string> selected(selection_[index].paths.begin(),
                                           selection_[index].paths.end());
      std::vector<std::string> ignored = matches_[index].paths;
      std::erase_if(ignored, [&](const std::string& path) { return selected.contains(path); });
      if (ignored.empty()) continue;
      notes.push_back(fmt::format(
          "ignoring {}{}, which {} matches, because the run reads only the files that it recorded. "
          "To add files, use `farpipe fork` with --set {}",
          ignored.front(),
          ignored.size() > 1 ? fmt::format(" and {} more", ignored.size() - 1) : "",
          matches_[index].setting_name,
          index + 1 < matches_.size() ? "data.train" : "data.validation"));
    }
    return notes;
  }

  const DataSources& sources_;
  const SamplingSettings& settings_;
  const ExpectedData& expected_;
  const FileSelection matches_ = MatchDataFiles(sources_);
  FileSelection selection_;  // Of `dataset_`.
  std::optional<Dataset> dataset_;
  std::string mismatch_;
};

}  // namespace

SelectedData OpenRecordedData(const DataSources& sources, const SamplingSettings& settings,
                              const ExpectedData& expected) {
  return DataSelector(sources, settings, expected).OpenData();
}

std::vector<std::string> FindValidationFiles(const std::vector<std::string>& patterns,
                                             const ExpectedData& expected) {
  const std::vector<std::string> matches = ExpandPatterns(patterns);
  for (const TokenFileList& list : expected.file_lists) {
    if (!expected.has_digest(list.data_digest)) continue;
    std::string mismatch;
    if (auto paths = FindRecordedFiles(list.sources.back(), matches, mismatch)) return *paths;
  }
  return patterns;
}

}  // namespace farpipe
