#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "data/shard.h"
#include "data/tokenizer_file.h"

namespace farpipe {

// A run and the runs before it, in the order of their creation. Each is named by a key.
struct RunLineage {
  std::vector<Digest> earlier_keys;
  Digest parent_key;
  Digest key;
  bool lacks_checkpoint = false;  // The run has initial weights, but this machine does not.
};

// What is known about the tokenizer that wrote some token files.
struct DataTokenizer {
  std::optional<TokenizerIdentity> identity;  // from the headers that `prepare` writes
  std::optional<TokenizerFile> file;          // from beside the token files, or from the checkpoint
  FARPIPE_FIELDS(identity, file)

  std::optional<Digest> FindDigest() const;
  // True only if both are known, and differ.
  bool DiffersFrom(const DataTokenizer& other) const;
};

// Throws Error, naming two files, if the shards' headers and the tokenizer files beside them do not
// all agree, and if the tokenizer has more than `vocab_size` tokens.
DataTokenizer IdentifyTokenizer(const std::vector<Shard>& shards, int vocab_size);

// Throws Error, naming two corpora, if no export could encode text as both of them do.
void CheckCorporaAgree(const std::vector<Shard>& shards);

// Gives `file`, which was not beside the shards, the document tokens of their headers.
void AdoptDocumentTokens(const TokenizerIdentity& identity, TokenizerFile& file);

// Adds the settings in the directory of a run's initial weights to `tokenizer`. Throws Error if the
// tokenizer there has another vocabulary.
void AdoptCheckpointTokenizer(const std::filesystem::path& checkpoint_directory,
                              DataTokenizer& tokenizer);

}  // namespace farpipe
