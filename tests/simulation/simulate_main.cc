#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "model/fingerprint.h"
#include "simulation/copied_fenmark.h"
#include "simulation/fixed_batch_table.h"
#include "simulation/scale_table.h"
#include "simulation/seed_runner.h"
#include "simulation/site_comparison.h"
#include "simulation/site_loss_table.h"
#include "simulation/world.h"
#include "store/event_json.h"

namespace farpipe::simulation {
namespace {

int RunCommand(int argc, char** argv) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  auto thread_count = static_cast<int>(std::thread::hardware_concurrency());
  int trace_count = 0;
  std::vector<uint64_t> failing_seeds;
  HardwareFaults hardware_faults = HardwareFaults::kSomeSeeds;
  bool divides_updates = false;
  bool segments_updates = false;
  bool delays_partially = false;
  std::vector<int> worker_counts;
  std::vector<int> fixed_batch_worker_counts;
  std::vector<int> copy_counts;
  std::vector<int> site_worker_counts;
  SiteComparisonShape site_shape{.microbatch_count = 0};
  double task_factor = 1;
  int dial_delay_ms = 0;
  std::string site_loss_config;
  CLI::App app("Runs farpipe's protocol under a seeded clock, network and disk, with faults.");
  app.footer(
      "Examples:\n  simulate --count 2000\n  simulate --seed 1234 --trace | less\n"
      "  simulate --scale 100 400 1000");
  app.add_option("--seed", first_seed, "The first seed");
  CLI::Option* count_option =
      app.add_option("--count", seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--threads", thread_count, "Default: every CPU")->check(CLI::PositiveNumber);
  app.add_flag_callback(
      "--faulty-worker", [&] { hardware_faults = HardwareFaults::kFaultyWorker; },
      "Give every seed a worker that computes wrong bits, not one in 13");
  app.add_flag_callback(
         "--faulty-machine", [&] { hardware_faults = HardwareFaults::kFaultyMachine; },
         "Give every seed a faulty machine with several workers, which return under new names")
      ->excludes("--faulty-worker");
  app.add_flag_callback(
         "--rebooting-machine", [&] { hardware_faults = HardwareFaults::kRebootingFaultyMachine; },
         "As --faulty-machine, but that machine also reboots, which changes its ID")
      ->excludes("--faulty-worker", "--faulty-machine");
  app.add_flag_callback(
         "--lost-sites", [&] { hardware_faults = HardwareFaults::kLostSites; },
         "Lose, split and restore whole sites, whose stages the other sites must take over")
      ->excludes("--faulty-worker", "--faulty-machine", "--rebooting-machine");
  app.add_flag_callback(
         "--ends", [&] { hardware_faults = HardwareFaults::kEndOfRun; },
         "Disturb the end of the run, and check each exit with status 0 against the disks")
      ->excludes("--faulty-worker", "--faulty-machine", "--rebooting-machine", "--lost-sites");
  app.add_option("--expected-failures", failing_seeds,
                 "The seeds of open bugs, in ascending order. Exactly these must fail");
  app.add_option("--site-loss-costs", site_loss_config,
                 "Measure what faults of sites cost this job instead, for --count seeds")
      ->check(CLI::IsMember({"fenmark", "fenmark-linkbound", "fenmark-1300m"}));
  app.add_flag("--divided-updates", divides_updates,
               "Divide every update among the replicas of a site")
      ->excludes("--lost-sites");
  app.add_flag("--segmented-updates", segments_updates,
               "Exchange and apply every sum in several segments");
  app.add_flag("--partial-delay", delays_partially,
               "Delay the update for only the first microbatches of each step")
      ->excludes("--divided-updates");
  app.add_flag("--trace", trace_count,
               "Print every event and the final status; twice adds every frame")
      ->excludes(count_option);
  CLI::Option* scale_option = app.add_option("--scale", worker_counts,
                                             "Measure clusters of these numbers of workers instead")
                                  ->check(CLI::Range(24, 10'000));
  app.add_option("--fixed-batch", fixed_batch_worker_counts,
                 "Measure these numbers of workers with 64 microbatches instead, for --count seeds")
      ->check(CLI::Range(24, 10'000))
      ->excludes("--scale");
  app.add_option("--copies", copy_counts,
                 "Measure fenmark with these numbers of copies of each worker instead, for --count "
                 "seeds")
      ->check(CLI::Range(1, 400))
      ->excludes("--scale", "--fixed-batch");
  CLI::Option* sites_option =
      app.add_option("--compare-sites", site_worker_counts,
                     "Compare three sites of these numbers of workers with the best of them alone "
                     "instead, for --count seeds")
          ->check(CLI::Range(8, 1000))
          ->excludes("--scale", "--fixed-batch", "--copies");
  const auto add_site_option = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::PositiveNumber)->needs(sites_option);
  };
  add_site_option("--stages", site_shape.stage_count, "Of the model");
  add_site_option("--microbatches", site_shape.microbatch_count, "Default: two per worker");
  add_site_option("--parameters", site_shape.parameter_count, "Of each stage");
  add_site_option("--tokens", site_shape.microbatch_token_count, "Of each microbatch");
  add_site_option("--rate-factor", site_shape.link_rate_factor, "Multiplies the links' rates");
  add_site_option("--round-trip-factor", site_shape.round_trip_factor,
                  "Multiplies the links' round trips");
  app.add_option("--task-factor", task_factor,
                 "Multiplies the job durations of --scale or --fixed-batch")
      ->check(CLI::Range(0.1, 10.0));
  app.add_option("--dial-delay-ms", dial_delay_ms, "The longest extra time of a first connection")
      ->check(CLI::Range(0, 60'000))
      ->needs(scale_option);
  CLI11_PARSE(app, argc, argv);
  if (app.count("--task-factor") > 0 && worker_counts.empty() &&
      fixed_batch_worker_counts.empty()) {
    throw Error("--task-factor requires --scale or --fixed-batch");
  }
  const ScaleShape shape{
      .seed = first_seed, .task_factor = task_factor, .max_first_dial_delay = 1ms * dial_delay_ms};

  SelectVerifiedIsa();
  if (!worker_counts.empty()) {
    fmt::print("{}", TabulateScale(shape, worker_counts, thread_count));
    return 0;
  }
  if (!fixed_batch_worker_counts.empty()) {
    fmt::print("{}",
               TabulateFixedBatch(shape, fixed_batch_worker_counts, seed_count, thread_count));
    return 0;
  }
  const auto trace_level = static_cast<TraceLevel>(std::min(trace_count, 2));
  if (!copy_counts.empty()) {
    fmt::print("{}", TabulateCopiedFenmark({.seed = first_seed, .trace_level = trace_level},
                                           copy_counts, seed_count, thread_count));
    return 0;
  }
  if (!site_worker_counts.empty()) {
    site_shape.seed = first_seed;
    site_shape.trace_level = trace_level;
    fmt::print("{}",
               TabulateSiteComparison(site_shape, site_worker_counts, seed_count, thread_count));
    return 0;
  }
  if (!site_loss_config.empty()) {
    fmt::print("{}", TabulateSiteLoss(site_loss_config, first_seed, seed_count, thread_count));
    return 0;
  }
  const auto results = RunSeeds(first_seed, seed_count, thread_count, trace_level, hardware_faults,
                                divides_updates, segments_updates, delays_partially);
  for (const auto& [seed, failure] : results.failures) fmt::print("seed {}: {}\n", seed, failure);
  fmt::print("{} of {} seeds failed; {:.0f} simulated seconds, {} commits; events:",
             results.failures.size(), seed_count, ConvertToSeconds(results.simulated_time),
             results.commit_count);
  for (const auto& [kind, count] : results.event_counts) {
    fmt::print(" {} {}", count, GetEventKindName(kind));
  }
  fmt::print("\n");
  const auto get_seed = [](const auto& failure) { return failure.first; };
  return std::ranges::equal(results.failures, failing_seeds, {}, get_seed) ? 0 : 1;
}

}  // namespace
}  // namespace farpipe::simulation

int main(int argc, char** argv) try {
  return farpipe::simulation::RunCommand(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "simulate: error: {}\n", error.what());
  return 1;
}
