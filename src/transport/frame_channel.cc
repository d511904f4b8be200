#include "transport/frame_channel.h"

namespace farpipe {
namespace {

// Bytes that a task encrypts or decrypts before other work can run.
constexpr size_t kWriteBatchBytes = 64 << 10;
constexpr size_t kReadBatchBytes = 256 << 10;
// Bytes that another thread reads before it waits for the event loop to have taken them.
constexpr size_t kMaxUndeliveredBytes = 2 << 20;
// Small frames share a write; a chunk is chosen as late as possible.
constexpr size_t kMaxWritableBytes = 16 << 10;

}  // namespace

FrameChannel::FrameChannel(asio::any_io_executor event_loop, ConnectionPtr connection)
    : event_loop_(std::move(event_loop)),
      executor_(connection->GetExecutor()),
      connection_(std::move(connection)),
      has_output_(executor_) {}

void FrameChannel::Start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  SpawnTask(executor_, WriteFrames(shared_from_this()));
  SpawnTask(executor_, ReadFrames(shared_from_this()));
}

bool FrameChannel::EnqueueFrame(size_t queue_index, Frame frame, size_t max_bytes) {
  std::unique_lock lock(mutex_);
  if (queued_bytes_ + GetEncodedSize(frame) > max_bytes) return false;
  // The writer waits only after it has found both queues empty.
  const bool was_empty = queued_bytes_ == 0;
  queued_bytes_ += GetEncodedSize(frame);
  queues_.at(queue_index).push_back(std::move(frame));
  lock.unlock();
  if (was_empty) WakeWriter();
  return true;
}

bool FrameChannel::IsFirstQueueEmpty() {
  const std::lock_guard lock(mutex_);
  return queues_[0].empty();
}

// Data frames overtake a background frame, however small, so they must not keep coming.
bool FrameChannel::IsBacklogged() const {
  return queued_bytes_ >= kMaxWritableBytes || !queues_[1].empty();
}

bool FrameChannel::PollWritable() {
  const std::lock_guard lock(mutex_);
  notifies_writable_ |= IsBacklogged();
  return !IsBacklogged();
}

void FrameChannel::WakeWriter() {
  asio::dispatch(executor_, [self = shared_from_this()] { self->has_output_.NotifyAll(); });
}

void FrameChannel::Finish() {
  asio::dispatch(executor_, [self = shared_from_this()] {
    self->is_finishing_ = true;
    self->has_output_.NotifyAll();
  });
}

void FrameChannel::Close(const std::string& reason) {
  asio::dispatch(executor_, [self = shared_from_this(), reason] {
    self->connection_->Close(reason);
    self->has_output_.NotifyAll();
  });
}

void FrameChannel::ReportError(std::string reason) {
  asio::dispatch(event_loop_, [self = shared_from_this(), reason = std::move(reason)] {
    self->callbacks_.on_error(reason);
  });
}

Task<> FrameChannel::ReadFrames(std::shared_ptr<FrameChannel> self) {
  // A task starts inline, and a frame may be waiting. It must not be delivered inside Start.
  co_await asio::post(event_loop_, asio::use_awaitable);
  const size_t max_batch_bytes = executor_ == event_loop_ ? kReadBatchBytes : kMaxUndeliveredBytes;
  size_t batch_bytes = 0;
  while (true) {
    Frame frame;
    try {
      frame = co_await connection_->ReadFrame();
    } catch (const Error& error) {
      ReportError(error.what());
      co_return;
    }
    batch_bytes += GetEncodedSize(frame);
    if (!frame.header.empty()) {
      asio::dispatch(event_loop_,
                     [self, frame = std::move(frame)] { self->callbacks_.on_frame(frame); });
    }
    if (batch_bytes >= max_batch_bytes) {
      batch_bytes = 0;
      co_await asio::post(event_loop_, asio::use_awaitable);
    }
  }
}

Task<> FrameChannel::WriteFrames(std::shared_ptr<FrameChannel> /*self*/) {
  try {
    while (connection_->IsOpen()) {
      FillOutputBuffer();
      if (connection_->GetOutputBytes() > 0) {
        has_written_ = true;
        co_await connection_->Flush();
        co_await asio::post(executor_, asio::use_awaitable);
      } else if (is_finishing_) {
        connection_->ShutDownOutput();
        co_return;
      } else {
        co_await has_output_.Wait();
      }
    }
  } catch (const Error& error) {
    ReportError(error.what());
  }
}

std::optional<Frame> FrameChannel::DequeueFrame() {
  const std::lock_guard lock(mutex_);
  for (std::deque<Frame>& queue : queues_) {
    if (queue.empty()) continue;
    Frame frame = std::move(queue.front());
    queue.pop_front();
    queued_bytes_ -= GetEncodedSize(frame);
    return frame;
  }
  return std::nullopt;
}

void FrameChannel::FillOutputBuffer() {
  while (connection_->GetOutputBytes() < kWriteBatchBytes) {
    const std::optional<Frame> frame = DequeueFrame();
    if (!frame) break;
    connection_->AppendFrame(*frame);
  }
  std::unique_lock lock(mutex_);
  if (!notifies_writable_ || IsBacklogged()) return;
  notifies_writable_ = false;
  lock.unlock();
  asio::dispatch(event_loop_, [self = shared_from_this()] { self->callbacks_.on_writable(); });
}

}  // namespace farpipe
