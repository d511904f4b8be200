#pragma once

// The tokenizer of each run of a history, as objects of an InputRecord.

#include <filesystem>

#include "data/data_tokenizer.h"
#include "data/input_record.h"

namespace farpipe {

// What a recorded tokenizer's settings are known to include.
enum class TokenizerCoverage : uint8_t {
  kStale,       // An earlier release recorded them for another run of the history.
  kPartial,     // The run's own data, but perhaps not its initial weights or its parent's data.
  kUnverified,  // An earlier release recorded them without a checksum, for all runs.
  kComplete,
};

struct RunTokenizer {
  DataTokenizer tokenizer;
  TokenizerCoverage coverage = TokenizerCoverage::kStale;
  std::optional<InputReference> reference;  // Absent if the record names no tokenizer for the run.
  bool is_intact = false;                   // The record has the object of `reference`.
  FileContents checkpoint_files;  // Of the initial weights, if `tokenizer` has no file for them.
};

// Returns the tokenizers of an output directory or a state directory, of any release. The plain
// copy stands in for a damaged object that it equals.
InputRecord ReadTokenizerRecord(const std::filesystem::path& directory);

// The same with the lists of token files.
InputRecord ReadInputRecord(const std::filesystem::path& directory);

// Returns the tokenizer that `record` names for the run with `run_key`.
RunTokenizer FindRunTokenizer(const InputRecord& record, Digest run_key);
// Returns the most complete intact tokenizer of any run. All have the same vocabulary.
RunTokenizer FindAnyTokenizer(const InputRecord& record);
// Adds the settings of an earlier release's record, of an earlier run, to the partial `file`.
void CompleteFromLegacyRecord(const InputRecord& record, TokenizerFile& file);
// Adds `tokenizer` to the objects of `record` if a reference names it.
void RestoreTokenizerObject(const DataTokenizer& tokenizer, InputRecord& record);

// Returns the tokenizer of the directory's current run, or else of any. Empty if none is recorded.
DataTokenizer ReadRecordedTokenizer(const std::filesystem::path& directory);

// Returns what UpdateTokenizerRecord would write for the record of an earlier release, or nothing
// once it has.
InputRecord ReadUnconvertedTokenizers(const std::filesystem::path& directory,
                                      const RunLineage& lineage);

// Durably converts the record of an earlier release, and repairs the plain copy and the objects
// from each other. With `data_tokenizer`, it also records the tokenizer of the run of `lineage`,
// unless one that is as complete is named already: that of its parent, with the settings of its
// data added as MergeCorpusSettings does. No other run's tokenizer changes. See LacksChatSettings
// for `lacks_chat_settings`. Throws Error.
void UpdateTokenizerRecord(const std::filesystem::path& directory, const RunLineage& lineage,
                           const DataTokenizer* data_tokenizer, bool lacks_chat_settings = false);

// Whether a shard holds rendered chats, and the tokenizer with their template is not beside it.
bool LacksChatSettings(const std::vector<Shard>& shards);

// Whether `tokenizer` differs from the one in `run_directory`, and damage cannot be the cause: a
// copy without a checksum yields to the headers of shards that the run has used.
bool ContradictsRecord(const std::filesystem::path& run_directory, const DataTokenizer& tokenizer);

// Throws Error if `tokenizer` differs from the one in `run_directory`. A run whose record may lack
// them takes the settings in `checkpoint_directory`, as AdoptCheckpointTokenizer does. Either path
// may be empty.
void ResolveRunTokenizer(const std::filesystem::path& run_directory,
                         const std::filesystem::path& checkpoint_directory,
                         DataTokenizer& tokenizer);

// Throws Error if the export of the run in `run_directory` would have an added token that the
// resolved `tokenizer` of its data encodes as text.
void CheckRunAddedTokens(const std::filesystem::path& run_directory,
                         const DataTokenizer& tokenizer);

}  // namespace farpipe
