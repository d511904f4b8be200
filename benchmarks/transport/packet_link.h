#pragma once

// An emulated link below TCP, so congestion control and loss recovery are the kernel's own.

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <deque>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace farpipe {

struct PacketLinkSettings {
  double mbit_per_second = 200;
  double round_trip_ms = 90;
  double loss_percent = 0;  // In each direction.
  double queue_ms = 100;    // A packet that would wait longer is dropped.
};

// A TUN device that returns each packet with its addresses swapped: connecting to kRemoteHost
// reaches this machine through the link. Needs a network namespace of its own.
class PacketLink {
 public:
  static constexpr const char* kRemoteHost = "198.18.0.2";

  // Packets to `server_port` take one direction of the link, and all others the opposite one.
  PacketLink(const PacketLinkSettings& settings, uint16_t server_port)
      : settings_(settings),
        server_port_(server_port),
        device_(CheckSystemCall(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "open /dev/net/tun")) {
    ifreq request{};
    std::string_view("link0").copy(request.ifr_name, IFNAMSIZ);
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    CheckSystemCall(ioctl(device_.get(), TUNSETIFF, &request), "create a TUN device");
    // NOLINTNEXTLINE(cert-env33-c)
    FARPIPE_CHECK(std::system("ip address add 198.18.0.1/24 dev link0 && "
                              "ip link set link0 txqueuelen 10000 up") == 0);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) ForwardPackets();
    });
  }

 private:
  struct Direction {
    double idle_time_ms = 0;
    std::deque<std::pair<double, Bytes>> packets;  // With their times of arrival.
  };

  static double GetTimeMs() {
    const auto now = std::chrono::steady_clock::now().time_since_epoch();
    return std::chrono::duration<double, std::milli>(now).count();
  }

  void ForwardPackets() {
    pollfd descriptor{device_.get(), POLLIN, 0};
    poll(&descriptor, 1, /*timeout=*/1);
    alignas(iphdr) std::array<uint8_t, 2048> buffer{};
    for (ssize_t size = 0; (size = read(device_.get(), buffer.data(), buffer.size())) > 0;) {
      auto& header = *reinterpret_cast<iphdr*>(buffer.data());
      if (header.version != 4 || header.protocol != IPPROTO_TCP) continue;
      std::swap(header.saddr, header.daddr);  // Leaves the checksums valid.
      const auto& segment = *reinterpret_cast<tcphdr*>(&buffer[header.ihl * size_t{4}]);
      EnqueuePacket(directions_[ntohs(segment.dest) == server_port_ ? 1 : 0],
                    Bytes(buffer.begin(), buffer.begin() + size));
    }
    for (auto& [idle_time_ms, packets] : directions_) {
      for (; !packets.empty() && packets.front().first <= GetTimeMs(); packets.pop_front()) {
        const Bytes& packet = packets.front().second;
        CheckSystemCall(write(device_.get(), packet.data(), packet.size()), "deliver a packet");
      }
    }
  }

  void EnqueuePacket(Direction& direction, Bytes packet) {
    const double now_ms = GetTimeMs();
    if (direction.idle_time_ms > now_ms + settings_.queue_ms) return;
    direction.idle_time_ms = std::max(direction.idle_time_ms, now_ms) +
                             static_cast<double>(packet.size()) * 8e-3 / settings_.mbit_per_second;
    if (std::bernoulli_distribution(settings_.loss_percent / 100)(random_)) return;
    direction.packets.emplace_back(direction.idle_time_ms + settings_.round_trip_ms / 2,
                                   std::move(packet));
  }

  const PacketLinkSettings settings_;
  const uint16_t server_port_;
  const FileDescriptor device_;
  std::array<Direction, 2> directions_;
  std::mt19937 random_{std::random_device()()};
  std::jthread thread_;
};

}  // namespace farpipe
