#include "transport/congestion_control.h"

#include <linux/inet_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <string_view>
#include <system_error>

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

bool SelectCongestionControl(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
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
  tcp_bbr_info bbr{};
  socklen_t size = sizeof(bbr);
  getsockopt(descriptor, IPPROTO_TCP, TCP_CC_INFO, &bbr, &size);
  const BbrState state{uint64_t{bbr.bbr_bw_hi} << 32 | bbr.bbr_bw_lo,
                       std::chrono::microseconds(bbr.bbr_min_rtt),
                       bbr.bbr_pacing_gain > kMaxProbingGain};
  if (size != sizeof(bbr) || !DecideRestart(state, now)) return;
  // The kernel initializes an algorithm only when it changes. Every process may select Reno.
  if (SelectCongestionControl(descriptor, "reno")) SelectBbr(descriptor);
}

}  // namespace farpipe
