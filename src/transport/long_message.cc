#include "transport/long_message.h"

#include <zstd.h>

#include <algorithm>

namespace farpipe {
namespace {

constexpr size_t kBlockBytes = size_t{64} << 10;
constexpr int kZstdLevel = 1;

}  // namespace

// A block is a frame's header. A payload, of one byte, means that another block follows.
Task<> WriteLongMessage(Connection& connection, SharedBytes message, Duration timeout) {
  const SharedBytes continuation(Bytes(1));
  for (size_t offset = 0;; offset += kBlockBytes) {
    const size_t remaining_bytes = message.size() - offset;
    const bool is_last = remaining_bytes <= kBlockBytes;
    connection.AppendFrame({message.GetSlice(offset, std::min(kBlockBytes, remaining_bytes)),
                            is_last ? SharedBytes() : continuation});
    connection.SetTimeout(timeout);
    co_await connection.Flush();
    if (is_last) co_return;
    co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  }
}

Task<Bytes> ReadLongMessage(Connection& connection, Duration timeout) {
  Bytes message;
  while (true) {
    const Frame frame = co_await connection.ReadFrame();
    if (message.size() + frame.header.size() > kMaxLongMessageBytes) {
      throw Error("a message exceeds the limit of {} bytes", kMaxLongMessageBytes);
    }
    message.insert(message.end(), frame.header.span().begin(), frame.header.span().end());
    if (frame.payload.empty()) co_return message;
    connection.SetTimeout(timeout);
  }
}

Bytes CompressLongMessage(ByteSpan message) {
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                   ZSTD_freeCCtx);
  FARPIPE_CHECK(context != nullptr);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kZstdLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  const size_t capacity = ZSTD_compressBound(message.size());
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(capacity);
  const size_t size =
      ZSTD_compress2(context.get(), buffer.get(), capacity, message.data(), message.size());
  FARPIPE_CHECK(ZSTD_isError(size) == 0);
  return {buffer.get(), buffer.get() + size};
}

Bytes DecompressLongMessage(ByteSpan compressed) {
  // The error values exceed the limit too.
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size <= kMaxLongMessageBytes) {
    Bytes message(size);
    if (ZSTD_decompress(message.data(), size, compressed.data(), compressed.size()) == size) {
      return message;
    }
  }
  throw Error("malformed message: expected a zstd frame of at most {} bytes", kMaxLongMessageBytes);
}

}  // namespace farpipe
