#include "protocol/membership/network_prober.h"

namespace farpipe {
namespace {

constexpr Duration kProbeInterval = seconds(10);
constexpr Duration kEchoTimeout = seconds(2);
constexpr int kFramesPerProbe = 4;
// Each timeout divides the size of the probes to that peer by this factor.
constexpr int kShrinkFactor = 8;
constexpr int kMaxSizeDivisor = kShrinkFactor * kShrinkFactor * kShrinkFactor;
// At ScaleThresholds::min_machine_mbit_per_second, which sets the size of a probe. It exceeds the
// pauses of a machine with little CPU time.
constexpr Duration kFrameDuration = milliseconds(32);
// This many results in a row, from different peers, change the verdict.
constexpr int kMinContraryCount = 5;
// Between slow results, so that one transfer of a state or of sums does not span them all.
constexpr Duration kConfirmationInterval = seconds(1);
// A fast result has this many times the rate of the limit.
constexpr double kFastFactor = 2;
// A worker counts as fast for this many probes after a fast one, because some go to slow peers.
constexpr uint64_t kFastProbeCount = 3;
// SendProbeIfDue is called more often, unless the process is starved of CPU time.
constexpr Duration kMaxCallInterval = milliseconds(900);
constexpr Duration kMaxHoldDuration = std::chrono::minutes(20);

}  // namespace

void NetworkProber::CountReceivedBytes(size_t payload_bytes) {
  if (!pending_ || payload_bytes == 0) return;
  std::optional<uint64_t>& received_bytes = pending_->received_bytes;
  received_bytes = received_bytes ? *received_bytes + payload_bytes : 0;
}

void NetworkProber::OnProbe(const WorkerName& peer, const NetworkProbe& probe,
                            const SharedBytes& payload) {
  if (!probe.is_echo) {
    const bool is_fast =
        last_fast_probe_id_ && probe_count_ <= *last_fast_probe_id_ + kFastProbeCount;
    return router_.SendProbe(peer, {probe.id, true, is_fast}, payload);
  }
  if (!pending_ || probe.id != probe_count_ || ++pending_->echo_count < kFramesPerProbe) return;
  // The first frame and its echo pass before any counted byte.
  const auto bit_count = 8 * static_cast<double>(pending_->received_bytes.value_or(0));
  const auto duration_us =
      static_cast<double>((context_.now - pending_->send_time - 2 * kFrameDuration).count());
  const double min_bit_count =
      context_.options.thresholds.min_machine_mbit_per_second * duration_us;
  // A small probe measures no rate near the limit, so a larger one must follow an early echo.
  if (int* divisor = FindOrNull(size_divisors_, peer);
      divisor != nullptr && context_.now < pending_->send_time + kEchoTimeout / kShrinkFactor) {
    *divisor /= kShrinkFactor;
    if (*divisor == 1) size_divisors_.erase(peer);
    // A pause after each peer's prompt echo would delay the recovery by the size of the site.
    const bool is_prompt = context_.now < pending_->send_time + kFrameDuration;
    pending_.reset();
    next_time_ = context_.now + (is_prompt ? Duration() : kConfirmationInterval);
    return;
  }
  if (bit_count >= kFastFactor * min_bit_count) return RecordResult(Result::kFast);
  // If the peer is slow too, the site's network is, and no machine is to blame.
  RecordResult(bit_count < min_bit_count && probe.is_sender_fast ? Result::kSlow
                                                                 : Result::kUndecided);
}

bool NetworkProber::HasStalled() const {
  return pending_.value().has_stalled || context_.now > last_call_time_ + kMaxCallInterval;
}

// A wrong verdict moves roles and work, which would add to the load that has caused it.
void NetworkProber::RecordResult(Result result) {
  if (result == Result::kSlow && HasStalled()) result = Result::kUndecided;
  const Time send_time = std::exchange(pending_, std::nullopt).value().send_time;
  const bool is_slow = result == Result::kSlow;
  if (result == Result::kFast) last_fast_probe_id_ = probe_count_;
  const bool is_contrary = result == (has_slow_network_ ? Result::kFast : Result::kSlow);
  contrary_count_ = is_contrary ? contrary_count_ + 1 : 0;
  if (contrary_count_ >= kMinContraryCount) {
    contrary_count_ = 0;
    has_slow_network_ = is_slow;
    if (is_slow) {
      hold_duration_ = std::clamp(2 * hold_duration_, kProbeInterval, kMaxHoldDuration);
      hold_end_time_ = context_.now + hold_duration_;
      context_.RecordWarning(fmt::format(
          "this worker reaches the others of site {} at less than {} Mbit/s, and gives up its work "
          "and its roles until that changes",
          context_.options.site, context_.options.thresholds.min_machine_mbit_per_second));
    }
  }
  next_time_ = send_time + (contrary_count_ == 0 ? kProbeInterval
                            : is_slow            ? kConfirmationInterval
                                                 : Duration());
}

const WorkerName* NetworkProber::SelectPeer() const {
  std::vector<const WorkerName*> peers;
  for (const auto& [name, session] : router_.sessions()) {
    const WorkerInfo* record = membership_.FindReachable(name);
    if (record != nullptr && record->site == context_.options.site) peers.push_back(&name);
  }
  return peers.size() >= 2 ? peers[probe_count_ % peers.size()] : nullptr;
}

void NetworkProber::SendProbeIfDue() {
  if (pending_) pending_->has_stalled = HasStalled();
  last_call_time_ = context_.now;
  if (pending_ && context_.now > pending_->send_time + kEchoTimeout) {
    std::erase_if(size_divisors_, [&](const auto& entry) {
      return membership_.FindRecord(entry.first) == nullptr;
    });
    int& divisor = size_divisors_.try_emplace(pending_->peer, 1).first->second;
    divisor = std::min(divisor * kShrinkFactor, kMaxSizeDivisor);
    RecordResult(Result::kSlow);
  }
  if (pending_ || context_.now < std::max(next_time_, hold_end_time_)) return;
  const WorkerName* peer = SelectPeer();
  if (peer == nullptr) {
    has_slow_network_ = false;
    return;
  }
  const int* divisor = FindOrNull(size_divisors_, *peer);
  const double frame_bytes = context_.options.thresholds.min_machine_mbit_per_second *
                             static_cast<double>(kFrameDuration.count()) / 8 /
                             (divisor != nullptr ? *divisor : 1);
  const SharedBytes payload(
      Bytes(std::min(static_cast<size_t>(frame_bytes) + 1, kMaxFramePayloadBytes)));
  pending_ = {context_.now, *peer};
  ++probe_count_;
  for (int frame = 0; frame < kFramesPerProbe; ++frame) {
    router_.SendProbe(*peer, {probe_count_}, payload);
  }
}

}  // namespace farpipe
