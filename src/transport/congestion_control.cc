#include "transport/congestion_control.h"

#include <linux/inet_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <string_view>
#include <system_error>
#include <utility>

namespace farpipe {
namespace {

// With a shorter round trip, BBR recovers within a second by itself.
constexpr std::chrono::microseconds kMinRoundTripTime = std::chrono::milliseconds(10);
// A shorter pause leaves the previous burst's samples in BBR's estimate.
constexpr int kMinPauseRoundTrips = 8;
// An estimate has collapsed if its peak was this many times as high.
constexpr uint64_t kCollapseFactor = 3;
// Times 256, as the kernel reports it. Only the startup phase has a higher gain.
constexpr uint32_t kMaxProbingGain = 2 * 256;
// With this window, BBR is measuring the round trip, and a restart would not restore the real one.
constexpr uint32_t kProbingWindowSegmentCount = 4;
// Random loss takes fewer segments than a burst that overflows a link's queue.
constexpr uint32_t kMaxRandomLossCount = 3;
constexpr uint32_t kMinSegmentsPerRandomLoss = 100;
constexpr std::chrono::minutes kHoldDuration(1);

bool SelectCongestionControl(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

// The kernel initializes an algorithm only when it changes. Every process may select Reno.
void RestartBbr(int descriptor) {
  if (SelectCongestionControl(descriptor, "reno")) SelectBbr(descriptor);
}

std::optional<tcp_bbr_info> ReadBbrInfo(int descriptor) {
  tcp_bbr_info bbr{};
  socklen_t size = sizeof(bbr);
  getsockopt(descriptor, IPPROTO_TCP, TCP_CC_INFO, &bbr, &size);
  return size == sizeof(bbr) ? std::optional(bbr) : std::nullopt;
}

}  // namespace

std::string SelectBbr(int descriptor) {
  return SelectCongestionControl(descriptor, "bbr") ? "" : std::generic_category().message(errno);
}

bool BbrRestarter::DecideRestart(const BbrState& state, Clock::time_point now) {
  if (state.min_round_trip_time < kMinRoundTripTime || state.is_in_startup) return false;
  const bool restarts = now - unblock_time_ >= kMinPauseRoundTrips * state.min_round_trip_time ||
                        kCollapseFactor * state.bytes_per_second < peak_bytes_per_second_;
  peak_bytes_per_second_ = restarts ? 0 : std::max(peak_bytes_per_second_, state.bytes_per_second);
  return restarts;
}

void BbrRestarter::OnBlocked(int descriptor, Clock::time_point now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kMinPauseRoundTrips * kMinRoundTripTime;
  const std::optional<tcp_bbr_info> bbr = ReadBbrInfo(descriptor);
  if (!bbr) return;
  const BbrState state{uint64_t{bbr->bbr_bw_hi} << 32 | bbr->bbr_bw_lo,
                       std::chrono::microseconds(bbr->bbr_min_rtt),
                       bbr->bbr_pacing_gain > kMaxProbingGain};
  if (DecideRestart(state, now)) RestartBbr(descriptor);
}

bool BbrRestarter::DecideBurstRestart(const SenderState& state, Clock::time_point now) {
  if (state.min_round_trip_time < kMinRoundTripTime || !state.is_idle) return false;
  const SenderState previous = std::exchange(last_idle_state_, state);
  const uint32_t sent_count = state.sent_segment_count - previous.sent_segment_count;
  if (state.retransmitted_segment_count - previous.retransmitted_segment_count >
      kMaxRandomLossCount + sent_count / kMinSegmentsPerRandomLoss) {
    hold_end_time_ = now + kHoldDuration;
  }
  return now >= hold_end_time_ && state.window_segment_count > kProbingWindowSegmentCount;
}

void BbrRestarter::OnBurst(int descriptor, Clock::time_point now) {
  if (now < std::exchange(next_burst_check_time_, now + kMinRoundTripTime)) return;
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const SenderState state{std::chrono::microseconds(info.tcpi_min_rtt),
                          info.tcpi_unacked == 0 && info.tcpi_ca_state == TCP_CA_Open,
                          info.tcpi_snd_cwnd, info.tcpi_data_segs_out, info.tcpi_total_retrans};
  if (DecideBurstRestart(state, now) && ReadBbrInfo(descriptor)) RestartBbr(descriptor);
}

}  // namespace farpipe
