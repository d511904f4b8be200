#include "simulation/stale_codec_filter.h"

#include "base/serialize.h"
#include "protocol/messages.h"

namespace farpipe::simulation {
namespace {

class StaleCodecFilter {
 public:
  StaleCodecFilter(SeededRandom& random, double probability)
      : random_(random), probability_(probability) {}

  void operator()(const WorkerName& source, Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    if (packet.source != source) return;
    if (const auto* subscription = std::get_if<Subscription>(&packet.message)) {
      for (const ObjectRequest& request : subscription->requests) {
        keys_[{source, request.id}] = request.key;
      }
    }
    const auto* chunk = std::get_if<Chunk>(&packet.message);
    if (chunk == nullptr || frame.payload.empty()) return;
    const auto key = keys_.find({packet.destination, chunk->request_id});
    if (key == keys_.end() || key->second.kind != ObjectKind::kCodec) return;
    std::map<Step, SharedBytes>& versions = versions_[{key->second.stage, chunk->offset}];
    const auto version = versions.insert_or_assign(key->second.step, frame.payload).first;
    if (!IsAffected(key->first, *chunk, frame.payload.size())) return;
    if (version != versions.begin() && std::prev(version)->second.size() == frame.payload.size()) {
      frame.payload = std::prev(version)->second;
    } else {
      Bytes damaged(frame.payload.span().begin(), frame.payload.span().end());
      damaged[random_.DrawInteger<size_t>(0, damaged.size() - 1)] ^= 1;
      frame.payload = SharedBytes(std::move(damaged));
    }
  }

 private:
  using TransferId = std::pair<WorkerName, uint64_t>;  // The subscriber and its request ID.

  // `probability_` applies to a transfer, however many chunks it has. The chunk with a random byte
  // of an affected transfer is changed, and each later one with the same probability.
  bool IsAffected(const TransferId& transfer, const Chunk& chunk, uint64_t size_bytes) {
    uint64_t& first_offset = first_affected_offsets_[transfer];
    if (chunk.offset == 0) {
      first_offset = random_.DrawBool(probability_)
                         ? random_.DrawInteger<uint64_t>(0, chunk.object_size - 1)
                         : chunk.object_size;
    }
    return first_offset < chunk.offset + size_bytes &&
           (first_offset >= chunk.offset || random_.DrawBool(probability_));
  }

  SeededRandom& random_;
  double probability_;
  std::map<TransferId, ObjectKey> keys_;
  std::map<TransferId, uint64_t> first_affected_offsets_;
  // The chunks of each version, by boundary and offset.
  std::map<std::pair<Stage, uint64_t>, std::map<Step, SharedBytes>> versions_;
};

}  // namespace

Network::FrameFilter CreateStaleCodecFilter(SeededRandom& random, double probability) {
  return StaleCodecFilter(random, probability);
}

}  // namespace farpipe::simulation
