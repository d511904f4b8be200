#include "data/document_delimiters.h"

#include <limits>

#include "data/shard_sequence.h"

namespace farpipe {
namespace {

DocumentDelimiters GetRequiredDelimiters(const TokenizerIdentity& identity) {
  const DocumentDelimiters delimiters = identity.GetDelimiters();
  if (delimiters.start_id >= 0 || delimiters.end_id >= 0) return delimiters;
  throw Error(
      "training.mask_documents needs a token that occurs only between documents, but the end token "
      "{} occurs inside some; prepare all the data with an --end-token that no document contains, "
      "such as the base model's",
      identity.end_of_document_id);
}

}  // namespace

DocumentDelimiters FindDocumentDelimiters(const std::vector<std::string>& train_patterns,
                                          const std::vector<std::string>& validation_patterns) {
  std::vector<Shard> shards = ShardSequence(train_patterns).shards();
  const ShardSequence validation(validation_patterns);
  shards.insert(shards.end(), validation.shards().begin(), validation.shards().end());
  const DataTokenizer data = IdentifyTokenizer(shards, std::numeric_limits<int>::max());
  if (!data.identity || data.identity->end_of_document_id < 0) return {};
  std::erase_if(shards,
                [](const Shard& shard) { return !shard.tokenizer || shard.tokenizer->layout; });
  const std::optional<TokenizerFile> legacy_file =
      IdentifyTokenizer(shards, std::numeric_limits<int>::max()).file;
  if (legacy_file && legacy_file->ParsesSpecialTokens()) {
    throw Error(
        "an earlier release prepared the corpus of {} with --parse-special-tokens, so its end "
        "token may occur inside documents; prepare it again",
        legacy_file->name);
  }
  return GetRequiredDelimiters(*data.identity);
}

void CheckDocumentDelimiters(const DocumentDelimiters& configured, const DataTokenizer& data) {
  if (!data.identity || data.identity->end_of_document_id < 0) return;
  const DocumentDelimiters actual = GetRequiredDelimiters(*data.identity);
  if ((configured.start_id < 0 || configured.start_id == actual.start_id) &&
      (configured.end_id < 0 || configured.end_id == actual.end_id)) {
    return;
  }
  const bool has_end = actual.end_id >= 0;
  throw Error(
      "training.end_of_document_token is {} and training.start_of_document_token is {}, but the "
      "documents of data.train {} with {}; set them to {} and {}",
      configured.end_id, configured.start_id, has_end ? "end" : "start",
      has_end ? actual.end_id : actual.start_id, actual.end_id, has_end ? -1 : actual.start_id);
}

}  // namespace farpipe
