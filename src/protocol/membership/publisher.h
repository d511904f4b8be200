#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/membership/delta_coding.h"
#include "protocol/membership/router.h"

namespace farpipe {

// Decides when an unchanged level-triggered message must be sent again.
struct RefreshTimer {
  Time sent_time = Time::min();
  uint64_t route_version = 0;

  bool IsDue(Time now, uint64_t current_route_version) const {
    return route_version != current_route_version || now >= sent_time + kRefreshInterval;
  }
};

// Sends level-triggered messages when they change or may have been lost, the long ones as deltas,
// and expands the deltas that arrive.
class Publisher {
 public:
  Publisher(const Context& context, const Membership& membership, Router& router)
      : context_(context), membership_(membership), router_(router) {}

  // See Overlay::Publish.
  void Publish(const WorkerName& destination, Message message);
  // Replaces a delta by its message. Returns false if that needs a message that was lost.
  bool ExpandDelta(Packet& packet);
  void OnRefusal(const WorkerName& source, const DeltaRefusal& refusal);
  void DropExpired();

 private:
  struct Publication {
    Message message;
    RefreshTimer timer;
    Bytes base;  // The encoding of the last message that was sent as a delta.
    std::vector<WorkerName> waypoints;
    std::optional<uint64_t> membership_version;  // That of `waypoints`.
  };

  void SendPublication(const WorkerName& destination, Publication& publication);

  const Context& context_;
  const Membership& membership_;
  Router& router_;
  DeltaDecoder delta_decoder_;
  std::map<std::tuple<WorkerName, size_t, Stage>, Publication> publications_;
};

}  // namespace farpipe
