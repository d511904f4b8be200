#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "data/tokenizer_file.h"

namespace farpipe {

// A private-use character, which merges with nothing. Text that follows it is not a document start,
// to which some tokenizers prepend a space.
inline constexpr std::string_view kContinuationContext = "\U0010fffd";

struct TokenizerInput {
  std::string_view text;
  bool starts_document = true;
  std::string_view context;  // The end of the document's preceding text, if it is known.
  // Only of a chat, as ChatRenderer gives them. The tokens outside these get kPromptFlag. A batch
  // has either only chats or none, and they need a tokenizer.json.
  std::string_view answer_ranges;
};

// A SentencePiece model or a tokenizer.json. Thread-safe. Text is valid UTF-8.
class Tokenizer {
 public:
  virtual ~Tokenizer() = default;

  virtual int GetVocabSize() const = 0;
  virtual const TokenizerFile& GetFile() const = 0;

  // No special token is added. None is recognized in the text either, unless the file has
  // DocumentTokens::parses_special_tokens.
  virtual std::vector<std::vector<int32_t>> EncodeBatch(
      std::span<const TokenizerInput> inputs) const = 0;
  // Each ID is below GetVocabSize().
  virtual std::string Decode(std::span<const int32_t> tokens) const = 0;

  // Encodes the start of a document.
  std::vector<int32_t> Encode(std::string_view text) const {
    const TokenizerInput input{text};
    return EncodeBatch({&input, 1}).front();
  }
};

// Throws Error if `file` is not a tokenizer.
std::unique_ptr<Tokenizer> LoadTokenizer(const TokenizerFile& file);
std::unique_ptr<Tokenizer> LoadTokenizer(const std::filesystem::path& path);

// Trains a lossless byte-pair model with at most `vocab_size` tokens. The model depends only on the
// arguments. Each sample is shorter than 64 KiB. With `adds_leading_space`, the model puts a
// space before each document.
std::unique_ptr<Tokenizer> TrainTokenizer(const std::vector<std::string>& samples, int vocab_size,
                                          bool adds_leading_space);

}  // namespace farpipe
