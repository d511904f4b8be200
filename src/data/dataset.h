#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/error.h"
#include "base/ids.h"
#include "data/data_tokenizer.h"
#include "data/mixture.h"
#include "data/progress.h"
#include "data/token_file_list.h"

namespace farpipe {

// The part of a run's definition that decides which tokens form a microbatch.
struct SamplingSettings {
  uint64_t seed = 0;
  int vocab_size = 0;
  int microbatch_size = 1;  // sequences
  int sequence_length = 0;
  MixtureStart mixture_start;
  int64_t sequences_per_step = 0;  // How far ahead files in a bucket are read.
};

struct DataSources {
  std::vector<std::string> train_patterns;
  std::vector<std::string> validation_patterns;
  // The share of the training sequences of each pattern. If empty, the patterns form one source.
  std::vector<double> train_weights;
  // Where an earlier Dataset may have saved its record. Unchanged files are then not read again,
  // and the tokenizer must be the recorded one.
  std::filesystem::path record_directory;
  std::filesystem::path checkpoint_directory;  // Of the run's initial weights, if it has any.
  RunLineage lineage;
  // The run has accepted its data before, and the caller compares the digests.
  bool is_existing_run = false;
  // For files in a bucket. See IndexSources.
  std::shared_ptr<const InputRecord> peer_inputs;
  int64_t max_download_bytes = std::numeric_limits<int64_t>::max();
};

// The files of one source, or of the validation data.
struct SourcePaths {
  std::string setting_name;
  std::vector<std::string> patterns;
  uint64_t weight = 1;
  std::vector<std::string> paths;
  bool operator==(const SourcePaths&) const = default;
};

// The sources with a weight above 0, and then the validation data.
using FileSelection = std::vector<SourcePaths>;

// Selects the matches of each pattern, in byte order of their paths. Throws Error for a pattern
// without a match.
FileSelection MatchDataFiles(const DataSources& sources);

// Whether the output directory or state directory has a commit.
bool HasCommits(const std::filesystem::path& directory);

// Refuses data for a new run or a new fork. A run of an earlier release may be using that data.
class NewDataError : public Error {
 public:
  using Error::Error;
};

Digest ComputeDataDigest(const Mixture& mixture, Digest validation_digest);

// Whether the tokens of chats keep their kPromptFlag.
enum class PromptFlags : uint8_t { kRemoved, kKept };

// The training and validation tokens of a run. Immutable and thread-safe. A read throws Error if a
// file has changed since the start.
//
// A microbatch is [microbatch_size][sequence_length + 1] token IDs: of each row, the first
// sequence_length are the inputs and the last sequence_length are the targets.
class Dataset {
 public:
  // Opens the shards that match the glob patterns, and checks them. Throws Error, naming the file
  // and the cause, for a pattern without a match, a malformed or truncated shard, a token that is
  // not below vocab_size, fewer than sequence_length + 1 tokens, shards of different tokenizers, or
  // a file that is read twice. A side without patterns has no microbatches.
  static Dataset Open(const DataSources& sources, const SamplingSettings& settings,
                      const ProgressCallback& report_progress = ProgressPrinter(false));

  // The same for some of the matches.
  static Dataset OpenFiles(const DataSources& sources, const FileSelection& selection,
                           const SamplingSettings& settings,
                           const ProgressCallback& report_progress = ProgressPrinter(false));

  // The same for tokens in memory.
  static Dataset CreateFromTokens(std::vector<int32_t> train_tokens,
                                  std::vector<int32_t> validation_tokens,
                                  const SamplingSettings& settings);

  // Covers the token sequences and their weights, but not their paths, file formats or division
  // into shards.
  const Digest& digest() const { return digest_; }
  // Returns the digest that this validation data has together with the sources of `mixture`.
  Digest ComputeDigestWith(const Mixture& mixture) const {
    return ComputeDataDigest(mixture, validation_.digest());
  }
  // The tokens of the entry `index` of the FileSelection.
  const TokenStream& GetStream(size_t index) const {
    return index < sources_.size() ? sources_[index].stream : validation_;
  }
  const Mixture& mixture() const { return mixture_; }
  const DataTokenizer& tokenizer() const { return tokenizer_; }
  int64_t train_token_count() const;
  int64_t validation_token_count() const { return validation_.token_count(); }

  // Empty for tokens in memory.
  const TokenFileList& file_list() const { return file_list_; }

  // Stores the list of the files, their block digests and the tokenizer in the directory of a run
  // that uses this data. Reads no token file. Only for data in files.
  void SaveRecord(const std::filesystem::path& directory) const;
  // Stores only the block digests, which do not make this the data of a run. Returns the results of
  // TokenStream::SaveIndex.
  std::set<std::filesystem::path> SaveIndexes(const std::filesystem::path& directory) const;

  // Returns `count` rows of the endless sequence of training rows, which depends only on the
  // tokens, the weights and the SamplingSettings. The sources take turns by their weights.
  // Each epoch of a source visits every window of sequence_length targets once, in an order keyed
  // by the seed and the epoch.
  std::vector<int32_t> ReadTrainingSequences(uint64_t first_sequence_index, int count,
                                             PromptFlags flags = PromptFlags::kRemoved) const;

  // Independent of the seed. Any microbatches 0..n-1 are spread over the whole validation set, and
  // repeat a window only once all windows are used.
  std::vector<int32_t> ReadValidationMicrobatch(Microbatch microbatch,
                                                PromptFlags flags = PromptFlags::kRemoved) const;

 private:
  struct Source {
    TokenStream stream;
    uint64_t weight = 1;
  };

  Dataset(std::vector<Source> sources, TokenStream validation, DataTokenizer tokenizer,
          const SamplingSettings& settings);

  // Reuses a recorded list that has the layout of these files.
  TokenFileList ListFiles(const DataSources& sources) const;

  struct Window {
    const TokenStream* stream;
    int64_t position;
  };
  Window LocateTrainingWindow(uint64_t sequence_index) const;
  // Returns whether the download of all of these rows had begun before.
  bool PrefetchSequences(uint64_t first_sequence_index, int count, bool is_urgent) const;
  void ReadAhead(uint64_t first_sequence_index, int count) const;

  std::vector<Source> sources_;
  Mixture mixture_;
  TokenStream validation_;
  DataTokenizer tokenizer_;
  RunLineage lineage_;
  SamplingSettings settings_;
  Digest digest_;
  TokenFileList file_list_;
};

}  // namespace farpipe
