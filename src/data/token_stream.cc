#include "data/token_stream.h"

#include <algorithm>
#include <array>

#include "base/cpu_count.h"
#include "base/text_file.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

// Part of the digest's definition: changing it changes every run ID.
constexpr int64_t kBlockTokens = 1 << 16;
constexpr int kMaxScanThreads = 8;
constexpr size_t kBlocksPerThread = 64;

int64_t GetBlockStart(size_t block_index) {
  return static_cast<int64_t>(block_index) * kBlockTokens;
}

size_t CountBlocks(int64_t token_count) { return (token_count + kBlockTokens - 1) / kBlockTokens; }

template <typename T>
Digest ComputeVectorDigest(const std::vector<T>& values) {
  return ComputeDigest(AsBytes(std::span(values)));
}

void CheckVocabulary(const ShardSequence& files, int64_t start, const std::vector<int32_t>& block,
                     int vocab_size) {
  const auto is_invalid = [&](int32_t token) { return token < 0 || token >= vocab_size; };
  // Unlike the search, counting is vectorized.
  if (std::count_if(block.begin(), block.end(), is_invalid) == 0) return;
  const auto invalid = std::find_if(block.begin(), block.end(), is_invalid);
  const int64_t position = start + (invalid - block.begin());
  const size_t index = files.FindShard(position);
  throw Error("{}: token {} at position {} is outside the vocabulary (model.vocab_size is {})",
              files.shards()[index].file->name(), *invalid, position - files.GetShardStart(index),
              vocab_size);
}

[[noreturn]] void ThrowChangedBlock(const ShardSequence& files, int64_t start, int64_t size) {
  const size_t first = files.FindShard(start);
  const size_t last = files.FindShard(start + size - 1);
  throw Error(
      "{}{} changed after the run started: the {} tokens from position {} no longer have their "
      "digest; restore the data and run the same command again",
      files.shards()[first].file->name(),
      first == last ? "" : " or a file up to " + files.shards()[last].file->name(), size,
      start - files.GetShardStart(first));
}

}  // namespace

TokenStream::TokenStream(ShardSequence files, int vocab_size,
                         const std::filesystem::path& index_directory,
                         const ProgressCallback& report_progress)
    : files_(std::move(files)),
      token_count_(files_->token_count()),
      block_digests_(CountBlocks(token_count_)),
      index_name_(
          fmt::format("{}-{}.blocks", files_->ComputeMetadataDigest().ToHex(), vocab_size)) {
  if (index_directory.empty() || !LoadIndex(index_directory / index_name_)) {
    ScanBlocks(vocab_size, report_progress);
  }
  digest_ = ComputeVectorDigest(block_digests_);
}

TokenStream::TokenStream(std::vector<int32_t> tokens)
    : tokens_(std::move(tokens)), token_count_(std::ssize(tokens_)) {
  for (size_t i = 0; i < CountBlocks(token_count_); ++i) {
    block_digests_.push_back(ComputeVectorDigest(ReadBlock(i)));
  }
  digest_ = ComputeVectorDigest(block_digests_);
}

std::vector<int32_t> TokenStream::ReadBlock(size_t block_index) const {
  const int64_t start = GetBlockStart(block_index);
  std::vector<int32_t> block(std::min(kBlockTokens, token_count_ - start));
  if (files_) {
    files_->ReadTokens(start, block);
  } else {
    ReadTokens(start, block);
  }
  return block;
}

void TokenStream::ReadTokens(int64_t position, std::span<int32_t> output) const {
  FARPIPE_CHECK(position >= 0 && position + std::ssize(output) <= token_count_);
  if (!files_) {
    std::copy_n(tokens_.begin() + position, output.size(), output.begin());
    return;
  }
  while (!output.empty()) {
    const size_t block_index = position / kBlockTokens;
    const std::vector<int32_t> block = ReadBlock(block_index);
    if (ComputeVectorDigest(block) != block_digests_[block_index]) {
      ThrowChangedBlock(*files_, GetBlockStart(block_index), std::ssize(block));
    }
    const int64_t offset = position % kBlockTokens;
    const int64_t count = std::min(std::ssize(output), std::ssize(block) - offset);
    std::copy_n(block.begin() + offset, count, output.begin());
    output = output.subspan(count);
    position += count;
  }
}

Digest TokenStream::ComputeRangeDigest(int64_t start, int64_t end) const {
  std::vector<Digest> digests;
  while (start < end) {
    const int64_t size = std::min(end - start, kBlockTokens - start % kBlockTokens);
    if (size == kBlockTokens) {
      digests.push_back(block_digests_[start / kBlockTokens]);
    } else {
      std::vector<int32_t> tokens(size);
      files().ReadTokens(start, tokens);
      digests.push_back(ComputeVectorDigest(tokens));
    }
    start += size;
  }
  return ComputeVectorDigest(digests);
}

void TokenStream::ScanBlocks(int vocab_size, const ProgressCallback& report_progress) {
  FARPIPE_CHECK(files_.has_value());
  const ShardSequence& files = *files_;
  const size_t block_count = block_digests_.size();
  ThreadPool pool(std::min({CountAvailableCpus(), kMaxScanThreads,
                            1 + static_cast<int>(block_count / kBlocksPerThread)}));
  int64_t total_bytes = 0;
  for (const Shard& shard : files.shards()) total_bytes += shard.file->size_bytes();
  const size_t round_size = kBlocksPerThread * pool.thread_count();
  for (size_t first = 0; first < block_count; first += round_size) {
    report_progress("checking the tokens from " + files.shards().front().file->name(),
                    static_cast<int64_t>(__int128_t{total_bytes} * first / block_count),
                    total_bytes);
    pool.ParallelFor(std::min(round_size, block_count - first), [&](size_t i) {
      const std::vector<int32_t> block = ReadBlock(first + i);
      CheckVocabulary(files, GetBlockStart(first + i), block, vocab_size);
      block_digests_[first + i] = ComputeVectorDigest(block);
    });
  }
}

// An index file is the block digests, followed by their digest. A damaged one is ignored.
bool TokenStream::LoadIndex(const std::filesystem::path& path) {
  std::vector<Digest> digests(block_digests_.size() + 1);
  try {
    ReadOnlyFile(path).ReadBytes(0, std::as_writable_bytes(std::span(digests)));
  } catch (const Error&) {
    return false;
  }
  const Digest checksum = digests.back();
  digests.pop_back();
  if (ComputeVectorDigest(digests) != checksum) return false;
  block_digests_ = std::move(digests);
  loaded_index_path_ = path;
  return true;
}

std::filesystem::path TokenStream::SaveIndex(const std::filesystem::path& index_directory) const {
  FARPIPE_CHECK(files_.has_value());
  std::filesystem::path path = index_directory / index_name_;
  if (path == loaded_index_path_) return path;
  const std::array parts = {AsText(AsBytes(std::span(block_digests_))),
                            AsText(AsBytes(std::span(&digest_, 1)))};
  WriteFileParts(path, parts);
  return path;
}

}  // namespace farpipe
