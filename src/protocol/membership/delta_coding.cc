#include "protocol/membership/delta_coding.h"

#include <zstd.h>

#include <bit>

#include "base/serialize.h"

namespace farpipe {
namespace {

// The first level that searches the base for its longest match. It saves a leader 10% of its bytes.
constexpr int kZstdLevel = 5;
constexpr size_t kMinLongBaseBytes = size_t{256} << 10;

uint32_t ComputeChecksum(ByteSpan base) {
  return base.empty() ? 0 : static_cast<uint32_t>(ComputeDigest(base).low) | 1;
}

// The levels' own windows and hash tables do not reach across a base of megabytes.
Bytes CompressAgainstLongBase(ByteSpan encoding, ByteSpan base) {
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                   ZSTD_freeCCtx);
  FARPIPE_CHECK(context != nullptr);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog,
                         static_cast<int>(std::bit_width(base.size() + encoding.size())));
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes compressed(ZSTD_compressBound(encoding.size()));
  const size_t size = ZSTD_compress2(context.get(), compressed.data(), compressed.size(),
                                     encoding.data(), encoding.size());
  FARPIPE_CHECK(ZSTD_isError(size) == 0);
  compressed.resize(size);
  return compressed;
}

}  // namespace

Bytes Decompress(ByteSpan compressed, ByteSpan base, size_t max_size_bytes) {
  static thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  // The error values exceed the limit too.
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size <= max_size_bytes) {
    Bytes encoding(size);
    if (ZSTD_decompress_usingDict(context.get(), encoding.data(), size, compressed.data(),
                                  compressed.size(), base.data(), base.size()) == size) {
      return encoding;
    }
  }
  throw Error("malformed message: a delta or bundle is not a zstd frame of at most {} bytes",
              max_size_bytes);
}

Bytes Compress(ByteSpan encoding, ByteSpan base, int zstd_level) {
  static thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  Bytes compressed(ZSTD_compressBound(encoding.size()));
  const size_t size =
      ZSTD_compress_usingDict(context.get(), compressed.data(), compressed.size(), encoding.data(),
                              encoding.size(), base.data(), base.size(), zstd_level);
  FARPIPE_CHECK(ZSTD_isError(size) == 0);
  compressed.resize(size);
  return compressed;
}

Delta EncodeDelta(size_t type, ByteSpan encoding, ByteSpan base) {
  return {type, ComputeChecksum(base),
          base.size() < kMinLongBaseBytes ? Compress(encoding, base, kZstdLevel)
                                          : CompressAgainstLongBase(encoding, base)};
}

std::optional<Message> DeltaDecoder::Decode(const WorkerName& sender, const Delta& delta,
                                            Time now) {
  Base& base = bases_[{sender, delta.type, delta.stage}];
  if (delta.base_checksum == 0) base.encoding.clear();
  if (delta.base_checksum != ComputeChecksum(base.encoding)) return std::nullopt;
  base = {Decompress(delta.bytes, base.encoding, kMaxExpandedBytes), now};
  auto message = Deserialize<Message>(base.encoding, "delta-coded message");
  if (message.index() != delta.type) {
    throw Error("malformed message: a delta of type {} holds type {}", delta.type, message.index());
  }
  return message;
}

void DeltaDecoder::DropExpired(Time now) {
  std::erase_if(bases_, [&](const auto& entry) {
    return now > entry.second.receive_time + kMessageLifetime;
  });
}

}  // namespace farpipe
