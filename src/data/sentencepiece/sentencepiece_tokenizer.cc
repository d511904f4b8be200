#include <sentencepiece_processor.h>
#include <sentencepiece_trainer.h>

#include <algorithm>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "base/error.h"
#include "data/characters.h"
#include "data/object_pool.h"
#include "data/sentencepiece/word_cache.h"
#include "data/sentencepiece_model.h"
#include "data/tokenizer_module.h"

namespace farpipe {
namespace {

constexpr int kReservedTokenCount = 3 + 256;  // <unk>, <s>, </s> and the bytes

void ThrowIfFailed(const sentencepiece::util::Status& status, std::string_view operation) {
  if (!status.ok()) throw Error("cannot {}: {}", operation, status.error_message());
}

class SentencePieceTokenizer : public Tokenizer {
 public:
  SentencePieceTokenizer(TokenizerFile file, const std::set<std::string>& special_tokens)
      : file_(std::move(file)) {
    if (!processor_.LoadFromSerializedProto(file_.content).ok()) {
      throw Error("{} is not a SentencePiece model or a tokenizer.json", file_.name);
    }
    context_token_count_ = std::ssize(EncodeWithLibrary(kContinuationContext));
    const SentencePieceModel model(file_.content);
    if (WordSplitter::SupportsModel(model)) word_splitter_.emplace(model);
    const DocumentTokens markers = file_.document_tokens.value_or(DocumentTokens());
    for (int32_t id = 0; id < std::ssize(model.pieces); ++id) {
      const SentencePieceModel::Piece& piece = model.pieces[id];
      if (piece.type == SentencePieceModel::PieceType::kUserDefined &&
          (special_tokens.contains(piece.text) || id == markers.start_id || id == markers.end_id)) {
        spellings_[id] = SpellText(piece.text);
      }
    }
    adds_dummy_prefix_ = model.adds_dummy_prefix;
    if (!model.IsLossless()) return;
    for (const char byte : kSpaceSymbol) {
      space_symbol_tokens_.push_back(
          processor_.PieceToId(fmt::format("<0x{:02X}>", static_cast<uint8_t>(byte))));
    }
  }

  int GetVocabSize() const override { return processor_.GetPieceSize(); }
  const TokenizerFile& GetFile() const override { return file_; }

  std::vector<std::vector<int32_t>> EncodeBatch(
      std::span<const TokenizerInput> inputs) const override {
    std::vector<std::vector<int32_t>> tokens(inputs.size());
    std::unique_ptr<WordCache> cache = caches_.TakeObject();
    if (!cache) cache = std::make_unique<WordCache>();
    for (size_t i = 0; i < inputs.size(); ++i) AppendTokens(inputs[i], *cache, tokens[i]);
    caches_.ReturnObject(std::move(cache));
    return tokens;
  }

  std::string Decode(std::span<const int32_t> tokens) const override {
    std::string text;
    ThrowIfFailed(processor_.Decode(std::vector<int>(tokens.begin(), tokens.end()), &text),
                  "decode tokens");
    return text;
  }

 private:
  std::vector<int32_t> EncodeWithLibrary(std::string_view text) const {
    std::vector<int32_t> tokens;
    ThrowIfFailed(processor_.Encode(text, &tokens), "encode text");
    return tokens;
  }

  std::vector<int32_t> SpellText(std::string_view text) const {
    std::vector<int32_t> tokens;
    VisitCharacters(text, [&](std::string_view character) {
      AppendSegment({character, false}, tokens);
    });
    return tokens;
  }

  // SentencePiece would decode a U+2581 of the text as a space, so a lossless model takes its
  // bytes.
  void AppendTokens(TokenizerInput input, WordCache& cache, std::vector<int32_t>& tokens) const {
    while (true) {
      const size_t end =
          space_symbol_tokens_.empty() ? std::string_view::npos : input.text.find(kSpaceSymbol);
      // The library adds no dummy prefix to an empty text.
      if (end == 0 && input.starts_document && adds_dummy_prefix_)
        AppendSegment({" ", false}, tokens);
      AppendWords({input.text.substr(0, end), input.starts_document}, cache, tokens);
      if (end == std::string_view::npos) return;
      tokens.insert(tokens.end(), space_symbol_tokens_.begin(), space_symbol_tokens_.end());
      input = {input.text.substr(end + kSpaceSymbol.size()), false};
    }
  }

  void AppendWords(TokenizerInput input, WordCache& cache, std::vector<int32_t>& tokens) const {
    if (!word_splitter_) return AppendSegment(input, tokens);
    while (!input.text.empty()) {
      const std::string_view word = input.text.substr(0, word_splitter_->FindWordEnd(input.text));
      if (input.starts_document) {
        AppendSegment({word, true}, tokens);
      } else {
        cache.AppendWord(word, tokens, [&](std::string_view text, std::vector<int32_t>& output) {
          AppendSegment({text, false}, output);
        });
      }
      input = {input.text.substr(word.size()), false};
    }
  }

  void AppendSegment(const TokenizerInput& input, std::vector<int32_t>& tokens) const {
    const std::vector<int32_t> encoded =
        input.starts_document
            ? EncodeWithLibrary(input.text)
            : EncodeWithLibrary(std::string(kContinuationContext).append(input.text));
    for (const int32_t id :
         std::span(encoded).subspan(input.starts_document ? 0 : context_token_count_)) {
      if (const auto spelling = spellings_.find(id); spelling != spellings_.end()) {
        tokens.insert(tokens.end(), spelling->second.begin(), spelling->second.end());
      } else {
        tokens.push_back(id);
      }
    }
  }

  TokenizerFile file_;
  sentencepiece::SentencePieceProcessor processor_;
  ptrdiff_t context_token_count_ = 0;
  bool adds_dummy_prefix_ = false;
  std::vector<int32_t> space_symbol_tokens_;  // empty unless the model is lossless
  // The library always matches user-defined symbols, so the special ones are spelled afterwards.
  std::map<int32_t, std::vector<int32_t>> spellings_;
  std::optional<WordSplitter> word_splitter_;
  mutable ObjectPool<WordCache> caches_;
};

std::unordered_set<std::string_view> SelectFrequentCharacters(
    const std::vector<std::string>& samples, size_t max_count) {
  constexpr int64_t kMinFrequencyDivisor = 100'000;
  std::unordered_map<std::string_view, int64_t> counts;
  int64_t size_bytes = 0;
  for (const std::string& sample : samples) {
    VisitCharacters(sample, [&](std::string_view character) { ++counts[character]; });
    size_bytes += std::ssize(sample);
  }
  counts.erase(kContinuationContext);  // It must merge with nothing.
  std::vector<std::pair<int64_t, std::string_view>> ranking;
  for (const auto& [character, count] : counts) {
    if (count >= size_bytes / kMinFrequencyDivisor) ranking.emplace_back(count, character);
  }
  std::sort(ranking.rbegin(), ranking.rend());
  ranking.resize(std::min(ranking.size(), max_count));
  std::unordered_set<std::string_view> selected;
  for (const auto& [count, character] : ranking) selected.insert(character);
  return selected;
}

// Yields the samples with each rare character replaced by a tab, which SentencePiece never makes
// part of a token. Its own character_coverage option fails if a script has more frequent characters
// than the vocabulary has tokens; here characters take at most half of the learned tokens.
class SampleIterator : public sentencepiece::SentenceIterator {
 public:
  SampleIterator(const std::vector<std::string>& samples, int vocab_size) {
    const auto frequent = SelectFrequentCharacters(samples, (vocab_size - kReservedTokenCount) / 2);
    for (const std::string& sample : samples) {
      std::string& filtered = samples_.emplace_back();
      VisitCharacters(sample, [&](std::string_view character) {
        filtered += frequent.contains(character) ? character : "\t";
      });
    }
  }

  bool done() const override { return index_ == samples_.size(); }
  void Next() override { ++index_; }
  const std::string& value() const override { return samples_[index_]; }
  sentencepiece::util::Status status() const override { return {}; }

 private:
  std::vector<std::string> samples_;
  size_t index_ = 0;
};

std::unique_ptr<Tokenizer> LoadModel(const TokenizerFile& file,
                                     const std::set<std::string>& special_tokens) {
  return std::make_unique<SentencePieceTokenizer>(file, special_tokens);
}

std::unique_ptr<Tokenizer> TrainModel(const std::vector<std::string>& samples, int vocab_size,
                                      bool adds_leading_space) {
  constexpr int kMinVocabSize = kReservedTokenCount + 4;
  if (vocab_size < kMinVocabSize) {
    throw Error("vocabulary size {} is below the minimum of {}: every byte has a token", vocab_size,
                kMinVocabSize);
  }
  const std::unordered_map<std::string, std::string> options = {
      {"model_type", "bpe"},
      {"vocab_size", std::to_string(vocab_size)},
      {"hard_vocab_limit", "false"},
      {"character_coverage", "1"},
      {"byte_fallback", "true"},
      {"normalization_rule_name", "identity"},
      {"add_dummy_prefix", adds_leading_space ? "true" : "false"},
      {"remove_extra_whitespaces", "false"},
      {"allow_whitespace_only_pieces", "true"},
      {"split_digits", "true"},
      {"max_sentence_length", "65535"},
      {"minloglevel", "2"},
  };
  SampleIterator iterator(samples, vocab_size);
  std::string model;
  ThrowIfFailed(sentencepiece::SentencePieceTrainer::Train(options, &iterator, &model),
                "train the tokenizer");
  return LoadModel({.name = "the trained tokenizer", .content = model}, {});
}

}  // namespace

const TokenizerModule kFarpipeTokenizerModule = {LoadModel, TrainModel};

}  // namespace farpipe
