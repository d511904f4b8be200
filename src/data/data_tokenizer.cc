#include "data/data_tokenizer.h"

#include <limits>
#include <set>

#include "data/shard_sequence.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

// Returns the checkpoint's tokenizer, preferably in the format that the data names.
std::optional<TokenizerFile> ReadCheckpointTokenizer(const std::filesystem::path& directory,
                                                     const FileContents& files,
                                                     std::optional<Digest> data_digest) {
  std::optional<TokenizerFile> file;
  for (const char* name : {kSentencePieceFileName, kTokenizerJsonFileName}) {
    if (files.contains(name) && (!file || ComputeDigest(AsBytes(files.at(name))) == data_digest)) {
      file = ReadStoredTokenizerFile(directory / name);
    }
  }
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
  if (!Vocabulary(*data.file).IsCompatibleWith(Vocabulary(checkpoint))) {
    throw Error(
        "data.train belongs to the tokenizer {}, but data.initial_weights to one with another "
        "vocabulary; prepare the data with --tokenizer {}",
        data.file->name, checkpoint.name);
  }
}

}  // namespace

std::optional<Digest> DataTokenizer::FindDigest() const {
  if (identity) return identity->digest;
  if (file) return file->ComputeContentDigest();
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
  std::string first_name;
  Digest first_digest;
  const auto check_agreement = [&](const std::string& name, const Digest& digest) {
    if (first_name.empty()) {
      first_name = name;
      first_digest = digest;
    } else if (digest != first_digest) {
      throw Error(
          "{} and {} belong to different tokenizers; prepare all the data of a run with the same "
          "--tokenizer",
          first_name, name);
    }
  };
  std::set<std::filesystem::path> directories;
  for (const Shard& shard : shards) {
    const std::filesystem::path directory = std::filesystem::path(shard.file->name()).parent_path();
    if (const auto& identity = shard.tokenizer) {
      check_agreement(shard.file->name(), identity->digest);
      if (identity->vocab_size > vocab_size) {
        throw Error("{} comes from a tokenizer of {} tokens, but model.vocab_size is {}",
                    shard.file->name(), identity->vocab_size, vocab_size);
      }
      if (tokenizer.identity &&
          tokenizer.identity->end_of_document_id != identity->end_of_document_id) {
        throw Error("{} ends documents with token {}, but the files before it use token {}",
                    shard.file->name(), identity->end_of_document_id,
                    tokenizer.identity->end_of_document_id);
      }
      tokenizer.identity = identity;
    }
    if (!directories.insert(directory).second) continue;
    if (const auto path = FindTokenizerFile(directory)) {
      tokenizer.file = ReadTokenizerFile(*path);
      check_agreement(*path, tokenizer.file->ComputeContentDigest());
    }
  }
  return tokenizer;
}

void AdoptCheckpointTokenizer(const std::filesystem::path& checkpoint_directory,
                              DataTokenizer& tokenizer) {
  const FileContents files = ReadSourceFiles(checkpoint_directory);
  if (auto file = ReadCheckpointTokenizer(checkpoint_directory, files, tokenizer.FindDigest())) {
    CheckSameVocabulary(tokenizer, *file);
    if (!tokenizer.file) tokenizer.file = std::move(file);
  }
  if (!tokenizer.file) return;
  FileContents& source_files = tokenizer.file->source_files;
  if (HasTokenizerSettings(files)) {
    source_files = files;
  } else if (!source_files.empty()) {
    for (const char* name : {kModelConfigFileName, kGenerationConfigFileName}) {
      source_files.erase(name);
      if (files.contains(name)) source_files[name] = files.at(name);
    }
  }
}

std::optional<int32_t> FindEndOfDocumentId(const std::vector<std::string>& patterns) {
  const std::optional<TokenizerIdentity> identity =
      IdentifyTokenizer(ShardSequence(patterns).shards(), std::numeric_limits<int>::max()).identity;
  return identity ? std::optional(identity->end_of_document_id) : std::nullopt;
}

}  // namespace farpipe
