#pragma once

#include <functional>
#include <memory>
#include <string>

#include "transport/frame_channel.h"

namespace farpipe {

// Frames that may wait for one connection. The protocol's own flow control stays far below this.
inline constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

// The two connections to one peer. Control frames have a connection of their own, so neither the
// socket buffers nor the lost packets of bulk data delay them.
class Session : public std::enable_shared_from_this<Session> {
 public:
  struct Callbacks {
    std::function<void(const Frame&)> on_frame;
    std::function<void()> on_writable;
    // The path loses the packets of one connection only. `on_close` follows.
    std::function<void()> on_black_hole;
    // Called once, possibly from inside Send or Close. No frame follows.
    std::function<void()> on_close;
  };

  // `executor` is the event loop's. `bulk` may have another. `remote_timeout` is the peer's own
  // `peer_timeout`.
  Session(const asio::any_io_executor& executor, ConnectionPtr control, ConnectionPtr bulk,
          Duration peer_timeout, Duration remote_timeout);

  void Start(Callbacks callbacks);
  // `frame.header` must not be empty: an empty frame is a heartbeat.
  void Send(Priority priority, Frame frame);
  // Whether the bulk connection has almost nothing waiting. Otherwise `on_writable`
  // follows.
  bool PollWritable();
  // Sends heartbeats, and closes the session if the peer is silent. `elapsed` is the time since the
  // last call, without the time in which this process did not run.
  void CheckLiveness(Duration elapsed);
  // How long the peer may be silent.
  Duration GetTimeout() const;
  // The shorter of both ends' timeouts. It sets the intervals of heartbeats and of CheckLiveness.
  Duration shortest_timeout() const { return shortest_timeout_; }
  // Sends the queued control frames and then end of file, to which the peer responds by closing.
  void Finish();
  void Close(const std::string& reason);

  bool IsOpen() const { return close_reason_.empty(); }
  const std::string& close_reason() const { return close_reason_; }

 private:
  struct Channel {
    std::shared_ptr<FrameChannel> frames;
    Duration timeout;
    uint64_t received_bytes = 0;  // At the last CheckLiveness.
    Duration time_since_input{};
    Duration time_since_output{};
    Duration unacknowledged_duration{};  // For which Connection::IsUnacknowledged has been true.
    Duration heartbeat_interval{};
  };

  void EnqueueFrame(Channel& channel, size_t queue_index, Frame frame);

  const Duration shortest_timeout_;
  Channel control_;
  Channel bulk_;
  Callbacks callbacks_;
  std::string close_reason_;
};

}  // namespace farpipe
