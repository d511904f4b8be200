#include "data/token_stream.h"

#include <algorithm>
#include <array>

#include "base/cpu_count.h"
#include "base/text_file.h"
#include "data/outage_scope.h"
#include "data/read_only_file.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

// Part of the digest's definition: changing it changes every run ID.
constexpr int64_t kBlockTokens = 1 << 16;
constexpr int kMaxScanThreads = 8;
constexpr size_t kBlocksPerThread = 64;
// The requests to a bucket are larger and more, because each waits for a round trip.
constexpr size_t kBlocksPerRequest = 16;
constexpr int kRemoteScanThreads = 16;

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
  for (int64_t offset = 0; offset < std::ssize(block); ++offset) {
    if (!is_invalid(block[offset])) continue;
    const size_t index = files.FindShard(start + offset);
    const Shard& shard = files.shards()[index];
    const int32_t token = shard.has_prompt_flags ? block[offset] & ~kPromptFlag : block[offset];
    if (!is_invalid(token)) continue;
    throw Error("{}: token {} at position {} is outside the vocabulary (model.vocab_size is {})",
                shard.file->name(), token, start + offset - files.GetShardStart(index), vocab_size);
  }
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

TokenStream::TokenStream(ShardSequence files, int vocab_size, const IndexSources& index_sources,
                         const ProgressCallback& report_progress)
    : files_(std::make_shared<const ShardSequence>(std::move(files))),
      is_remote_(files_->HasRemoteFile()),
      token_count_(files_->token_count()),
      block_digests_(CountBlocks(token_count_)),
      index_name_(
          fmt::format("{}-{}.blocks", files_->ComputeMetadataDigest().ToHex(), vocab_size)) {
  const std::filesystem::path& directory = index_sources.record_directory;
  if (is_remote_) {
    IndexRemoteFiles(vocab_size, index_sources, report_progress);
  } else if (directory.empty() || !LoadIndex(GetIndexDirectory(directory) / index_name_)) {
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
  if (is_remote_) return LoadRemoteBlock(GetRemoteBlock(block_index));
  const int64_t start = GetBlockStart(block_index);
  std::vector<int32_t> block(std::min(kBlockTokens, token_count_ - start));
  if (files_) {
    files_->ReadTokens(start, block);
  } else {
    ReadTokens(start, block);
  }
  return block;
}

RemoteBlock TokenStream::GetRemoteBlock(size_t block_index) const {
  const int64_t start = GetBlockStart(block_index);
  return {files_, start, std::min(kBlockTokens, token_count_ - start), block_digests_[block_index]};
}

bool TokenStream::PrefetchTokens(int64_t position, int64_t count, bool is_urgent) const {
  bool has_begun = true;
  for (size_t index = position / kBlockTokens; is_remote_ && index < CountBlocks(position + count);
       ++index) {
    if (!PrefetchRemoteBlock(GetRemoteBlock(index), is_urgent)) has_begun = false;
  }
  return has_begun;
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
      const int64_t start = GetBlockStart(block_index);
      ThrowChangedBlock(*files_, start, std::min(kBlockTokens, token_count_ - start));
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
      is_remote_ ? ReadTokens(start, tokens) : files().ReadTokens(start, tokens);
      digests.push_back(ComputeVectorDigest(tokens));
    }
    start += size;
  }
  return ComputeVectorDigest(digests);
}

void TokenStream::IndexRemoteFiles(int vocab_size, const IndexSources& index_sources,
                                   const ProgressCallback& report_progress) {
  if (auto digests = FindRemoteIndex(index_sources, GetRemoteIndexKey(), block_digests_.size())) {
    block_digests_ = std::move(*digests);
    return;
  }
  if (files_->SumFileSizes() > index_sources.max_download_bytes) {
    throw MissingIndexError("it is waiting for another worker to check the tokens from {}",
                            files_->shards().front().file->name());
  }
  ScanBlocks(vocab_size, report_progress);
  RememberRemoteIndex(GetRemoteIndexKey(), block_digests_);
}

void TokenStream::ScanBlockRange(size_t first_index, size_t end_index, int vocab_size) {
  const int64_t start = GetBlockStart(first_index);
  std::vector<int32_t> tokens(std::min(GetBlockStart(end_index), token_count_) - start);
  RetryDuringOutage([&] { files_->ReadTokens(start, tokens, ReadMode::kConfirmed); });
  CheckVocabulary(*files_, start, tokens, vocab_size);
  for (size_t index = first_index; index < end_index; ++index) {
    const std::span<const int32_t> rest = std::span(tokens).subspan(GetBlockStart(index) - start);
    const std::span<const int32_t> block = rest.first(std::min(kBlockTokens, std::ssize(rest)));
    block_digests_[index] = ComputeDigest(AsBytes(block));
    if (is_remote_) CacheRemoteBlock(block_digests_[index], block);
  }
}

void TokenStream::ScanBlocks(int vocab_size, const ProgressCallback& report_progress) {
  const size_t block_count = block_digests_.size();
  const size_t range_size = is_remote_ ? kBlocksPerRequest : 1;
  ThreadPool pool(is_remote_
                      ? std::min(kRemoteScanThreads, 1 + static_cast<int>(block_count / range_size))
                      : std::min({CountAvailableCpus(), kMaxScanThreads,
                                  1 + static_cast<int>(block_count / kBlocksPerThread)}));
  const int64_t total_bytes = files_->SumFileSizes();
  const size_t round_size = kBlocksPerThread * pool.thread_count();
  const bool fails_on_outage = FailOnOutageScope::IsActive();
  const auto scan_range = [&](size_t begin, size_t end) {
    std::optional<FailOnOutageScope> outage_scope;  // For the pool's threads.
    if (fails_on_outage) outage_scope.emplace();
    ScanBlockRange(begin, end, vocab_size);
  };
  for (size_t first = 0; first < block_count; first += round_size) {
    report_progress("checking the tokens from " + files_->shards().front().file->name(),
                    static_cast<int64_t>(__int128_t{total_bytes} * first / block_count),
                    total_bytes);
    pool.ParallelForRanges(
        std::min(round_size, block_count - first), range_size,
        [&](size_t begin, size_t end) { scan_range(first + begin, first + end); });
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

std::filesystem::path TokenStream::SaveIndex(const std::filesystem::path& record_directory) const {
  FARPIPE_CHECK(files_ != nullptr);
  if (is_remote_) {
    WriteRemoteIndex(record_directory, GetRemoteIndexKey(), block_digests_);
    return {};
  }
  std::filesystem::path path = GetIndexDirectory(record_directory) / index_name_;
  if (path == loaded_index_path_) return path;
  const std::array parts = {AsText(AsBytes(std::span(block_digests_))),
                            AsText(AsBytes(std::span(&digest_, 1)))};
  WriteFileParts(path, parts);
  return path;
}

}  // namespace farpipe
