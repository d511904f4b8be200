#include <sentencepiece_processor.h>
#include <sentencepiece_trainer.h>

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "base/error.h"
#include "data/characters.h"
#include "data/tokenizer_module.h"

namespace farpipe {
namespace {

constexpr int kReservedTokenCount = 3 + 256;  // <unk>, <s>, </s> and the bytes

// SentencePiece writes a space as U+2581, and would decode a literal U+2581 as a space.
constexpr std::string_view kSpaceSymbol = "\u2581";
// A private-use character, which merges with nothing. Text that follows it is not a document start.
constexpr std::string_view kContinuationContext = "\U0010fffd";

void ThrowIfFailed(const sentencepiece::util::Status& status, std::string_view operation) {
  if (!status.ok()) throw Error("cannot {}: {}", operation, status.error_message());
}

class SentencePieceTokenizer : public Tokenizer {
 public:
  explicit SentencePieceTokenizer(std::unique_ptr<sentencepiece::SentencePieceProcessor> processor)
      : processor_(std::move(processor)),
        context_token_count_(std::ssize(EncodeWithLibrary(kContinuationContext))) {
    for (const char byte : kSpaceSymbol) {
      space_symbol_tokens_.push_back(
          processor_->PieceToId(fmt::format("<0x{:02X}>", static_cast<uint8_t>(byte))));
    }
  }

  int GetVocabSize() const override { return processor_->GetPieceSize(); }
  int32_t GetEndOfDocumentId() const override { return processor_->eos_id(); }
  std::string SerializeModel() const override { return processor_->serialized_model_proto(); }

  std::vector<int32_t> Encode(std::string_view text) const override {
    const size_t end = std::min(text.find(kSpaceSymbol), text.size());
    std::vector<int32_t> tokens = EncodeWithLibrary(text.substr(0, end));
    AppendContinuation(text.substr(end), tokens);
    return tokens;
  }

  std::vector<int32_t> EncodeContinuation(std::string_view text) const override {
    std::vector<int32_t> tokens;
    AppendContinuation(text, tokens);
    return tokens;
  }

  std::string Decode(std::span<const int32_t> tokens) const override {
    std::string text;
    ThrowIfFailed(processor_->Decode(std::vector<int>(tokens.begin(), tokens.end()), &text),
                  "decode tokens");
    return text;
  }

 private:
  std::vector<int32_t> EncodeWithLibrary(std::string_view text) const {
    std::vector<int32_t> tokens;
    ThrowIfFailed(processor_->Encode(text, &tokens), "encode text");
    return tokens;
  }

  void AppendContinuation(std::string_view text, std::vector<int32_t>& tokens) const {
    while (!text.empty()) {
      if (text.starts_with(kSpaceSymbol)) {
        tokens.insert(tokens.end(), space_symbol_tokens_.begin(), space_symbol_tokens_.end());
        text.remove_prefix(kSpaceSymbol.size());
        continue;
      }
      const std::string_view segment = text.substr(0, text.find(kSpaceSymbol));
      const auto encoded = EncodeWithLibrary(std::string(kContinuationContext).append(segment));
      tokens.insert(tokens.end(), encoded.begin() + context_token_count_, encoded.end());
      text.remove_prefix(segment.size());
    }
  }

  std::unique_ptr<sentencepiece::SentencePieceProcessor> processor_;
  ptrdiff_t context_token_count_;
  std::vector<int32_t> space_symbol_tokens_;  // <unk> if the model has no byte tokens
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

std::unique_ptr<Tokenizer> LoadModel(const std::filesystem::path& path) {
  auto processor = std::make_unique<sentencepiece::SentencePieceProcessor>();
  const sentencepiece::util::Status status = processor->Load(path.string());
  if (status.code() == sentencepiece::util::StatusCode::kInternal) {
    throw Error("{} is not a SentencePiece model", path.string());
  }
  ThrowIfFailed(status, "load the tokenizer");
  return std::make_unique<SentencePieceTokenizer>(std::move(processor));
}

std::unique_ptr<Tokenizer> TrainModel(const std::vector<std::string>& samples, int vocab_size) {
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
      {"add_dummy_prefix", "false"},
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
  auto processor = std::make_unique<sentencepiece::SentencePieceProcessor>();
  ThrowIfFailed(processor->LoadFromSerializedProto(model), "load the trained tokenizer");
  return std::make_unique<SentencePieceTokenizer>(std::move(processor));
}

}  // namespace

const TokenizerModule kFarpipeTokenizerModule = {LoadModel, TrainModel};

}  // namespace farpipe
