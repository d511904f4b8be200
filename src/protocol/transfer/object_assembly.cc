#include "protocol/transfer/object_assembly.h"

#include <algorithm>
#include <utility>

#include "stage/shared_buffer.h"

namespace farpipe {
namespace {

// An object's announced size is reserved only after this many of its bytes have arrived. Growing a
// buffer of gigabytes instead would block the protocol for longer than runtime.peer_timeout_ms.
constexpr uint64_t kInitialReservedBytes = uint64_t{64} << 20;

}  // namespace

SharedBytes ObjectAssembly::AppendChunk(uint64_t object_size, const SharedBytes& payload) {
  if (payload.size() == object_size) return payload;
  if (received_ == nullptr) {
    received_ = std::make_shared<ReceivedBytes>();
    object_ = std::make_shared<SharedBytes>();
    object_size_ = object_size;
  }
  auto& [buffer, size] = *received_;
  if (size + payload.size() > buffer.size()) {
    const bool exceeds_initial_size = size + payload.size() > kInitialReservedBytes;
    Buffer<uint8_t> larger(exceeds_initial_size ? object_size
                                                : std::min(object_size, kInitialReservedBytes));
    std::copy_n(buffer.data(), size, larger.data());
    buffer = std::move(larger);
  }
  std::ranges::copy(payload.span(), buffer.data() + size);
  size += payload.size();
  if (size < object_size) return {};
  *object_ = ShareBuffer(std::move(buffer)).GetSlice(0, size);
  received_.reset();
  return *object_;
}

ObjectReader ObjectAssembly::CreateReader() const {
  if (received_ == nullptr) return nullptr;
  return [weak_received = std::weak_ptr(received_), object = object_,
          object_size = object_size_](uint64_t offset) -> std::optional<ObjectPart> {
    const std::shared_ptr<const ReceivedBytes> received = weak_received.lock();
    if (received == nullptr) return GetObjectPart(*object, offset);
    if (offset >= received->size) return std::nullopt;
    const ByteSpan part = received->buffer.span().subspan(
        offset, std::min(received->size - offset, kMaxFramePayloadBytes));
    return ObjectPart{SharedBytes(Bytes(part.begin(), part.end())), object_size};
  };
}

}  // namespace farpipe
