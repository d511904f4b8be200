#include "simulation/payload_sizer.h"

#include "base/serialize.h"
#include "protocol/messages.h"

namespace farpipe::simulation {

double PayloadSizer::ComputePayloadBytes(const Frame& frame) {
  const auto size_bytes = static_cast<double>(frame.payload.size());
  if (!costs_.get_object_bytes) return size_bytes * costs_.payload_scale;
  const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
  if (const auto* subscription = std::get_if<Subscription>(&packet.message)) {
    for (const ObjectRequest& request : subscription->requests) {
      object_bytes_[{packet.source, request.id}] = costs_.get_object_bytes(request.key);
    }
  }
  const auto* chunk = std::get_if<Chunk>(&packet.message);
  if (chunk == nullptr || frame.payload.empty()) return size_bytes * costs_.payload_scale;
  return object_bytes_.at({packet.destination, chunk->request_id}) * size_bytes /
         static_cast<double>(chunk->object_size);
}

}  // namespace farpipe::simulation
