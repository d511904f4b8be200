#include "launcher/emulated_link.h"

#include <algorithm>
#include <asio/write.hpp>

namespace farpipe {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kQuantumDuration{0.001};
constexpr double kMinQuantumBytes = 1024;
constexpr double kMaxQuantumBytes = 64 << 10;
// A backlogged link makes up for this much lateness of the proxy, so that load costs it no rate.
constexpr std::chrono::milliseconds kMaxCatchUp{20};
constexpr double kMaxWindowBytes = 64 << 20;

size_t ComputeWindowBytes(double bytes_per_second, Seconds delay, size_t quantum_bytes) {
  const double product = delay.count() > 0 ? bytes_per_second * delay.count() : 0;
  return static_cast<size_t>(std::min(2 * product, kMaxWindowBytes)) + 32 * quantum_bytes;
}

}  // namespace

EmulatedLink::EmulatedLink(asio::io_context& io_context, double bytes_per_second,
                           LinkClock::duration delay)
    : bytes_per_second_(bytes_per_second),
      delay_(delay),
      quantum_bytes_(static_cast<size_t>(std::clamp(bytes_per_second * kQuantumDuration.count(),
                                                    kMinQuantumBytes, kMaxQuantumBytes))),
      window_bytes_(ComputeWindowBytes(bytes_per_second, delay, quantum_bytes_)),
      timer_(io_context) {}

void EmulatedLink::EnqueueFlow(std::shared_ptr<EmulatedFlow> flow) {
  ready_flows_.push_back(std::move(flow));
  if (ready_flows_.size() > 1) return;
  idle_time_ = std::max(idle_time_, LinkClock::now());  // An idle link earns no credit.
  ScheduleTransmission();
}

void EmulatedLink::ScheduleTransmission() {
  timer_.expires_at(idle_time_);
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) TransmitQuanta();
  });
}

void EmulatedLink::TransmitQuanta() {
  const LinkClock::time_point now = LinkClock::now();
  idle_time_ = std::max(idle_time_, now - kMaxCatchUp);
  while (!ready_flows_.empty() && idle_time_ <= now) {
    std::shared_ptr<EmulatedFlow> flow = std::move(ready_flows_.front());
    ready_flows_.pop_front();
    Bytes bytes = flow->ReadQuantum(quantum_bytes_);
    const size_t size = bytes.size();
    transmitted_bytes_ += size;
    idle_time_ += std::chrono::duration_cast<LinkClock::duration>(
        Seconds(static_cast<double>(size) / bytes_per_second_));
    // Catching up must not shorten the delay of bytes that have only just been written.
    const LinkClock::time_point arrival_time = std::max(idle_time_, now) + delay_;
    if (flow->FinishTurn(std::move(bytes), size == quantum_bytes_, arrival_time)) {
      ready_flows_.push_back(std::move(flow));
    }
  }
  if (!ready_flows_.empty()) ScheduleTransmission();
}

EmulatedFlow::EmulatedFlow(EmulatedLink& link, SocketPtr source, SocketPtr destination)
    : link_(link),
      source_(std::move(source)),
      destination_(std::move(destination)),
      timer_(source_->get_executor()) {}

void EmulatedFlow::WaitForInput() {
  source_->async_wait(asio::socket_base::wait_read,
                      [self = shared_from_this()](const asio::error_code& /*error*/) {
                        self->link_.EnqueueFlow(self);
                      });
}

void EmulatedFlow::SetBlocked(bool is_blocked) {
  is_blocked_ = is_blocked;
  ResumeReading();
}

bool EmulatedFlow::CanRead() const {
  return !is_blocked_ && buffered_bytes_ < link_.window_bytes();
}

void EmulatedFlow::ResumeReading() {
  if (suspended_self_ && CanRead()) link_.EnqueueFlow(std::move(suspended_self_));
}

Bytes EmulatedFlow::ReadQuantum(size_t max_bytes) {
  if (!CanRead()) return {};
  Bytes bytes(max_bytes);
  asio::error_code error;
  bytes.resize(source_->read_some(asio::buffer(bytes), error));
  if (bytes.size() < max_bytes / 2) bytes.shrink_to_fit();
  has_ended_ = error && error != asio::error::would_block;
  return bytes;
}

bool EmulatedFlow::FinishTurn(Bytes bytes, bool is_full_quantum,
                              LinkClock::time_point arrival_time) {
  if (!bytes.empty() || has_ended_) {
    buffered_bytes_ += bytes.size();
    segments_.push_back({std::move(bytes), arrival_time});
    if (segments_.size() == 1) ScheduleDelivery();
  }
  if (has_ended_) return false;
  if (!CanRead()) {
    suspended_self_ = shared_from_this();
    return false;
  }
  if (!is_full_quantum) WaitForInput();
  return is_full_quantum;
}

void EmulatedFlow::ScheduleDelivery() {
  timer_.expires_at(segments_.front().arrival_time);
  timer_.async_wait(
      [self = shared_from_this()](const asio::error_code& /*error*/) { self->DeliverSegment(); });
}

// Write errors only discard bytes: the source learns of a dead destination from the opposite flow,
// after the link's delay.
void EmulatedFlow::DeliverSegment() {
  if (segments_.front().bytes.empty()) {
    asio::error_code ignored_error;
    destination_->shutdown(asio::socket_base::shutdown_send, ignored_error);
    return;
  }
  asio::async_write(*destination_, asio::buffer(segments_.front().bytes),
                    [self = shared_from_this()](const asio::error_code& /*error*/, size_t) {
                      self->buffered_bytes_ -= self->segments_.front().bytes.size();
                      self->segments_.pop_front();
                      if (!self->segments_.empty()) self->ScheduleDelivery();
                      self->ResumeReading();
                    });
}

}  // namespace farpipe
