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
    std::map<Step, SharedBytes>& versions = versions_[key->second.stage];
    const auto version = versions.insert_or_assign(key->second.step, frame.payload).first;
    // One draw per transfer, so that a version of many chunks is as likely to arrive intact.
    const bool is_last_chunk = chunk->offset + frame.payload.size() == chunk->object_size;
    if (!is_last_chunk || !random_.DrawBool(probability_)) return;
    if (version != versions.begin() && std::prev(version)->second.size() == frame.payload.size()) {
      frame.payload = std::prev(version)->second;
    } else {
      Bytes damaged(frame.payload.span().begin(), frame.payload.span().end());
      damaged[random_.DrawInteger<size_t>(0, damaged.size() - 1)] ^= 1;
      frame.payload = SharedBytes(std::move(damaged));
    }
  }

 private:
  SeededRandom& random_;
  double probability_;
  std::map<std::pair<WorkerName, uint64_t>, ObjectKey> keys_;  // By subscriber and request ID.
  std::map<Stage, std::map<Step, SharedBytes>> versions_;
};

}  // namespace

Network::FrameFilter CreateStaleCodecFilter(SeededRandom& random, double probability) {
  return StaleCodecFilter(random, probability);
}

}  // namespace farpipe::simulation
