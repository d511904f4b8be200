#include "transport/round_trip_time.h"

// Only this header has tcpi_min_rtt, and it conflicts with the one that Asio includes.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace farpipe {

std::chrono::microseconds GetMinRoundTripTime(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

}  // namespace farpipe
