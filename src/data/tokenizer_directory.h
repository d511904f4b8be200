#pragma once

// tokenizer/ of an output directory or a state directory. Up to release 0.3.1 it was the only
// record of a run's tokenizer; now it has a plain copy of the current run's.

#include <filesystem>
#include <set>
#include <vector>

#include "data/data_tokenizer.h"

namespace farpipe {

// tokenizer/record of release 0.3.1.
struct LegacyTokenizerRecord {
  // The tokenizer's settings in some runs, which a later fork has changed.
  struct Version {
    TokenizerFile file;
    std::set<Digest> run_keys;
    FARPIPE_FIELDS(file, run_keys)
  };

  std::optional<TokenizerIdentity> identity;
  std::optional<TokenizerFile> file;
  std::set<Digest> run_keys;  // The runs that `file` is known to apply to.
  std::vector<Version> earlier_versions;
  bool is_partial = false;  // It may lack the settings of the initial weights or of earlier data.
  FARPIPE_FIELDS(identity, file, run_keys, earlier_versions, is_partial)
};

std::filesystem::path GetPlainCopyDirectory(const std::filesystem::path& directory);

// Both return an empty result if their files are missing, or are known to be damaged.
LegacyTokenizerRecord ReadLegacyTokenizerRecord(const std::filesystem::path& directory);
DataTokenizer ReadPlainTokenizerCopy(const std::filesystem::path& directory);

// In the form of a corpus. Durable.
void WritePlainTokenizerCopy(const DataTokenizer& tokenizer,
                             const std::filesystem::path& directory);

}  // namespace farpipe
