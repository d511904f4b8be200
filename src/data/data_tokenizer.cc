#include "data/data_tokenizer.h"

#include <limits>
#include <set>

#include "data/shard_sequence.h"

namespace farpipe {

std::optional<Digest> DataTokenizer::FindDigest() const {
  if (identity) return identity->digest;
  if (file) return file->ComputeContentDigest();
  return std::nullopt;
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

std::optional<int32_t> FindEndOfDocumentId(const std::vector<std::string>& patterns) {
  const std::optional<TokenizerIdentity> identity =
      IdentifyTokenizer(ShardSequence(patterns).shards(), std::numeric_limits<int>::max()).identity;
  return identity ? std::optional(identity->end_of_document_id) : std::nullopt;
}

}  // namespace farpipe
