#pragma once

// A run's copy of its tokenizer, in tokenizer/ of an output directory or a state directory.

#include <filesystem>

#include "data/data_tokenizer.h"

namespace farpipe {

// The result is empty if nothing is recorded. The parents/N and pinned/N of a run have its record.
// Throws Error.
DataTokenizer ReadRecordedTokenizer(const std::filesystem::path& run_directory);

// Durably merges `tokenizer` into the record, as MergeCorpusSettings does, and repairs damaged
// files. Never replaces an intact record by another tokenizer. A fork's settings extend those of
// its parent, and leave those of every earlier run unchanged.
void RecordTokenizer(const DataTokenizer& tokenizer, const std::filesystem::path& run_directory,
                     const RunLineage& lineage = {});

// Whether `tokenizer` differs from the one in `run_directory`, and damage cannot be the cause: a
// copy without a checksum yields to the headers of shards that the run has used.
bool ContradictsRecord(const std::filesystem::path& run_directory, const DataTokenizer& tokenizer);

// Throws Error if `tokenizer` differs from the one in `run_directory`. A run that has no record yet
// takes the tokenizer in `checkpoint_directory`, as AdoptCheckpointTokenizer does. Either path may
// be empty.
void ResolveRunTokenizer(const std::filesystem::path& run_directory,
                         const std::filesystem::path& checkpoint_directory,
                         DataTokenizer& tokenizer);

// Throws Error if the export of the run in `run_directory` would have an added token that the
// resolved `tokenizer` of its data encodes as text.
void CheckRunAddedTokens(const std::filesystem::path& run_directory,
                         const DataTokenizer& tokenizer);

}  // namespace farpipe
