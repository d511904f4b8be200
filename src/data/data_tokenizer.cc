#include "data/data_tokenizer.h"

#include <algorithm>
#include <set>

#include "base/command_line.h"
#include "data/added_tokens.h"
#include "data/corpus_directory.h"
#include "data/document_tokens.h"
#include "data/local_directory.h"
#include "data/tokenizer_merge.h"

namespace farpipe {
namespace {

// Returns the checkpoint's tokenizer in the format that the data names, or else in the one that
// transformers loads.
std::optional<TokenizerFile> ReadCheckpointTokenizer(const std::filesystem::path& directory,
                                                     const FileContents& files,
                                                     std::optional<Digest> data_digest) {
  const bool has_json = files.contains(kTokenizerJsonFileName);
  const bool uses_model =
      files.contains(kSentencePieceFileName) &&
      (!has_json || ComputeDigest(AsBytes(files.at(kSentencePieceFileName))) == data_digest);
  if (!has_json && !uses_model) return std::nullopt;
  TokenizerFile file = ReadStoredTokenizerFile(
      directory / (uses_model ? kSentencePieceFileName : kTokenizerJsonFileName));
  file.source_files = files;
  RestorePreparedContent(data_digest, file);
  if (!data_digest && file.IsJson()) file.content = MergeAddedTokens(file.content, file);
  return file;
}

void CheckSameVocabulary(const DataTokenizer& data, const TokenizerFile& checkpoint) {
  if (!data.DiffersFrom({.file = checkpoint})) return;
  if (!data.file) {
    throw Error(
        "data.train was prepared with another tokenizer file than {} of data.initial_weights; "
        "prepare it with that --tokenizer, or put its own beside the shards if the two have the "
        "same vocabulary",
        checkpoint.name);
  }
  CheckVocabulariesAgree(*data.file, checkpoint);
}

// A slow byte-level tokenizer has only vocab.json and merges.txt.
void CheckSameSlowVocabulary(const DataTokenizer& data, const std::filesystem::path& directory,
                             const FileContents& files) try {
  if (!data.FindDigest() || !files.contains(kVocabularyFileName)) return;
  TokenizerFile checkpoint{.name = directory / kTokenizerJsonFileName, .source_files = files};
  checkpoint.content =
      MergeAddedTokens(R"({"model":{"vocab":)" + files.at(kVocabularyFileName) + "}}", checkpoint);
  CheckSameVocabulary(data, checkpoint);
} catch (const Error& error) {
  throw Error("{}. transformers' save_pretrained writes that tokenizer.json from {}", error.what(),
              (directory / kVocabularyFileName).string());
}

// Tokens that `prepare` did not write are taken to come from the file that transformers loads.
void PreferJsonSource(TokenizerFile& file) {
  const auto source = file.source_files.find(kTokenizerJsonFileName);
  if (file.IsJson() || file.document_tokens || source == file.source_files.end()) return;
  file.name = std::filesystem::path(file.name).replace_filename(kTokenizerJsonFileName);
  file.content = MergeAddedTokens(source->second, file);
}

DocumentTokens GetDocumentTokens(const TokenizerIdentity& identity) {
  const DocumentLayout layout = identity.layout.value_or(DocumentLayout());
  return {layout.start_id, identity.end_of_document_id, layout.parses_special_tokens};
}

// Returns a tokenizer for each directory of `shards`. It has no content if only headers name it.
std::vector<TokenizerFile> ReadCorpusTokenizers(const std::vector<Shard>& shards) {
  std::vector<TokenizerFile> files;
  std::set<std::filesystem::path> directories;
  for (const Shard& shard : shards) {
    const std::filesystem::path directory = std::filesystem::path(shard.file->name()).parent_path();
    if (!directories.insert(directory).second) continue;
    const auto path = FindTokenizerFile(directory);
    TokenizerFile file{.name = shard.file->name()};
    ReadLocalDirectory(directory, [&](const LocalDirectory& local) {
      CheckCorpusIsComplete(local.path());
      if (!path) return;
      file = ReadTokenizerFile(local.path() / path->filename());
      file.name = *path;
    });
    if (shard.tokenizer && (shard.tokenizer->layout || (path && !file.document_tokens))) {
      file.document_tokens = GetDocumentTokens(*shard.tokenizer);
    }
    files.push_back(std::move(file));
  }
  return files;
}

// Throws Error if `digest`, of the file `name`, differs from `other_digest`, of one of `files`,
// only by the added tokens of the settings.
void CheckCorpusIsCurrent(const std::string& name, Digest digest, Digest other_digest,
                          const std::vector<TokenizerFile>& files) {
  for (const TokenizerFile& file : files) {
    const auto source = file.source_files.find(kTokenizerJsonFileName);
    if (source == file.source_files.end() || !file.IsJson() ||
        file.ComputeContentDigest() != other_digest ||
        ComputeDigest(AsBytes(source->second)) != digest) {
      continue;
    }
    throw Error(
        "{0} and {1} belong to different tokenizers: only the second has the added tokens of its "
        "settings, which `prepare` ignored up to release 0.3.0; prepare the corpus of {0} again, "
        "with {2}",
        name, file.name, FormatShellCommand({"--tokenizer", file.name}));
  }
}

// Keeps the delimiters that `identity`, of the shard `name`, has too.
void MergeIdentity(const TokenizerIdentity& identity, const std::string& name,
                   TokenizerIdentity& merged) {
  const DocumentDelimiters own = identity.GetDelimiters();
  DocumentDelimiters common = merged.GetDelimiters();
  if (common.start_id != own.start_id) common.start_id = -1;
  if (common.end_id != own.end_id) common.end_id = -1;
  // Chats have their own end token. Only document masks need a common one, and check for it.
  const bool has_chats = GetDocumentTokens(identity).parses_special_tokens ||
                         GetDocumentTokens(merged).parses_special_tokens;
  if (merged.end_of_document_id != identity.end_of_document_id && common.end_id < 0 &&
      common.start_id < 0 && !has_chats) {
    throw Error("{} ends documents with token {}, but the files before it use token {}", name,
                identity.end_of_document_id, merged.end_of_document_id);
  }
  if (identity.layout && (!merged.layout || identity.layout->parses_special_tokens))
    merged = identity;
  if (merged.layout) merged.layout->delimiters = common;
}

}  // namespace

std::optional<Digest> DataTokenizer::FindDigest() const {
  if (identity) return identity->digest;
  if (file && !file->content.empty()) return file->ComputeContentDigest();
  return std::nullopt;
}

bool DataTokenizer::DiffersFrom(const DataTokenizer& other) const {
  const std::optional<Digest> digest = FindDigest();
  const std::optional<Digest> other_digest = other.FindDigest();
  return digest && other_digest && digest != other_digest &&
         !(file && file->MatchesDigest(*other_digest)) &&
         !(other.file && other.file->MatchesDigest(*digest));
}

DataTokenizer IdentifyTokenizer(const std::vector<Shard>& shards, int vocab_size) {
  DataTokenizer tokenizer;
  const std::vector<TokenizerFile> files = ReadCorpusTokenizers(shards);
  bool has_usable_file = false;
  std::string first_name;
  Digest first_digest;
  const auto check_agreement = [&](const std::string& name, const Digest& digest) {
    if (first_name.empty()) {
      first_name = name;
      first_digest = digest;
    } else if (digest != first_digest) {
      CheckCorpusIsCurrent(first_name, first_digest, digest, files);
      CheckCorpusIsCurrent(name, digest, first_digest, files);
      throw Error(
          "{} and {} belong to different tokenizers; prepare all the data of a run with the same "
          "--tokenizer",
          first_name, name);
    }
  };
  for (const Shard& shard : shards) {
    if (const auto& identity = shard.tokenizer) {
      check_agreement(shard.file->name(), identity->digest);
      // TokenStream refuses the data if it does contain a token without an embedding.
      if (identity->vocab_size > vocab_size && !has_usable_file) {
        has_usable_file = std::ranges::any_of(files, [&](const TokenizerFile& file) {
          return file.ComputeContentDigest() == identity->digest &&
                 FitsWithoutAddedTokens(file, vocab_size);
        });
      }
      if (identity->vocab_size > vocab_size && !has_usable_file) {
        throw Error("{} comes from a tokenizer of {} tokens, but model.vocab_size is {}",
                    shard.file->name(), identity->vocab_size, vocab_size);
      }
      if (!tokenizer.identity) tokenizer.identity = *identity;
      MergeIdentity(*identity, shard.file->name(), *tokenizer.identity);
    }
  }
  for (const TokenizerFile& file : files) {
    if (file.content.empty()) continue;
    check_agreement(file.name, file.ComputeContentDigest());
    if (!tokenizer.file) tokenizer.file = file;
  }
  // The first source takes precedence, and validation data comes last.
  for (auto file = files.rbegin(); tokenizer.file && file != files.rend(); ++file) {
    MergeCorpusSettings(*file, *tokenizer.file);
  }
  if (tokenizer.file && !tokenizer.identity) PreferJsonSource(*tokenizer.file);
  return tokenizer;
}

void CheckCorporaAgree(const std::vector<Shard>& shards) {
  const std::vector<TokenizerFile> files = ReadCorpusTokenizers(shards);
  const TokenizerFile* with_tokens = nullptr;
  std::map<bool, const TokenizerFile*> with_template;  // by ParsesSpecialTokens
  for (const TokenizerFile& file : files) {
    if (with_tokens != nullptr) CheckSameStartToken(*with_tokens, file);
    if (file.document_tokens) with_tokens = &file;
    if (ReadChatTemplates(file).empty()) continue;
    CheckSameChatTemplate(*with_template.emplace(file.ParsesSpecialTokens(), &file).first->second,
                          file);
  }
}

void AdoptDocumentTokens(const TokenizerIdentity& identity, TokenizerFile& file) {
  DocumentTokens tokens = GetDocumentTokens(identity);
  if (!identity.layout) tokens.start_id = SelectDocumentTokens(file).start_id;
  file.document_tokens = tokens;
}

void AdoptCheckpointTokenizer(const std::filesystem::path& checkpoint_directory,
                              DataTokenizer& tokenizer) {
  FileContents files;
  std::optional<TokenizerFile> checkpoint;
  ReadLocalDirectory(checkpoint_directory, [&](const LocalDirectory& local) {
    files = ReadSourceFiles(local.path());
    checkpoint = ReadCheckpointTokenizer(local.path(), files, tokenizer.FindDigest());
    if (checkpoint) checkpoint->name = local.RestoreNames(checkpoint->name);
  });
  if (!checkpoint) {
    CheckSameSlowVocabulary(tokenizer, checkpoint_directory, files);
    AddCheckpointFiles(files, tokenizer.file);
    return;
  }
  CheckSameVocabulary(tokenizer, *checkpoint);
  if (tokenizer.file) {
    MergeCheckpointSettings(files, checkpoint, *tokenizer.file);
  } else {
    if (tokenizer.identity) AdoptDocumentTokens(*tokenizer.identity, *checkpoint);
    tokenizer.file = std::move(checkpoint);
  }
}

}  // namespace farpipe
