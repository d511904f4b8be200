#pragma once

// A run has one tokenizer, but its corpora and its checkpoint each bring settings for it.

#include "data/tokenizer_file.h"

namespace farpipe {

inline constexpr const char* kVocabularyFileName = "vocab.json";

// Whether `files` has more than the settings of a model.
bool HasTokenizerSources(const FileContents& files);

// Returns the concatenated chat templates of `file`, which are empty if it has none.
std::string ReadChatTemplates(const TokenizerFile& file);

// Throws Error, naming both, if the documents of two corpora start with different tokens.
void CheckSameStartToken(const TokenizerFile& left, const TokenizerFile& right);
// Throws Error, naming both, if two corpora have chat templates of which neither takes precedence.
void CheckSameChatTemplate(const TokenizerFile& left, const TokenizerFile& right);
// Throws Error, naming a token, unless one of the two vocabularies serves both `data` and the
// weights that were trained with `checkpoint`.
void CheckVocabulariesAgree(const TokenizerFile& data, const TokenizerFile& checkpoint);

// Adds the document tokens and the settings of `corpus` to those of `run`, which has the same
// tokenizer. Rendered chats take precedence over plain text, and otherwise `corpus` does.
void MergeCorpusSettings(const TokenizerFile& corpus, TokenizerFile& run);

// Adds the source files of a checkpoint, whose tokenizer may be unknown, to those of `data`.
void MergeCheckpointSettings(const FileContents& files,
                             const std::optional<TokenizerFile>& checkpoint, TokenizerFile& data);

// Adds the source files of a checkpoint that has no tokenizer.json or tokenizer.model to `file`. If
// the tokenizer is unknown, `file` becomes one without content, which only carries them.
void AddCheckpointFiles(const FileContents& files, std::optional<TokenizerFile>& file);
// Resets `file` if it has no content, and returns the source files that it carried.
FileContents TakeCheckpointFiles(std::optional<TokenizerFile>& file);

}  // namespace farpipe
