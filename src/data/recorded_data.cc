#include "data/recorded_data.h"

#include <algorithm>
#include <map>
#include <set>

#include "data/data_pattern.h"
#include "data/file_identity.h"

namespace farpipe {
namespace {

// Without a list of the files, so many may have been appended to each source.
constexpr size_t kMaxAppendedFileCount = 256;
// Suffices for any prefixes of two sources whose digests are not recorded.
constexpr int kMaxPrefixCombinationCount = 1 << 18;

// A pattern without a selected file is a change of the command, which only a fork may apply.
bool UsesPatterns(const std::vector<std::string>& patterns, std::span<const std::string> paths) {
  const std::set<std::string> selected(paths.begin(), paths.end());
  const auto is_selected = [&](const std::string& path) { return selected.contains(path); };
  return std::ranges::all_of(patterns, [&](const std::string& pattern) {
    return std::ranges::any_of(ExpandPattern(pattern), is_selected);
  });
}

bool UsesEveryPattern(const FileSelection& selection) {
  return std::ranges::all_of(selection, [](const SourcePaths& source) {
    return UsesPatterns(source.patterns, source.paths);
  });
}

// Returns the sources of the first of `lists` that has a file among `paths`.
std::span<const SourceFiles> FindRecordedSources(const std::vector<TokenFileList>& lists,
                                                 const std::vector<std::string>& paths,
                                                 bool is_validation) {
  for (const TokenFileList& list : lists) {
    const std::span<const SourceFiles> all = list.sources;
    if (all.empty()) continue;
    const auto sources = is_validation ? all.last(1) : all.first(all.size() - 1);
    if (!FilterRecordedFiles(sources, paths).empty()) return sources;
  }
  return {};
}

// Returns the files of the largest of `recorded` that `source` matches entirely.
std::optional<std::vector<std::string>> FindWholeSource(const SourcePaths& source,
                                                        std::span<const SourceFiles> recorded) {
  std::optional<std::vector<std::string>> largest;
  for (const SourceFiles& files : recorded) {
    std::string mismatch;
    auto paths = FindRecordedFiles(files, source.paths, mismatch);
    if (paths && mismatch.empty() && (!largest || paths->size() > largest->size()) &&
        UsesPatterns(source.patterns, *paths)) {
      largest = std::move(paths);
    }
  }
  return largest;
}

// Returns the files of each pattern in the first of `lists` that has any, or else all its matches.
std::vector<std::string> FilterPatterns(const std::vector<std::string>& patterns,
                                        const std::vector<TokenFileList>& lists,
                                        bool is_validation) {
  std::vector<std::string> paths;
  for (const std::string& pattern : patterns) {
    const std::vector<std::string> matches = ExpandPattern(pattern);
    const std::vector<std::string> kept =
        FilterRecordedFiles(FindRecordedSources(lists, matches, is_validation), matches);
    std::ranges::copy(kept.empty() ? matches : kept, std::back_inserter(paths));
  }
  return paths;
}

// The first files of a source.
struct FilePrefix {
  size_t file_count = 0;
  Digest digest;
};

// The longest first.
std::vector<FilePrefix> ListPrefixes(const TokenStream& stream, size_t file_count) {
  std::vector<FilePrefix> prefixes = {{file_count, stream.digest()}};
  while (file_count > 1 && prefixes.size() <= kMaxAppendedFileCount) {
    --file_count;
    prefixes.push_back(
        {file_count, stream.ComputeRangeDigest(0, stream.files().GetShardStart(file_count))});
  }
  return prefixes;
}

// Finds a prefix of each source such that they form the expected data together.
class PrefixSearch {
 public:
  PrefixSearch(std::vector<std::vector<FilePrefix>> candidates, Mixture mixture,
               std::function<bool(Digest)> has_digest)
      : candidates_(std::move(candidates)),
        mixture_(std::move(mixture)),
        has_digest_(std::move(has_digest)) {}

  // Tries the combinations in the order of how many sources do not have their first candidate.
  std::optional<std::vector<size_t>> FindFileCounts() {
    for (size_t changed_count = 0; changed_count <= candidates_.size(); ++changed_count) {
      if (SearchFrom(0, changed_count)) return file_counts_;
    }
    return std::nullopt;
  }

 private:
  bool SearchFrom(size_t index, size_t changed_count) {
    if (changed_count > candidates_.size() - index || --remaining_count_ < 0) return false;
    if (index == candidates_.size()) {
      return has_digest_(ComputeDataDigest(mixture_, validation_digest_));
    }
    for (const FilePrefix& prefix : candidates_[index]) {
      const size_t is_changed = &prefix == candidates_[index].data() ? 0 : 1;
      if (is_changed > changed_count) break;
      (index < mixture_.size() ? mixture_[index].digest : validation_digest_) = prefix.digest;
      file_counts_[index] = prefix.file_count;
      if (SearchFrom(index + 1, changed_count - is_changed)) return true;
    }
    return false;
  }

  const std::vector<std::vector<FilePrefix>> candidates_;
  Mixture mixture_;
  const std::function<bool(Digest)> has_digest_;
  Digest validation_digest_;
  std::vector<size_t> file_counts_ = std::vector<size_t>(candidates_.size());
  int64_t remaining_count_ = kMaxPrefixCombinationCount;
};

class DataSelector {
 public:
  DataSelector(const DataSources& sources, const SamplingSettings& settings,
               const ExpectedData& expected)
      : sources_(sources), settings_(settings), expected_(expected) {}

  SelectedData OpenData() && {
    const bool is_listed = std::ranges::any_of(
        expected_.file_lists, [this](const TokenFileList& list) { return OpenListedFiles(list); });
    if (!is_listed && expected_.trusts_lists && !expected_.file_lists.empty()) {
      throw Error("the patterns do not match the run's list of token files");
    }
    const bool is_found =
        is_listed || (expected_.has_digest && (OpenForkFiles() || OpenUnlistedFiles()));
    if (!is_found) OpenKeptFiles(expected_.kept_files);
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

  void OpenKeptFiles(const KeptFiles& kept) {
    FileSelection selection = matches_;
    std::map<size_t, std::span<const SourceFiles>> unresolved_sources;
    for (size_t index = 0; index < selection.size(); ++index) {
      const bool is_validation = index + 1 == selection.size();
      if (!(is_validation ? kept.keeps_validation : kept.keeps_train)) continue;
      const auto recorded =
          FindRecordedSources(kept.file_lists, selection[index].paths, is_validation);
      if (auto paths = FindWholeSource(selection[index], recorded)) {
        selection[index].paths = std::move(*paths);
      } else {
        unresolved_sources[index] = recorded;
      }
    }
    const Dataset& dataset = OpenSelection(selection);
    for (const auto& entry : unresolved_sources) {
      const size_t index = entry.first;
      SourcePaths& source = selection[index];
      // The files were re-sharded, or an earlier release has read them.
      const auto prefixes = ListPrefixes(dataset.GetStream(index), source.paths.size());
      const auto prefix = std::ranges::find_if(prefixes, [&](const FilePrefix& candidate) {
        return IsKeptSource(kept, entry.second, candidate.digest) &&
               UsesPatterns(source.patterns, std::span(source.paths).first(candidate.file_count));
      });
      if (prefix != prefixes.end()) {
        source.paths.resize(prefix->file_count);
      } else {  // data.train_weights joins or divides the recorded sources.
        source.paths = FilterPatterns(source.patterns, kept.file_lists,
                                      /*is_validation=*/index + 1 == selection.size());
      }
    }
    OpenSelection(selection);
  }

  // `recorded` is the result of FindRecordedSources. Other lists count only if it is empty, because
  // another run may have read fewer or more files of the same patterns.
  static bool IsKeptSource(const KeptFiles& kept, std::span<const SourceFiles> recorded,
                           Digest digest) {
    const auto has_source = [&](const TokenFileList& list) {
      return std::ranges::count(list.sources, digest, &SourceFiles::digest) > 0;
    };
    return std::ranges::count(recorded, digest, &SourceFiles::digest) > 0 ||
           (recorded.empty() && std::ranges::any_of(kept.file_lists, has_source)) ||
           std::ranges::count(kept.mixture, digest, &MixtureSource::digest) > 0 ||
           (kept.has_digest && kept.has_digest(ComputeDataDigest(kept.mixture, digest)));
  }

  // A worker that learns of a live fork from a peer may lack its list, as did earlier releases.
  bool OpenForkFiles() {
    if (!expected_.file_lists.empty()) return false;
    std::vector<FileSelection> tried_selections;
    for (const auto& [keeps_train, keeps_validation] :
         {std::pair(false, true), std::pair(true, true), std::pair(true, false)}) {
      for (size_t index = 0; index < expected_.other_lists.size(); ++index) {
        KeptFiles kept{keeps_train, keeps_validation, expected_.other_lists};
        const auto base_list = kept.file_lists.begin() + static_cast<ptrdiff_t>(index);
        std::rotate(kept.file_lists.begin(), base_list, base_list + 1);
        try {
          OpenKeptFiles(kept);
          if (std::ranges::count(tried_selections, selection_) > 0) continue;
          tried_selections.push_back(selection_);
          if (OpenFirstFiles(selection_)) return true;
        } catch (const RemoteReadError&) {
          throw;
        } catch (const Error&) {
          continue;  // The fork did not select these files.
        }
      }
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

  // Opens `selection`, without the last files of its sources if that gives the expected digest.
  bool OpenFirstFiles(FileSelection selection) {
    const Dataset& dataset = OpenSelection(selection);
    if (IsExpected(dataset.digest())) return true;
    std::vector<std::vector<FilePrefix>> prefixes;
    for (size_t index = 0; index < selection.size(); ++index) {
      prefixes.push_back(ListPrefixes(dataset.GetStream(index), selection[index].paths.size()));
    }
    std::vector<std::vector<FilePrefix>> recorded_prefixes = prefixes;
    for (size_t index = 0; index < dataset.mixture().size(); ++index) {
      std::erase_if(recorded_prefixes[index], [&](const FilePrefix& prefix) {
        return !expected_.source_digests.contains(prefix.digest);
      });
    }
    for (const auto* candidates : {&recorded_prefixes, &prefixes}) {
      const auto file_counts =
          PrefixSearch(*candidates, dataset.mixture(), expected_.has_digest).FindFileCounts();
      if (!file_counts) continue;
      for (size_t index = 0; index < selection.size(); ++index) {
        selection[index].paths.resize((*file_counts)[index]);
      }
      return UsesEveryPattern(selection) && IsExpected(OpenSelection(selection).digest());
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
