#include "protocol/transfer/object_assembly.h"

#include <algorithm>
#include <utility>

namespace farpipe {
namespace {

// An object's announced size is reserved only after this many of its bytes have arrived. Growing a
// buffer of gigabytes instead would block the protocol for longer than runtime.peer_timeout_ms.
constexpr uint64_t kInitialReservedBytes = uint64_t{64} << 20;

}  // namespace

SharedBytes ObjectAssembly::AppendChunk(uint64_t object_size, const SharedBytes& payload) {
  if (payload.size() == object_size) return payload;
  if (received_ == nullptr) {
    received_ = std::make_shared<Bytes>();
    object_ = std::make_shared<SharedBytes>();
    object_size_ = object_size;
  }
  const bool exceeds_initial_size = received_->size() + payload.size() > kInitialReservedBytes;
  received_->reserve(exceeds_initial_size ? object_size
                                          : std::min(object_size, kInitialReservedBytes));
  received_->insert(received_->end(), payload.span().begin(), payload.span().end());
  if (received_->size() < object_size) return {};
  return *object_ = SharedBytes(std::move(*std::exchange(received_, nullptr)));
}

ObjectReader ObjectAssembly::CreateReader() const {
  if (received_ == nullptr) return nullptr;
  return [weak_received = std::weak_ptr(received_), object = object_,
          object_size = object_size_](uint64_t offset) -> std::optional<ObjectPart> {
    const std::shared_ptr<const Bytes> received = weak_received.lock();
    if (received == nullptr) return GetObjectPart(*object, offset);
    if (offset >= received->size()) return std::nullopt;
    const ByteSpan part = ByteSpan(*received).subspan(
        offset, std::min(received->size() - offset, kMaxFramePayloadBytes));
    return ObjectPart{SharedBytes(Bytes(part.begin(), part.end())), object_size};
  };
}

}  // namespace farpipe
