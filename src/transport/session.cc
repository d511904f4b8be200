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
// Bytes that a task encrypts or decrypts before other work can run.
constexpr size_t kWriteBatchBytes = 64 << 10;
constexpr size_t kReadBatchBytes = 256 << 10;
// Small frames share a write; a chunk is chosen as late as possible.
constexpr size_t kMaxWritableBytes = 16 << 10;

}  // namespace

Session::Session(const asio::any_io_executor& executor, ConnectionPtr control, ConnectionPtr bulk,
                 Duration peer_timeout)
    : executor_(executor),
      control_{std::move(control), peer_timeout, TaskCondition(executor)},
      bulk_{std::move(bulk), peer_timeout * kSingleConnectionTimeoutFactor,
            TaskCondition(executor)} {}

void Session::Start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  for (Channel* channel : {&control_, &bulk_}) {
    channel->connection->ClearTimeout();
    const Duration retransmission_time =
        kRetransmissionRoundTrips * channel->connection->GetMinRoundTripTime();
    channel->heartbeat_interval =
        std::max(channel->timeout / kMaxHeartbeatsPerTimeout,
                 channel->timeout / kMinHeartbeatsPerTimeout - retransmission_time);
    SpawnTask(executor_, WriteFrames(shared_from_this(), *channel));
    SpawnTask(executor_, ReadFrames(shared_from_this(), *channel));
  }
}

void Session::Send(Priority priority, Frame frame) {
  FARPIPE_CHECK(!frame.header.empty());
  EnqueueFrame(priority == Priority::kControl ? control_ : bulk_,
               priority == Priority::kBackground ? 1 : 0, std::move(frame));
}

bool Session::PollWritable() {
  // Data frames overtake a background frame, however small, so they must not keep coming.
  notifies_writable_ = bulk_.queued_bytes >= kMaxWritableBytes || !bulk_.queues[1].empty();
  return !notifies_writable_;
}

void Session::CheckLiveness(Duration elapsed) {
  for (Channel* channel : {&control_, &bulk_}) {
    const uint64_t received_bytes = channel->connection->GetReceivedBytes();
    const bool has_input = std::exchange(channel->received_bytes, received_bytes) != received_bytes;
    channel->time_since_input = has_input ? Duration() : channel->time_since_input + elapsed;
    channel->time_since_output += elapsed;
    channel->unacknowledged_duration = channel->connection->IsUnacknowledged()
                                           ? channel->unacknowledged_duration + elapsed
                                           : Duration();
    if (channel->time_since_output >= channel->heartbeat_interval && channel->queues[0].empty()) {
      EnqueueFrame(*channel, 0, Frame());
    }
  }
  // A few lost retransmissions in a row silence a connection for longer than the timeout.
  if (bulk_.time_since_output >= control_.timeout / kMaxHeartbeatsPerTimeout &&
      bulk_.queues[0].empty() && control_.connection->IsRetransmitting()) {
    EnqueueFrame(bulk_, 0, Frame());
  }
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
  const Duration round_trip_time =
      std::max(control_.connection->GetRoundTripTime(), bulk_.connection->GetRoundTripTime());
  return std::max(control_.timeout, kMinTimeoutRoundTrips * round_trip_time);
}

void Session::Finish() {
  control_.is_finishing = true;
  control_.has_output.NotifyAll();
}

void Session::Close(const std::string& reason) {
  if (!IsOpen()) return;
  close_reason_ = reason;
  for (Channel* channel : {&control_, &bulk_}) {
    channel->connection->Close(reason);
    channel->has_output.NotifyAll();
  }
  callbacks_.on_close();
}

Task<> Session::ReadFrames(std::shared_ptr<Session> /*self*/, Channel& channel) {
  // A task starts inline, and a frame may be waiting. It must not be delivered inside Start.
  co_await asio::post(executor_, asio::use_awaitable);
  size_t batch_bytes = 0;
  while (true) {
    Frame frame;
    try {
      frame = co_await channel.connection->ReadFrame();
    } catch (const Error& error) {
      Close(error.what());
    }
    if (!IsOpen()) co_return;
    if (!frame.header.empty()) callbacks_.on_frame(frame);
    batch_bytes += GetEncodedSize(frame);
    if (batch_bytes >= kReadBatchBytes) {
      batch_bytes = 0;
      co_await asio::post(executor_, asio::use_awaitable);
    }
  }
}

Task<> Session::WriteFrames(std::shared_ptr<Session> /*self*/, Channel& channel) {
  try {
    while (IsOpen()) {
      FillOutputBuffer(channel);
      if (notifies_writable_ && PollWritable()) callbacks_.on_writable();
      if (channel.connection->GetOutputBytes() > 0) {
        channel.time_since_output = {};
        co_await channel.connection->Flush();
        co_await asio::post(executor_, asio::use_awaitable);
      } else if (channel.is_finishing) {
        channel.connection->ShutDownOutput();
        co_return;
      } else {
        co_await channel.has_output.Wait();
      }
    }
  } catch (const Error& error) {
    Close(error.what());
  }
}

void Session::FillOutputBuffer(Channel& channel) {
  for (std::deque<Frame>& queue : channel.queues) {
    while (!queue.empty() && channel.connection->GetOutputBytes() < kWriteBatchBytes) {
      channel.connection->AppendFrame(queue.front());
      channel.queued_bytes -= GetEncodedSize(queue.front());
      queue.pop_front();
    }
  }
}

void Session::EnqueueFrame(Channel& channel, size_t queue_index, Frame frame) {
  if (!IsOpen()) return;
  channel.queued_bytes += GetEncodedSize(frame);
  if (channel.queued_bytes > kMaxQueuedBytes) {
    Close(fmt::format("more than {} bytes are waiting to be sent", kMaxQueuedBytes));
    return;
  }
  channel.queues[queue_index].push_back(std::move(frame));
  channel.has_output.NotifyAll();
}

}  // namespace farpipe
