#pragma once

// transformers extends a tokenizer.json by the tokens that the settings beside it list.

#include <optional>
#include <string>

#include "data/tokenizer_file.h"

namespace farpipe {

// Returns the tokenizer.json that the settings of `file` extend. For a SentencePiece model without
// one, it holds only the vocabulary.
std::string SelectBaseRules(const TokenizerFile& file);

// Returns `content`, a tokenizer.json, with the added tokens of the settings of `file`, under the
// IDs that transformers gives them. It keeps its bytes if it declares all those. Throws Error.
std::string MergeAddedTokens(const std::string& content, const TokenizerFile& file);

// Merges the added tokens into a tokenizer.json if that gives it the digest `data_digest`.
void RestorePreparedContent(std::optional<Digest> data_digest, TokenizerFile& file);

// Whether only added tokens of the settings of `file` have IDs of `vocab_size` or more.
bool FitsWithoutAddedTokens(const TokenizerFile& file, int vocab_size);

// Returns `content`, a tokenizer.json, without the added tokens with IDs of `vocab_size` or more.
std::string TruncateAddedTokens(const std::string& content, int vocab_size);

// Throws Error, naming a token, if the library gives it the ID of another one, or if `file` starts
// or ends documents with an ID that it declares and the library does not assign.
void CheckLibraryIds(const TokenizerFile& file);

// Throws Error, naming a token, if the settings of `run` add one that a text of `data` could spell,
// and that the tokenizer of `data` lacks.
void CheckAddedTokensAreKnown(const TokenizerFile& data, const TokenizerFile& run);

// Throws Error, naming a token, if `data` can contain an added token that the export or `generate`
// would lack after `run` has adopted the settings of `data`.
void CheckRunKeepsAddedTokens(const TokenizerFile& data, TokenizerFile run);

}  // namespace farpipe
