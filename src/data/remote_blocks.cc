#include "data/remote_blocks.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <thread>

#include "data/remote_buckets.h"

namespace farpipe {
namespace {

std::atomic<bool> reports_outages = false;

// A cached token has 16 bits if all of its block fit.
Bytes PackTokens(std::span<const int32_t> tokens) {
  uint32_t bits = 0;
  for (const int32_t token : tokens) bits |= token;
  const std::vector<uint16_t> narrow(tokens.begin(),
                                     bits >> 16 == 0 ? tokens.end() : tokens.begin());
  const ByteSpan bytes = narrow.empty() ? AsBytes(tokens) : AsBytes(std::span(narrow));
  return {bytes.begin(), bytes.end()};
}

template <typename Token>
std::vector<int32_t> UnpackTokens(ByteSpan bytes) {
  std::vector<Token> tokens(bytes.size() / sizeof(Token));
  std::memcpy(tokens.data(), bytes.data(), bytes.size());
  return {tokens.begin(), tokens.end()};
}

// An object that was replaced by the same content has a new version, so only the last attempt
// requires the opened one. That attempt tells a changed object from damage in transit.
Bytes DownloadBlock(const RemoteBlock& block) {
  std::vector<int32_t> tokens(block.token_count);
  for (const ReadMode mode : {ReadMode::kUnverified, ReadMode::kUnverified, ReadMode::kUnverified,
                              ReadMode::kConfirmed}) {
    block.files->ReadTokens(block.position, tokens, mode);
    if (ComputeDigest(AsBytes(std::span(tokens))) == block.digest) return PackTokens(tokens);
  }
  return {};  // The cache stores no empty value.
}

SharedBytes LoadCachedBlock(const RemoteBlock& block) {
  return GetRemoteCache().LoadValue(block.digest, [&] { return DownloadBlock(block); });
}

// A silent server would block the worker's other stages, and be reported as a hung job after
// runtime.disk_timeout_ms. The download goes on, so a later attempt finds the block in the cache.
SharedBytes LoadBlockWithTimeout(const RemoteBlock& block) {
  constexpr std::chrono::seconds kTimeout{6};
  std::packaged_task<SharedBytes()> task(std::bind_front(LoadCachedBlock, block));
  std::future<SharedBytes> result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(kTimeout) == std::future_status::ready) return result.get();
  throw RemoteOutageError(
      "cannot read {}: timeout: the bucket has not sent a block within {} s",
      block.files->shards()[block.files->FindShard(block.position)].file->name(), kTimeout.count());
}

}  // namespace

std::vector<int32_t> LoadRemoteBlock(const RemoteBlock& block) try {
  SharedBytes bytes;
  if (reports_outages) {
    bytes = LoadBlockWithTimeout(block);
  } else {
    RetryDuringOutage([&] { bytes = LoadCachedBlock(block); });
  }
  if (bytes.empty()) return {};
  const bool is_narrow = bytes.size() == block.token_count * sizeof(uint16_t);
  return (is_narrow ? UnpackTokens<uint16_t> : UnpackTokens<int32_t>)(bytes.span());
} catch (const ObjectMismatchError& error) {
  throw Error("{}; restore the run's data and run the same command again", error.what());
}

bool PrefetchRemoteBlock(const RemoteBlock& block, bool is_urgent) {
  const Shard& shard = block.files->shards()[block.files->FindShard(block.position)];
  return GetRemoteCache().PrefetchValue(block.digest, block.token_count * shard.token_size_bytes,
                                        is_urgent, [block] { return DownloadBlock(block); });
}

void CacheRemoteBlock(Digest digest, std::span<const int32_t> tokens) {
  GetRemoteCache().LoadValue(digest, [&] { return PackTokens(tokens); });
}

void ReportRemoteOutages() { reports_outages = true; }

}  // namespace farpipe
