#include "transport/congestion_control.h"

#include <linux/inet_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <string_view>
#include <system_error>

namespace farpipe {
namespace {

// With a shorter round trip, BBR recovers within a second by itself.
constexpr std::chrono::microseconds kMinRoundTripTime = std::chrono::milliseconds(10);
// A shorter pause leaves the previous burst's samples in BBR's estimate.
constexpr int kMinPauseRoundTrips = 8;
// Times 256, as the kernel reports it. Only the startup phase has a higher gain.
constexpr uint32_t kMaxProbingGain = 2 * 256;

bool SelectCongestionControl(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

}  // namespace

std::string SelectBbr(int descriptor) {
  return SelectCongestionControl(descriptor, "bbr") ? "" : std::generic_category().message(errno);
}

void BbrRestarter::OnBlocked(int descriptor, Clock::time_point now) const {
  const Clock::duration pause = now - unblock_time_;
  if (pause < kMinPauseRoundTrips * kMinRoundTripTime) return;
  tcp_bbr_info bbr{};
  socklen_t size = sizeof(bbr);
  getsockopt(descriptor, IPPROTO_TCP, TCP_CC_INFO, &bbr, &size);
  const std::chrono::microseconds round_trip_time(bbr.bbr_min_rtt);
  if (size != sizeof(bbr) || round_trip_time < kMinRoundTripTime ||
      pause < kMinPauseRoundTrips * round_trip_time || bbr.bbr_pacing_gain > kMaxProbingGain) {
    return;
  }
  // The kernel initializes an algorithm only when it changes. Every process may select Reno.
  if (SelectCongestionControl(descriptor, "reno")) SelectBbr(descriptor);
}

}  // namespace farpipe
