// Measures the link proxy: rate, fairness, the round trip of a small message beside bulk flows, and
// CPU time.

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <numeric>
#include <thread>

#include "base/bytes.h"
#include "launcher/proxy_process.h"

namespace farpipe {
namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr Seconds kWarmUp{1};
constexpr Seconds kDuration{3};

struct Connection {
  tcp::socket client;
  tcp::socket server;
};

Connection OpenConnection(tcp::acceptor& acceptor, uint16_t proxy_port) {
  tcp::socket client(acceptor.get_executor());
  client.connect({asio::ip::address_v4::loopback(), proxy_port});
  std::string text = fmt::format("CONNECT {} HTTP/1.1\r\n\r\n",
                                 FormatLoopbackAddress(acceptor.local_endpoint().port()));
  asio::write(client, asio::buffer(text));
  text.clear();
  asio::read_until(client, asio::dynamic_buffer(text), "\r\n\r\n");
  return {std::move(client), acceptor.accept()};
}

// The threads end when the proxy does.
void StartBulkFlow(Connection& connection, std::atomic<uint64_t>& received_bytes,
                   std::vector<std::jthread>& threads) {
  threads.emplace_back([&] {
    const Bytes bytes(1 << 16);
    for (asio::error_code error; !error;)
      asio::write(connection.client, asio::buffer(bytes), error);
  });
  threads.emplace_back([&] {
    Bytes bytes(1 << 16);
    for (asio::error_code error; !error;) {
      received_bytes += connection.server.read_some(asio::buffer(bytes), error);
    }
  });
}

double MeasureMedianRoundTripSeconds(Connection& connection) {
  std::vector<double> samples;
  std::array<char, 1> byte{};
  for (const auto end = Clock::now() + kDuration; Clock::now() < end;) {
    const auto start = Clock::now();
    asio::write(connection.client, asio::buffer(byte));
    asio::read(connection.server, asio::buffer(byte));
    asio::write(connection.server, asio::buffer(byte));
    asio::read(connection.client, asio::buffer(byte));
    samples.push_back(Seconds(Clock::now() - start).count());
  }
  std::sort(samples.begin(), samples.end());
  return samples[samples.size() / 2];
}

double GetChildCpuSeconds() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

void MeasureLink(double mbit_per_second, double round_trip_ms, int flow_count) {
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  const LinkProperties link{mbit_per_second * 1e6 / 8, round_trip_ms / 2e3};
  std::optional<ProxyProcess> proxy(
      NetworkTopology{.endpoints = {{"a", 0}, {"b", acceptor.local_endpoint().port()}},
                      .links = {{{"a", "b"}, link}, {{"b", "a"}, link}}});
  std::vector<Connection> connections;
  for (int flow = 0; flow <= flow_count; ++flow) {
    connections.push_back(OpenConnection(acceptor, proxy->proxy_ports()[0]));
  }
  std::vector<std::atomic<uint64_t>> counters(flow_count);
  std::vector<std::jthread> threads;
  for (int flow = 0; flow < flow_count; ++flow) {
    StartBulkFlow(connections[flow], counters[flow], threads);
  }
  std::this_thread::sleep_for(kWarmUp);
  for (auto& counter : counters) counter = 0;
  const auto start = Clock::now();
  const double round_trip_seconds = MeasureMedianRoundTripSeconds(connections.back());
  const std::vector<double> bytes(counters.begin(), counters.end());
  const double seconds = Seconds(Clock::now() - start).count();
  const double previous_cpu_seconds = GetChildCpuSeconds();
  proxy.reset();

  const auto [smallest, largest] = std::minmax_element(bytes.begin(), bytes.end());
  fmt::print("| {} | {} | {} | {:.2f} | {:.2f} | {:.1f} | {:.1f}% |\n", mbit_per_second,
             round_trip_ms, flow_count,
             std::accumulate(bytes.begin(), bytes.end(), 0.0) * 8e-6 / seconds,
             *smallest / *largest, 1e3 * round_trip_seconds,
             100 * (GetChildCpuSeconds() - previous_cpu_seconds) / (seconds + kWarmUp.count()));
}

}  // namespace
}  // namespace farpipe

int main() {
  fmt::print(
      "| Mbit/s | round trip, ms | flows | measured Mbit/s | slowest / fastest flow "
      "| measured round trip, ms | proxy CPU |\n| --- | --- | --- | --- | --- | --- | --- |\n");
  for (const double mbit_per_second : {3.0, 12.5, 200.0, 2000.0}) {
    for (const int flow_count : {1, 8, 64}) farpipe::MeasureLink(mbit_per_second, 90, flow_count);
  }
}
