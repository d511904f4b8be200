#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <deque>
#include <memory>

#include "base/bytes.h"

namespace farpipe {

using LinkClock = std::chrono::steady_clock;
using SocketPtr = std::shared_ptr<asio::ip::tcp::socket>;

class EmulatedFlow;

// One direction of a link: a bottleneck that serves its flows round-robin, followed by a fixed
// delay. Bytes that wait for the bottleneck stay in the sender's socket, which gives back-pressure.
// Not thread-safe.
class EmulatedLink {
 public:
  // `bytes_per_second` may be infinite.
  EmulatedLink(asio::io_context& io_context, double bytes_per_second, LinkClock::duration delay);

  // Serves `flow`, which has bytes to read, when its turn comes.
  void EnqueueFlow(std::shared_ptr<EmulatedFlow> flow);

  LinkClock::duration delay() const { return delay_; }
  // The most that one flow may have between the bottleneck and its destination socket.
  size_t window_bytes() const { return window_bytes_; }
  uint64_t transmitted_bytes() const { return transmitted_bytes_; }

 private:
  void ScheduleTransmission();
  void TransmitQuanta();

  const double bytes_per_second_;
  const LinkClock::duration delay_;
  const size_t quantum_bytes_;
  const size_t window_bytes_;
  asio::steady_timer timer_;
  std::deque<std::shared_ptr<EmulatedFlow>> ready_flows_;
  LinkClock::time_point idle_time_;  // When the bottleneck will have sent all that it has read.
  uint64_t transmitted_bytes_ = 0;
};

// One direction of a TCP connection across a link. It lives until the source's end of stream has
// been delivered. Both sockets must be non-blocking.
class EmulatedFlow : public std::enable_shared_from_this<EmulatedFlow> {
 public:
  EmulatedFlow(EmulatedLink& link, SocketPtr source, SocketPtr destination);

  void WaitForInput();
  // A blocked flow reads nothing, not even the end of the stream, like TCP across a black hole. It
  // continues without loss when it is unblocked.
  void SetBlocked(bool is_blocked);

  // For EmulatedLink: returns up to `max_bytes` from the source.
  Bytes ReadQuantum(size_t max_bytes);
  // For EmulatedLink: takes the result of ReadQuantum. Returns whether the flow needs another turn;
  // otherwise the flow enqueues itself again when it has input.
  bool FinishTurn(Bytes bytes, bool is_full_quantum, LinkClock::time_point arrival_time);

 private:
  struct Segment {
    Bytes bytes;  // Empty for the end of the stream.
    LinkClock::time_point arrival_time;
  };

  bool CanRead() const;
  void ResumeReading();
  void ScheduleDelivery();
  void DeliverSegment();

  EmulatedLink& link_;
  const SocketPtr source_;
  const SocketPtr destination_;
  asio::steady_timer timer_;
  std::deque<Segment> segments_;
  size_t buffered_bytes_ = 0;
  bool is_blocked_ = false;
  bool has_ended_ = false;
  // Set while reading is suspended, when no handler or link keeps the flow alive.
  std::shared_ptr<EmulatedFlow> suspended_self_;
};

}  // namespace farpipe
