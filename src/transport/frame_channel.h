#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "transport/connection.h"

namespace farpipe {

// Writes the queued frames of one connection and reads its incoming ones, on the connection's
// executor. The methods and the callbacks run on the event loop, which may be another thread.
class FrameChannel : public std::enable_shared_from_this<FrameChannel> {
 public:
  struct Callbacks {
    std::function<void(const Frame&)> on_frame;  // Never from inside Start.
    std::function<void()> on_writable;
    std::function<void(const std::string&)> on_error;
  };

  FrameChannel(asio::any_io_executor event_loop, ConnectionPtr connection);

  void Start(Callbacks callbacks);
  // Queue 0 overtakes queue 1. Returns false if more than `max_bytes` would be waiting.
  bool EnqueueFrame(size_t queue_index, Frame frame, size_t max_bytes);
  bool IsFirstQueueEmpty();
  // Whether almost nothing is waiting. Otherwise `on_writable` follows.
  bool PollWritable();
  // Whether a frame has been written since the last call.
  bool TakeHasWritten() { return has_written_.exchange(false); }
  // Sends the queued frames and then end of file.
  void Finish();
  void Close(const std::string& reason);

  // Only for its statistics, and until Close.
  Connection& connection() { return *connection_; }

 private:
  // `self` keeps the channel alive.
  Task<> ReadFrames(std::shared_ptr<FrameChannel> self);
  Task<> WriteFrames(std::shared_ptr<FrameChannel> self);
  std::optional<Frame> DequeueFrame();
  void FillOutputBuffer();
  bool IsBacklogged() const;  // Requires `mutex_`.
  void WakeWriter();
  void ReportError(std::string reason);

  const asio::any_io_executor event_loop_;
  const asio::any_io_executor executor_;
  const ConnectionPtr connection_;
  Callbacks callbacks_;
  std::atomic<bool> has_written_ = false;

  std::mutex mutex_;
  std::array<std::deque<Frame>, 2> queues_;
  size_t queued_bytes_ = 0;
  bool notifies_writable_ = false;

  // Of `executor_`.
  TaskCondition has_output_;
  bool is_finishing_ = false;
};

}  // namespace farpipe
