#include "protocol/transfer/foreign_delay.h"

namespace farpipe {
namespace {

// The first rounds of a probe drain the queue, and the others are measured.
constexpr int kProbeRounds = 8;
constexpr int kMeasuredRounds = 4;
constexpr int kProbeIntervalRounds = 128;
// A round at the least window counts this many times towards the next probe.
constexpr int kLeastWindowWeight = 32;
// The target queueing delay leaves room for less.
constexpr double kMinDelayMs = 20;

}  // namespace

bool ForeignDelay::AddRound(double delay_ms, bool is_window_least) {
  if (remaining_probe_rounds_ > 0) {
    if (remaining_probe_rounds_-- <= kMeasuredRounds) probe_sum_ms_ += delay_ms;
    if (remaining_probe_rounds_ > 0) return true;
    const double mean_ms = probe_sum_ms_ / kMeasuredRounds;
    delay_ms_ = mean_ms >= kMinDelayMs ? mean_ms : 0;
    return false;
  }
  if (is_window_least) {
    round_count_ += kLeastWindowWeight;
  } else {
    round_count_ = delay_ms_ > 0 ? round_count_ + 1 : 0;
  }
  if (round_count_ < kProbeIntervalRounds) return false;
  round_count_ = 0;
  probe_sum_ms_ = 0;
  remaining_probe_rounds_ = kProbeRounds;
  return true;
}

}  // namespace farpipe
