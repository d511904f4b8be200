// Prints the simulated steps of a job, with the task times of `farpipe plan --json` and one fault.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "model/fingerprint.h"
#include "planner/plan_report.h"
#include "planner/step_simulation.h"
#include "stage/load_config.h"

namespace farpipe {
namespace {

// The simulator's time follows the protocol's ticks, so it is faster on a faster cluster.
void SpeedUp(double factor, Config& config, Hardware& hardware) {
  for (WorkerConfig& worker : config.cluster.workers) worker.speed *= factor;
  for (LinkConfig& link : config.cluster.links) {
    link.mbit_per_second *= factor;
    link.round_trip_ms /= factor;
  }
  config.runtime.rebalance_delay_ms = static_cast<int>(config.runtime.rebalance_delay_ms / factor);
  hardware.lan_mbit_per_second *= factor;
  hardware.disk_megabytes_per_second *= factor;
  hardware.network_cpu_ms_per_megabyte /= factor;
}

int RunCommand(int argc, char** argv) {
  std::string config_path;
  std::string profile_path;
  std::vector<std::string> overrides;
  size_t memory_mib = 32000;
  int step_count = 10;
  uint64_t seed = 1;
  SimulatedFault fault;
  int fault_step = 4;
  double speedup = 1;
  bool prints_trace = false;
  Hardware hardware;
  CLI::App app("Simulates the steps of a job.");
  app.add_option("CONFIG", config_path)->required();
  app.add_option("PROFILE", profile_path, "The output of `farpipe plan --json`")->required();
  app.add_option("--set", overrides);
  app.add_option("--memory-mib", memory_mib)->capture_default_str();
  app.add_option("--steps", step_count)->check(CLI::Range(1, 31))->capture_default_str();
  app.add_option("--seed", seed)->capture_default_str();
  app.add_option("--speed-variation", hardware.speed_variation)->capture_default_str();
  app.add_option("--lan-mbit-per-second", hardware.lan_mbit_per_second)->capture_default_str();
  app.add_option("--fault-worker,--fault-site", fault.worker_or_site);
  app.add_option("--fault-step", fault_step)->check(CLI::Range(1, 30))->capture_default_str();
  app.add_option("--fault-delay-steps", fault.delay_steps)->capture_default_str();
  app.add_option("--fault-speed", fault.speed_factor, "0 kills the worker")->capture_default_str();
  app.add_option("--speedup", speedup,
                 "Of all but the timeouts; the printed steps are scaled back");
  app.add_flag("--trace", prints_trace);
  CLI11_PARSE(app, argc, argv);
  fault.step = Step(fault_step);

  SelectVerifiedIsa();
  Config config = LoadConfig(config_path, overrides);
  SpeedUp(speedup, config, hardware);
  hardware.worker_memory = ModelMemory(config, memory_mib << 20);
  const std::vector<SimulatedStep> steps = SimulateSteps(
      config, ReadStageProfiles(profile_path, config.definition), hardware, step_count,
      fault.worker_or_site.empty() ? std::nullopt : std::optional(fault), seed, prints_trace);
  fmt::print("seconds (forward passes):");
  for (const SimulatedStep& step : steps)
    fmt::print(" {:.1f} ({:.0f})", speedup * step.seconds, step.forward_count);
  fmt::print("\nseconds until the commit:");
  for (const SimulatedStep& step : steps)
    fmt::print(" {:.0f}", speedup * step.commit_delay_seconds);
  std::map<SitePair, double> link_bytes;
  for (const SimulatedStep& step : steps) {
    for (const auto& [sites, bytes] : step.link_bytes) link_bytes[sites] += bytes / step_count;
  }
  fmt::print("\nMB per step:");
  for (const auto& [sites, bytes] : link_bytes) {
    fmt::print(" {}>{} {:.0f}", sites.first, sites.second, bytes / 1e6);
  }
  fmt::print("\n");
  return 0;
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) try {
  return farpipe::RunCommand(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
