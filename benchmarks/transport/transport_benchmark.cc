// Saturates one link with sessions, and measures its goodput, the round trip of a control frame
// beside the bulk data, and sessions that are closed in error.

#include <fmt/core.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <list>

#include "base/cpu_time.h"
#include "base/descriptor_limit.h"
#include "packet_link.h"
#include "transport/transport.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kWarmupTime{5};

struct BenchmarkOptions {
  PacketLinkSettings link;
  int session_count = 1;
  int window_frames = 64;
  int peer_timeout_ms = 1500;
  int seconds = 15;
  bool pings_as_data = false;
};

struct Measurements {
  uint64_t delivered_bytes = 0;
  int closed_count = 0;
  std::vector<double> ping_ms;
};

// The server echoes each header. A client answers the echo of a bulk frame, whose header is 0, with
// another; any other header is the time at which a ping was sent.
class Endpoint : public TransportListener {
 public:
  Endpoint(asio::io_context& io_context, const std::string& name, const BenchmarkOptions& options,
           Measurements& measurements)
      : options_(options),
        measurements_(measurements),
        transport_(io_context,
                   {.name = name,
                    .listen_address = "0.0.0.0:0",
                    .secret = "benchmark",
                    .run = {.data_digest = Digest()},
                    .peer_timeout = std::chrono::milliseconds(options.peer_timeout_ms)},
                   *this) {}

  uint16_t GetPort() const { return transport_.GetListenPort(); }

  Task<> RunClient(std::string server_address) {
    while (true) {
      transport_.Connect(server_address);
      transport_.Send("server", options_.pings_as_data ? Priority::kData : Priority::kControl,
                      {SharedBytes(Serialize(Clock::now().time_since_epoch().count())), {}});
      co_await SleepFor(std::chrono::milliseconds(500));
    }
  }

 private:
  void SendBulkFrame() {
    static const Frame frame{SharedBytes(Serialize(0)), SharedBytes(Bytes(kMaxFramePayloadBytes))};
    transport_.Send("server", Priority::kBackground, frame);
  }

  void OnSessionOpened(const WorkerName& peer) override {
    for (int index = 0; peer == "server" && index < options_.window_frames; ++index)
      SendBulkFrame();
  }
  void OnSessionClosed(const WorkerName& peer, const std::string& /*reason*/) override {
    if (peer == "server") ++measurements_.closed_count;
  }
  void OnFrame(const WorkerName& peer, const Frame& frame) override {
    if (peer != "server") {
      measurements_.delivered_bytes += frame.payload.size();
      return transport_.Send(peer, Priority::kControl, {frame.header, {}});
    }
    const Clock::duration send_time(Deserialize<int64_t>(frame.header.span(), "echo"));
    if (send_time.count() == 0) return SendBulkFrame();
    measurements_.ping_ms.push_back(
        std::chrono::duration<double, std::milli>(Clock::now().time_since_epoch() - send_time)
            .count());
  }
  void OnConnectFailed(const std::string& /*address*/, ConnectFailure /*failure*/,
                       const std::string& /*reason*/) override {}
  void OnClientRefused(const std::string& /*host*/, const std::string& /*reason*/,
                       bool /*is_authenticated*/) override {}
  void OnNameTaken(const std::string& /*reason*/) override {}
  void OnQuery(const SharedBytes& /*request*/, QueryResponder /*respond*/) override {}

  const BenchmarkOptions& options_;
  Measurements& measurements_;
  Transport transport_;
};

void RunBenchmark(const BenchmarkOptions& options) {
  const bool has_link = options.link.mbit_per_second > 0;
  if (has_link) CheckSystemCall(unshare(CLONE_NEWNET), "create a network namespace");
  asio::io_context io_context(1);
  Measurements measurements;
  std::list<Endpoint> endpoints;
  const uint16_t port =
      endpoints.emplace_back(io_context, "server", options, measurements).GetPort();
  std::optional<PacketLink> link;
  if (has_link) link.emplace(options.link, port);
  for (int index = 0; index < options.session_count; ++index) {
    SpawnTask(io_context.get_executor(),
              endpoints.emplace_back(io_context, std::to_string(index), options, measurements)
                  .RunClient(fmt::format("{}:{}", has_link ? PacketLink::kRemoteHost : "127.0.0.1",
                                         port)));
  }
  io_context.run_for(kWarmupTime);
  measurements = {.closed_count = measurements.closed_count};
  const double start_cpu_seconds = GetThreadCpuSeconds();
  io_context.run_for(std::chrono::seconds(options.seconds));

  std::vector<double>& ping_ms = measurements.ping_ms;
  if (ping_ms.empty()) ping_ms.push_back(NAN);
  std::sort(ping_ms.begin(), ping_ms.end());
  fmt::print(
      "{:.2f} Mbit/s, ping median {:.0f} ms, 99th percentile {:.0f} ms, {} closed, {:.1f}% CPU\n",
      static_cast<double>(measurements.delivered_bytes) * 8e-6 / options.seconds,
      ping_ms[ping_ms.size() / 2], ping_ms[ping_ms.size() * 99 / 100], measurements.closed_count,
      100 * (GetThreadCpuSeconds() - start_cpu_seconds) / options.seconds);
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) try {
  farpipe::BenchmarkOptions options;
  CLI::App app("Measures the transport over an emulated link. Run it as root or in `unshare -r`.");
  app.option_defaults()->always_capture_default();
  app.add_option("--mbit", options.link.mbit_per_second, "0 uses plain loopback");
  app.add_option("--round-trip-ms", options.link.round_trip_ms);
  app.add_option("--loss-percent", options.link.loss_percent);
  app.add_option("--queue-ms", options.link.queue_ms);
  app.add_option("--sessions", options.session_count);
  app.add_option("--window-frames", options.window_frames, "Unanswered bulk frames per session");
  app.add_option("--peer-timeout-ms", options.peer_timeout_ms);
  app.add_option("--seconds", options.seconds);
  app.add_flag("--pings-as-data", options.pings_as_data, "Sends pings on the bulk connection");
  CLI11_PARSE(app, argc, argv);
  farpipe::RaiseDescriptorLimit();
  farpipe::RunBenchmark(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
