#include "protocol/membership/link_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farpipe {
namespace {

// A window hides the round trip to a busy source. What waits in it cannot be overtaken by a more
// urgent chunk of the same source.
constexpr double kWindowSeconds = 0.05;
// Bounds the entries of probes, which take no window.
constexpr size_t kMaxFlowEntries = 1 << 16;
constexpr double kAveragingSeconds = 4;
// A new connection's buffers fill at the speed of memory, which a shorter measurement would show.
constexpr double kMinMeasuredSeconds = 0.25;
// The queue of a full link runs empty too, until the credits have returned.
constexpr Duration kMaxIdleDuration = kMinBacklogDuration / 4;
constexpr double kThroughputTolerance = 0.25;
// A link that is no longer the bottleneck may have recovered.
constexpr Duration kThroughputLifetime = std::chrono::seconds(60);

}  // namespace

void LinkQueue::Push(Entry entry) {
  Flow& flow = flows_[{entry.packet.source, entry.GetChunk().background}];
  if (flow.size_bytes > uint64_t{2} * kMaxWindowBytes || flow.entries.size() > kMaxFlowEntries) {
    return;
  }
  if (flow.entries.empty()) flow.turn = ++turn_count_;
  flow.size_bytes += entry.payload.size();
  flow.entries.push_back(std::move(entry));
}

const LinkQueue::Flow* LinkQueue::FindFlow(bool background) const {
  const Flow* best = nullptr;
  std::pair<int64_t, uint64_t> best_rank;
  for (const auto& [key, flow] : flows_) {
    const std::pair rank(flow.entries.front().GetChunk().deadline, flow.turn);
    if (key.second == background && (best == nullptr || rank < best_rank)) {
      best = &flow;
      best_rank = rank;
    }
  }
  return best;
}

const LinkQueue::Entry* LinkQueue::FindNext() const {
  const bool prefers_background = background_deficit_bytes_ > 0;
  const Flow* flow = FindFlow(prefers_background);
  if (flow == nullptr) flow = FindFlow(!prefers_background);
  return flow != nullptr ? &flow->entries.front() : nullptr;
}

LinkQueue::Entry LinkQueue::Pop() {
  const Entry& next = *FindNext();
  const FlowKey key(next.packet.source, next.GetChunk().background);
  const auto size_bytes = static_cast<int64_t>(next.payload.size());
  if (FindFlow(!key.second) != nullptr) {
    background_deficit_bytes_ += key.second ? -size_bytes : size_bytes;
  }
  bytes_since_block_ += size_bytes;
  if (backlog_) backlog_->sent_bytes += size_bytes;
  Flow& flow = flows_.at(key);
  Entry entry = std::move(flow.entries.front());
  flow.entries.pop_front();
  flow.size_bytes -= size_bytes;
  flow.turn = ++turn_count_;
  if (flow.entries.empty()) flows_.erase(key);
  return entry;
}

// The session's buffers are full at both ends of an interval, so what entered them has left them.
void LinkQueue::RecordBlocked(Time now) {
  if (block_time_ && bytes_since_block_ == 0) return;
  if (block_time_) {
    const double seconds = std::chrono::duration<double>(now - *block_time_).count();
    const double decay = kAveragingSeconds / (kAveragingSeconds + seconds);
    measured_bytes_ = measured_bytes_ * decay + static_cast<double>(bytes_since_block_);
    measured_seconds_ = measured_seconds_ * decay + seconds;
  }
  block_time_ = now;
  bytes_since_block_ = 0;
  UpdateThroughput(now);
}

void LinkQueue::RecordIdle(Time now) {
  if (std::exchange(block_time_, std::nullopt)) idle_time_ = now;
}

void LinkQueue::UpdateThroughput(Time now) {
  const Time idle_time = std::exchange(idle_time_, std::nullopt).value_or(now);
  if (backlog_) backlog_->idle_duration += now - idle_time;
  if (!backlog_ || backlog_->idle_duration > kMaxIdleDuration) backlog_ = {now};
  const std::chrono::duration<double> duration = now - backlog_->start_time;
  if (duration < kMinBacklogDuration) return;
  const double throughput = static_cast<double>(backlog_->sent_bytes) / duration.count();
  if (!throughput_ || std::abs(throughput - *throughput_) > kThroughputTolerance * *throughput_) {
    throughput_ = static_cast<float>(throughput);
  }
  measurement_time_ = now;
  backlog_ = {now};
}

std::optional<float> LinkQueue::GetThroughput(Time now) const {
  return now < measurement_time_ + kThroughputLifetime ? throughput_ : std::nullopt;
}

uint32_t LinkQueue::GetWindowBytes() const {
  const double window_bytes = measured_seconds_ >= kMinMeasuredSeconds
                                  ? kWindowSeconds * measured_bytes_ / measured_seconds_
                                  : 4.0 * min_window_bytes_;
  return static_cast<uint32_t>(
      std::clamp<double>(window_bytes, min_window_bytes_, kMaxWindowBytes));
}

}  // namespace farpipe
