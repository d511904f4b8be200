#include "data/corpus_writer.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.h"
#include "data/shard_sequence.h"

namespace farpipe {
namespace {

// Bounds the memory. Beyond this count, the division by IsHeldOut is final.
constexpr int64_t kMaxListedDocuments = 1 << 20;
// Validation may have this many times fewer or more tokens than its share.
constexpr double kShareTolerance = 4;

// Reads the shards of one side from start to end.
class SequentialReader {
 public:
  explicit SequentialReader(const std::vector<std::string>& paths) : files_(paths) {}

  void CopyTokens(int64_t count, ShardWriter& writer) {
    constexpr int64_t kBufferTokens = 1 << 20;
    for (const int64_t end = position_ + count; position_ < end; position_ += std::ssize(buffer_)) {
      buffer_.resize(std::min(end - position_, kBufferTokens));
      files_.ReadTokens(position_, buffer_);
      writer.AppendTokens(buffer_);
    }
  }

 private:
  ShardSequence files_;
  int64_t position_ = 0;
  std::vector<int32_t> buffer_;
};

// Renames the shards of `writer`, so that a new writer can use their names.
std::vector<std::string> MoveShardsAside(const ShardWriter& writer) {
  std::vector<std::string> paths;
  for (const std::string& path : writer.paths()) {
    std::filesystem::rename(path, paths.emplace_back(path + ".unbalanced"));
  }
  return paths;
}

}  // namespace

bool IsHeldOut(uint64_t document_hash, double validation_fraction) {
  return std::ldexp(static_cast<double>(document_hash), -64) < validation_fraction;
}

CorpusWriter::CorpusWriter(std::filesystem::path directory, const TokenizerIdentity& tokenizer,
                           int32_t max_shard_tokens, double validation_fraction,
                           bool has_prompt_flags)
    : directory_(std::move(directory)),
      tokenizer_(tokenizer),
      max_shard_tokens_(max_shard_tokens),
      validation_fraction_(validation_fraction),
      has_prompt_flags_(has_prompt_flags),
      writers_(CreateWriters()) {}

CorpusWriter::Writers CorpusWriter::CreateWriters() const {
  return {{directory_ / "train", tokenizer_, max_shard_tokens_, has_prompt_flags_},
          {directory_ / "val", tokenizer_, max_shard_tokens_, has_prompt_flags_}};
}

void CorpusWriter::StartDocument(uint64_t hash) {
  is_held_out_ = IsHeldOut(hash, validation_fraction_);
  if (++document_count_ <= kMaxListedDocuments) documents_.push_back({.hash = hash});
}

void CorpusWriter::AppendTokens(std::span<const int32_t> tokens) {
  (is_held_out_ ? writers_.validation : writers_.train).AppendTokens(tokens);
  if (document_count_ <= kMaxListedDocuments) documents_.back().token_count += std::ssize(tokens);
}

bool CorpusWriter::Finish() {
  writers_.train.CloseShard();
  writers_.validation.CloseShard();
  bool has_cut_document = false;
  if (document_count_ <= kMaxListedDocuments && IsUnbalanced()) {
    has_cut_document = AssignValidationTokens();
    RewriteShards();
  }
  if (train_token_count() == 0 || validation_token_count() == 0) {
    throw Error(
        "the input has {} tokens in {} documents, too few distinct ones for both training and "
        "validation at --validation-fraction {}",
        train_token_count() + validation_token_count(), document_count_, validation_fraction_);
  }
  return has_cut_document;
}

bool CorpusWriter::IsUnbalanced() const {
  const double ratio =
      static_cast<double>(validation_token_count()) / static_cast<double>(train_token_count());
  const double expected_ratio = validation_fraction_ / (1 - validation_fraction_);
  return ratio < expected_ratio / kShareTolerance || ratio > expected_ratio * kShareTolerance;
}

// Holds out, in order of their hashes, the documents that fit into the share. If those are too few,
// adds the smallest other document, or its end if it is more than half of the input.
bool CorpusWriter::AssignValidationTokens() {
  std::map<uint64_t, int64_t> token_counts;  // of all the documents with one hash
  for (const Document& document : documents_) token_counts[document.hash] += document.token_count;
  const int64_t total_count = train_token_count() + validation_token_count();
  const double share = validation_fraction_ * static_cast<double>(total_count);
  std::map<uint64_t, double> fractions;
  double held_out_count = 0;
  auto smallest = token_counts.end();
  for (auto entry = token_counts.begin(); entry != token_counts.end(); ++entry) {
    if (held_out_count + static_cast<double>(entry->second) <= share) {
      held_out_count += static_cast<double>(entry->second);
      fractions[entry->first] = 1;
    } else if (smallest == token_counts.end() || entry->second < smallest->second) {
      smallest = entry;
    }
  }
  bool has_cut_document = false;
  if (held_out_count < share / kShareTolerance) {
    has_cut_document = smallest->second > total_count / 2;
    fractions[smallest->first] = has_cut_document ? validation_fraction_ : 1;
  }
  for (Document& document : documents_) {
    document.validation_token_count = static_cast<int64_t>(
        std::ceil(fractions[document.hash] * static_cast<double>(document.token_count)));
  }
  return has_cut_document;
}

void CorpusWriter::RewriteShards() {
  SequentialReader train(MoveShardsAside(writers_.train));
  SequentialReader validation(MoveShardsAside(writers_.validation));
  writers_ = CreateWriters();
  for (const Document& document : documents_) {
    SequentialReader& reader = IsHeldOut(document.hash, validation_fraction_) ? validation : train;
    reader.CopyTokens(document.token_count - document.validation_token_count, writers_.train);
    reader.CopyTokens(document.validation_token_count, writers_.validation);
  }
  writers_.train.CloseShard();
  writers_.validation.CloseShard();
}

}  // namespace farpipe
