#pragma once

// Opens the data of an existing run, although its patterns may match other files by now.

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "data/dataset.h"

namespace farpipe {

// The settings that a fork does not name. They keep the files that its base run has read.
struct KeptFiles {
  bool keeps_train = false;
  bool keeps_validation = false;
  // That of the base run first. The others supply the sources to which it gave a weight of 0.
  std::vector<TokenFileList> file_lists;
  // These identify the files of a base run without a list. They may be empty.
  Mixture mixture;
  std::function<bool(Digest)> has_digest;
};

// What is known about the data that the patterns should name.
struct ExpectedData {
  std::vector<TokenFileList> file_lists;
  // Whether a data digest is the expected one. Null if only `file_lists` say so.
  std::function<bool(Digest)> has_digest;
  std::vector<TokenFileList> other_lists;  // Of other runs, whose files a fork may have kept.
  std::set<Digest> source_digests;         // Of the training sources of any run.
  KeptFiles kept_files;                    // For a new fork.
  // For files in a bucket. See IndexSources.
  std::shared_ptr<const InputRecord> peer_inputs;
  int64_t max_download_bytes = std::numeric_limits<int64_t>::max();
  // If `file_lists` has a list and the matches fit none, throws Error instead of reading them.
  bool trusts_lists = false;
};

struct SelectedData {
  Dataset dataset;
  std::vector<std::string> notes;  // A sentence for each setting that matches ignored files.
  // If `dataset` is not the expected data, this names a recorded file that has changed or is
  // missing, where one is known.
  std::string mismatch;
};

// Opens the expected data if the matches of the patterns include it, and otherwise all matches
// that `kept_files` allows. Without a list, it looks for the files that an earlier release read, or
// that a fork has kept. Throws as Dataset::Open.
SelectedData OpenRecordedData(const DataSources& sources, const SamplingSettings& settings,
                              const ExpectedData& expected);

// Returns the paths of the expected validation files, if a list names them and `patterns` match
// them. Otherwise returns `patterns`.
std::vector<std::string> FindValidationFiles(const std::vector<std::string>& patterns,
                                             const ExpectedData& expected);

}  // namespace farpipe
