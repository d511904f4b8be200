#include "protocol/membership/publisher.h"

#include "base/serialize.h"
#include "protocol/membership/topology.h"

namespace farpipe {

void Publisher::Publish(const WorkerName& destination, Message message) {
  const Stage stage = GetMessageStage(message);
  Publication& publication = publications_[{destination, message.index(), stage}];
  const uint64_t version = membership_.GetVersion();
  if (std::exchange(publication.membership_version, version) != version) {
    publication.waypoints = ListWaypoints(context_, membership_, stage, destination);
  }
  const bool is_direct = publication.waypoints.empty() && router_.sessions().contains(destination);
  const uint64_t route_version =
      publication.waypoints.empty() ? router_.GetRouteVersion(destination) : 2 * version + 1;
  if (!publication.timer.IsDue(context_.now, route_version) && publication.message == message) {
    return;
  }
  // After a new session the receiver probably lacks the base, and a refusal would cost a round
  // trip.
  if (is_direct && route_version != publication.timer.route_version) publication.base.clear();
  publication.message = std::move(message);
  publication.timer = {context_.now, route_version};
  SendPublication(destination, publication);
}

void Publisher::SendPublication(const WorkerName& destination, Publication& publication) {
  if (destination == context_.GetName()) return router_.Send(destination, publication.message);
  Bytes encoding = Serialize(publication.message);
  const bool is_plain = encoding.size() <= context_.options.thresholds.max_plain_message_bytes;
  if (is_plain) return router_.Send(destination, publication.message, publication.waypoints);
  Delta delta = EncodeDelta(publication.message.index(), encoding, publication.base);
  delta.stage = GetMessageStage(publication.message);
  router_.Send(destination, std::move(delta), publication.waypoints);
  publication.base = std::move(encoding);
}

bool Publisher::ExpandDelta(Packet& packet) {
  const auto* delta = std::get_if<Delta>(&packet.message);
  if (delta == nullptr) return true;
  if (delta->stage < Stage(0) || delta->stage >= Stage(context_.GetStageCount())) {
    throw Error("malformed message: a delta has stage {}", delta->stage);
  }
  std::optional<Message> message = delta_decoder_.Decode(packet.source, *delta, context_.now);
  if (!message) {
    // A new leader refuses a delta from every replica, and must not dial them all.
    router_.Send(packet.source, DeltaRefusal{delta->type, delta->stage},
                 ListWaypoints(context_, membership_, delta->stage, packet.source));
    return false;
  }
  packet.message = std::move(*message);
  return true;
}

void Publisher::OnRefusal(const WorkerName& source, const DeltaRefusal& refusal) {
  if (Publication* publication = FindOrNull(publications_, {source, refusal.type, refusal.stage})) {
    publication->base.clear();
    SendPublication(source, *publication);
  }
}

void Publisher::DropExpired() {
  std::erase_if(publications_, [&](const auto& entry) {
    return context_.now > entry.second.timer.sent_time + kMessageLifetime;
  });
  delta_decoder_.DropExpired(context_.now);
}

}  // namespace farpipe
