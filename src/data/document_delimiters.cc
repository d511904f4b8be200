#include "data/document_delimiters.h"

#include <limits>
#include <nlohmann/json.hpp>

#include "data/data_pattern.h"
#include "data/document_tokens.h"
#include "data/shard_sequence.h"
#include "data/tokenizer_merge.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

DocumentDelimiters GetRequiredDelimiters(const TokenizerIdentity& identity) {
  const DocumentDelimiters delimiters = identity.GetDelimiters();
  if (delimiters.start_id >= 0 || delimiters.end_id >= 0) return delimiters;
  throw Error(
      "training.mask_documents needs a token that occurs only between documents, but the end token "
      "{} occurs inside some or does not end all; prepare all the data with an --end-token that no "
      "document contains, "
      "such as the base model's. If it separates texts and no chat template uses it, set "
      "training.end_of_document_token to it",
      identity.end_of_document_id);
}

// Whether `id` is known to end a text and not a turn, so that it is a delimiter inside an input
// document too. Only the user knows that of "</s>", which ends the turns of some chat formats.
bool IsTextSeparator(const TokenizerFile& file, int32_t id, bool is_confirmed) {
  const Vocabulary vocabulary(file);
  if (!vocabulary.IsSpecial(id) && !vocabulary.IsAdded(id)) return false;
  const std::string& token = vocabulary.GetText(id);
  if (!is_confirmed && token != "<|endoftext|>" && token != "<|end_of_text|>") return false;
  const std::string templates = ReadChatTemplates(file);
  return templates.find(token) == std::string::npos &&
         (templates.find("eos_token") == std::string::npos ||
          ReadSpecialToken(ParseTokenizerConfig(file), "eos_token") != token);
}

// False if the corpora have neither the same end token nor a common delimiter.
bool SeparatesAllCorpora(const TokenizerIdentity& identity, const TokenizerFile& file) {
  const DocumentDelimiters delimiters = identity.GetDelimiters();
  return delimiters.start_id >= 0 || delimiters.end_id >= 0 ||
         file.document_tokens.value_or(DocumentTokens()).other_end_ids.empty();
}

}  // namespace

DocumentDelimiters FindDocumentDelimiters(const std::vector<std::string>& train_patterns,
                                          const std::vector<std::string>& validation_patterns) {
  std::vector<Shard> shards = ShardSequence(ExpandPatterns(train_patterns)).shards();
  const ShardSequence validation(ExpandPatterns(validation_patterns));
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

void CheckDocumentDelimiters(const DocumentDelimiters& configured, const DataTokenizer& data,
                             bool is_end_confirmed) {
  if (!data.identity || data.identity->end_of_document_id < 0) return;
  if (configured.start_id < 0 && configured.end_id == data.identity->end_of_document_id &&
      data.file && SeparatesAllCorpora(*data.identity, *data.file) &&
      IsTextSeparator(*data.file, configured.end_id, is_end_confirmed)) {
    return;
  }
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
