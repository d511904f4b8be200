#include "protocol/membership/stall_detector.h"

#include "protocol/batching.h"

namespace farpipe {
namespace {

// A CPU quota stops a process for less. SpeedEstimator covers those stalls, and those of under a
// tenth of a step.
constexpr Duration kMinStallDuration = milliseconds(100);
constexpr int kMinStallStepDivisor = 10;
// The flag is set if this many stalls have cost the first share of the time, until they have cost
// less than the second.
constexpr size_t kStallCount = 3;
constexpr double kMinStalledShare = 0.2;
constexpr double kRecoveredShare = 0.07;
// Every step brings messages, so a ping follows the silence of a whole step. After a stall of less
// than this age, it follows one of kMinStallDuration.
constexpr Duration kRecentStallAge = seconds(10);
// One silent peer cannot tell which end has stalled.
constexpr size_t kPingedPeerCount = 2;

}  // namespace

void StallDetector::RecordStall(Time due_time) {
  if (!stalls_.empty()) due_time = std::max(due_time, stalls_.back().end_time);
  const Duration min_duration =
      std::max({kMinStallDuration, context_.step_duration / kMinStallStepDivisor,
                ComputeBatchingDelay(context_, membership_)});
  if (context_.step_duration == Duration() || context_.now < due_time + min_duration) return;
  // It began at some time in the interval before `due_time`.
  const Time start_time = due_time - kMinStallDuration / 2;
  // After the timeout, the others go on without this worker.
  const Duration timeout = milliseconds(context_.options.settings.peer_timeout_ms);
  if (stalls_.size() == kStallCount) stalls_.pop_front();
  stalls_.push_back({start_time, context_.now, std::min(context_.now - start_time, timeout)});
}

void StallDetector::OnFrame() {
  if (std::exchange(awaits_frame_, false)) RecordStall(ping_time_);
  frame_time_ = context_.now;
}

void StallDetector::SendPingIfDue() {
  const bool has_recent_stall =
      !stalls_.empty() && context_.now < stalls_.back().end_time + kRecentStallAge;
  const Duration silence =
      std::max(kMinStallDuration, has_recent_stall ? Duration() : context_.step_duration);
  if (awaits_frame_ || context_.now < std::max(frame_time_, ping_time_) + silence ||
      context_.step_duration == Duration() || context_.hosted_stages.empty()) {
    return;
  }
  std::vector<const WorkerName*> peers;
  for (const auto& [name, session] : router_.sessions()) {
    const WorkerInfo* record = membership_.FindReachable(name);
    if (record != nullptr && record->site == context_.options.site) peers.push_back(&name);
  }
  ping_time_ = context_.now;
  if (peers.size() < kPingedPeerCount) return;
  awaits_frame_ = true;
  // NetworkProber echoes a probe, and ignores the echo of ID 0.
  for (size_t index = 0; index < kPingedPeerCount; ++index) {
    router_.SendProbe(*peers[(ping_count_ + index) % peers.size()], {}, {});
  }
  ++ping_count_;
}

double StallDetector::ComputeStalledShare() const {
  if (stalls_.size() < kStallCount) return 0;
  std::chrono::duration<double> cost{};
  for (const Stall& stall : stalls_) cost += stall.cost;
  return cost / (context_.now - stalls_.front().start_time);
}

void StallDetector::UpdateStalls(bool has_slow_network) {
  if (round_time_) RecordStall(*round_time_ + ComputeTickInterval(context_, membership_));
  round_time_ = context_.now;
  if (has_slow_network) {
    stalls_.clear();
  } else {
    SendPingIfDue();
  }
  has_frequent_stalls_ =
      ComputeStalledShare() >= (has_frequent_stalls_ ? kRecoveredShare : kMinStalledShare);
}

}  // namespace farpipe
