#include "data/shard_writer.h"

#include <cerrno>
#include <cstring>
#include <vector>

#include "data/shard.h"

namespace farpipe {

ShardWriter::ShardWriter(std::filesystem::path prefix, const TokenizerIdentity& tokenizer,
                         int32_t max_shard_tokens, bool has_prompt_flags)
    : prefix_(std::move(prefix)),
      tokenizer_(tokenizer),
      has_prompt_flags_(has_prompt_flags),
      token_size_bytes_(tokenizer.vocab_size <= 1 << 16 && !has_prompt_flags ? 2 : 4),
      max_shard_tokens_(max_shard_tokens) {}

void ShardWriter::AppendTokens(std::span<const int32_t> tokens) {
  while (!tokens.empty()) {
    if (!file_.is_open()) OpenNextShard();
    const auto part =
        tokens.first(std::min<size_t>(tokens.size(), max_shard_tokens_ - shard_token_count_));
    if (token_size_bytes_ == 2) {
      const std::vector<uint16_t> narrowed(part.begin(), part.end());
      file_ << AsText(AsBytes(std::span(narrowed)));
    } else {
      file_ << AsText(AsBytes(part));
    }
    ThrowIfFailed();
    shard_token_count_ += static_cast<int32_t>(part.size());
    token_count_ += std::ssize(part);
    tokens = tokens.subspan(part.size());
    if (shard_token_count_ == max_shard_tokens_) CloseShard();
  }
}

void ShardWriter::CloseShard() {
  if (!file_.is_open()) return;
  file_.seekp(0);
  WriteHeader();
  file_.close();
  ThrowIfFailed();
}

void ShardWriter::OpenNextShard() {
  paths_.push_back(fmt::format("{}_{:06}.bin", prefix_.string(), paths_.size()));
  file_.open(paths_.back(), std::ios::binary);
  shard_token_count_ = 0;
  WriteHeader();
}

void ShardWriter::WriteHeader() {
  const LlmcHeader header =
      CreateLlmcHeader(token_size_bytes_, shard_token_count_, tokenizer_, has_prompt_flags_);
  file_ << AsText(AsBytes(std::span(header)));
}

void ShardWriter::ThrowIfFailed() const {
  if (!file_) throw Error("cannot write {}: {}", paths_.back(), std::strerror(errno));
}

}  // namespace farpipe
