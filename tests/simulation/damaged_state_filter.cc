#include "simulation/damaged_state_filter.h"

#include "base/serialize.h"
#include "protocol/messages.h"

namespace farpipe::simulation {

Network::FrameFilter CreateDamagedStateFilter(SeededRandom& random, double probability) {
  return [&random, probability](const WorkerName& source, Frame& frame) {
    if (frame.payload.empty()) return;
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    const auto* chunk = std::get_if<Chunk>(&packet.message);
    if (packet.source != source || chunk == nullptr || !chunk->background || chunk->offset != 0 ||
        !random.DrawBool(probability)) {
      return;
    }
    Bytes damaged(frame.payload.span().begin(), frame.payload.span().end());
    damaged[random.DrawInteger<size_t>(0, damaged.size() - 1)] ^= 1;
    frame.payload = SharedBytes(std::move(damaged));
  };
}

}  // namespace farpipe::simulation
