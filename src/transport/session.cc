#include "transport/session.h"

#include <algorithm>

namespace farpipe {
namespace {

// Heartbeats are most of a worker's frames, so a connection that repairs losses quickly sends
// fewer. Each leaves time for two retransmissions (journal/protocol-costs.md).
constexpr int kMinHeartbeatsPerTimeout = 3;
constexpr int kMaxHeartbeatsPerTimeout = 6;
constexpr int kRetransmissionRoundTrips = 4;
// Input on either connection proves that the peer is alive. One connection alone may be starved on
// a congested link, and counts as broken only after this many peer timeouts, unless the kernel
// shows that sooner. Behind a proxy it does not.
constexpr int kSingleConnectionTimeoutFactor = 20;
// On a congested link TCP can back off for many round trips, so the timeout is at least this many.
// Up to a round trip of 125 ms the default timeout is the longer. See journal/transport.md.
constexpr int kMinTimeoutRoundTrips = 12;

}  // namespace

Session::Session(const asio::any_io_executor& executor, ConnectionPtr control, ConnectionPtr bulk,
                 Duration peer_timeout, Duration remote_timeout)
    : shortest_timeout_(std::min(peer_timeout, remote_timeout)),
      control_{std::make_shared<FrameChannel>(executor, std::move(control)), peer_timeout},
      bulk_{std::make_shared<FrameChannel>(executor, std::move(bulk)),
            peer_timeout * kSingleConnectionTimeoutFactor} {}

void Session::Start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  // A channel outlives its session while its thread still has a handler for it.
  const auto bind_while_open = [weak_self = weak_from_this()](auto function) {
    return [weak_self, function](const auto&... arguments) {
      const std::shared_ptr<Session> self = weak_self.lock();
      if (self != nullptr && self->IsOpen()) std::invoke(function, *self, arguments...);
    };
  };
  const FrameChannel::Callbacks channel_callbacks{
      bind_while_open([](Session& self, const Frame& frame) { self.callbacks_.on_frame(frame); }),
      bind_while_open([](Session& self) { self.callbacks_.on_writable(); }),
      bind_while_open(&Session::Close)};
  for (Channel* channel : {&control_, &bulk_}) {
    const Duration retransmission_time =
        kRetransmissionRoundTrips * channel->frames->connection().GetMinRoundTripTime();
    const Duration timeout =
        shortest_timeout_ * (channel == &bulk_ ? kSingleConnectionTimeoutFactor : 1);
    channel->heartbeat_interval =
        std::max(timeout / kMaxHeartbeatsPerTimeout,
                 timeout / kMinHeartbeatsPerTimeout - retransmission_time);
    channel->frames->Start(channel_callbacks);
  }
}

void Session::Send(Priority priority, Frame frame) {
  FARPIPE_CHECK(!frame.header.empty());
  EnqueueFrame(priority == Priority::kControl ? control_ : bulk_,
               priority == Priority::kBackground ? 1 : 0, std::move(frame));
}

bool Session::PollWritable() { return bulk_.frames->PollWritable(); }

void Session::CheckLiveness(Duration elapsed) {
  for (Channel* channel : {&control_, &bulk_}) {
    if (!IsOpen()) return;
    const uint64_t received_bytes = channel->frames->connection().GetReceivedBytes();
    const bool has_input = std::exchange(channel->received_bytes, received_bytes) != received_bytes;
    channel->time_since_input = has_input ? Duration() : channel->time_since_input + elapsed;
    if (channel->frames->TakeHasWritten()) channel->time_since_output = {};
    channel->time_since_output += elapsed;
    channel->unacknowledged_duration = channel->frames->connection().IsUnacknowledged()
                                           ? channel->unacknowledged_duration + elapsed
                                           : Duration();
    if (channel->time_since_output >= channel->heartbeat_interval &&
        channel->frames->IsFirstQueueEmpty()) {
      EnqueueFrame(*channel, 0, Frame());
    }
  }
  if (!IsOpen()) return;
  // A few lost retransmissions in a row silence a connection for longer than the timeout.
  if (bulk_.time_since_output >= shortest_timeout_ / kMaxHeartbeatsPerTimeout &&
      bulk_.frames->IsFirstQueueEmpty() && control_.frames->connection().IsRetransmitting()) {
    EnqueueFrame(bulk_, 0, Frame());
  }
  if (!IsOpen()) return;
  const auto [shorter, longer] = std::minmax(control_.time_since_input, bulk_.time_since_input);
  const Duration unacknowledged =
      std::max(control_.unacknowledged_duration, bulk_.unacknowledged_duration);
  if (shorter >= control_.timeout && shorter >= GetTimeout()) {
    Close(fmt::format("no input for {} ms", shorter.count() / 1000));
  } else if (unacknowledged >= control_.timeout && unacknowledged >= GetTimeout()) {
    if (callbacks_.on_black_hole) callbacks_.on_black_hole();
    Close("the path drops the packets of one of two connections; check its MTU and its firewall");
  } else if (longer >= bulk_.timeout) {
    Close(fmt::format("no input on one of two connections for {} ms", longer.count() / 1000));
  }
}

Duration Session::GetTimeout() const {
  const Duration round_trip_time = std::max(control_.frames->connection().GetRoundTripTime(),
                                            bulk_.frames->connection().GetRoundTripTime());
  return std::max(control_.timeout, kMinTimeoutRoundTrips * round_trip_time);
}

void Session::Finish() { control_.frames->Finish(); }

void Session::Close(const std::string& reason) {
  if (!IsOpen()) return;
  close_reason_ = reason;
  for (Channel* channel : {&control_, &bulk_}) channel->frames->Close(reason);
  callbacks_.on_close();
}

void Session::EnqueueFrame(Channel& channel, size_t queue_index, Frame frame) {
  if (IsOpen() && !channel.frames->EnqueueFrame(queue_index, std::move(frame), kMaxQueuedBytes)) {
    Close(fmt::format("more than {} bytes are waiting to be sent", kMaxQueuedBytes));
  }
}

}  // namespace farpipe
