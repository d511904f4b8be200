#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace farpipe {

// A SentencePiece model. Immutable and thread-safe. Text is valid UTF-8.
class Tokenizer {
 public:
  virtual ~Tokenizer() = default;

  virtual int GetVocabSize() const = 0;
  // Returns the ID of the token that ends a document, or -1 if the model has none.
  virtual int32_t GetEndOfDocumentId() const = 0;
  // Returns the content of a tokenizer.model file.
  virtual std::string SerializeModel() const = 0;

  // Encodes the start of a document. No special token is added.
  virtual std::vector<int32_t> Encode(std::string_view text) const = 0;
  // Encodes text that continues a document, without the space that some models prepend to one.
  virtual std::vector<int32_t> EncodeContinuation(std::string_view text) const = 0;
  // Throws Error if an ID is not below GetVocabSize().
  virtual std::string Decode(std::span<const int32_t> tokens) const = 0;
};

// Throws Error if `path` is not a SentencePiece model.
std::unique_ptr<Tokenizer> LoadTokenizer(const std::filesystem::path& path);

// Trains a lossless byte-pair model with at most `vocab_size` tokens. The model depends only on the
// arguments. Each sample is shorter than 64 KiB.
std::unique_ptr<Tokenizer> TrainTokenizer(const std::vector<std::string>& samples, int vocab_size);

}  // namespace farpipe
