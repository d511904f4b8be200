#include "data/token_stream.h"

#include <glob.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "base/cpu_count.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

// Part of the digest's definition: changing it changes every run ID.
constexpr int64_t kDigestBlockTokens = 1 << 16;
constexpr int kMaxVerifyThreads = 8;
constexpr size_t kBlocksPerThread = 64;

std::vector<std::string> ExpandPattern(const std::string& pattern) {
  std::error_code error;
  if (std::filesystem::is_regular_file(pattern, error)) return {pattern};
  glob_t matches{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, globfree);
  if (glob(pattern.c_str(), GLOB_NOSORT, nullptr, &matches) != 0) {
    throw Error("no file matches the data pattern {}: {}", pattern,
                error ? error.message() : "Not a regular file");
  }
  std::vector<std::string> paths(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  std::sort(paths.begin(), paths.end());
  return paths;
}

}  // namespace

TokenStream::TokenStream(std::vector<Shard> shards) : shards_(std::move(shards)), offsets_{0} {
  for (const Shard& shard : shards_) offsets_.push_back(offsets_.back() + shard.GetTokenCount());
}

TokenStream TokenStream::OpenPatterns(const std::vector<std::string>& patterns) {
  std::vector<Shard> shards;
  for (const std::string& pattern : patterns) {
    for (const std::string& path : ExpandPattern(pattern)) shards.push_back(OpenShard(path));
  }
  return TokenStream(std::move(shards));
}

size_t TokenStream::FindShard(int64_t position) const {
  FARPIPE_CHECK(position >= 0 && position < token_count());
  return std::upper_bound(offsets_.begin(), offsets_.end(), position) - offsets_.begin() - 1;
}

void TokenStream::ReadTokens(int64_t position, std::span<int32_t> output) const {
  while (!output.empty()) {
    const size_t index = FindShard(position);
    const int64_t count = std::min(std::ssize(output), offsets_[index + 1] - position);
    shards_[index].ReadTokens(position - offsets_[index], output.first(count));
    output = output.subspan(count);
    position += count;
  }
}

Digest TokenStream::VerifyTokens(int vocab_size) const {
  std::vector<Digest> digests((token_count() + kDigestBlockTokens - 1) / kDigestBlockTokens);
  ThreadPool pool(std::min({CountAvailableCpus(), kMaxVerifyThreads,
                            1 + static_cast<int>(digests.size() / kBlocksPerThread)}));
  pool.ParallelFor(digests.size(), [&](size_t i) {
    const auto start = static_cast<int64_t>(i) * kDigestBlockTokens;
    std::vector<int32_t> block(std::min(kDigestBlockTokens, token_count() - start));
    ReadTokens(start, block);
    const auto invalid = std::find_if(block.begin(), block.end(), [&](int32_t token) {
      return token < 0 || token >= vocab_size;
    });
    if (invalid != block.end()) {
      const int64_t position = start + (invalid - block.begin());
      const size_t index = FindShard(position);
      throw Error("{}: token {} at position {} is outside the vocabulary (model.vocab_size is {})",
                  shards_[index].name, *invalid, position - offsets_[index], vocab_size);
    }
    digests[i] = ComputeDigest(AsBytes(std::span(block)));
  });
  return ComputeDigest(AsBytes(std::span(digests)));
}

}  // namespace farpipe
