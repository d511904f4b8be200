#include "simulation/site_comparison.h"

#include <fmt/ranges.h>

#include "kernels/thread_pool.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kSiteCount = 3;

double ComputeObjectBytes(const SiteComparisonShape& shape, const ObjectKey& key) {
  if (key.kind == ObjectKind::kState) return 10 * shape.parameter_count;
  // A layer has about 10 times the square of its width in parameters, and a value takes 2 bits.
  if (key.kind != ObjectKind::kSum) {
    return shape.microbatch_token_count * std::sqrt(shape.parameter_count / 10) / 4;
  }
  const double bit_count = 8 + std::log2(key.microbatches.size()) * 0.9;
  return shape.parameter_count * bit_count / 8 * key.shard.EstimateShare();
}

Scenario CreateScenario(const Oracle& oracle, const SiteComparisonShape& shape,
                        const std::string& site) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  CostModel& costs = scenario.costs;
  const auto scale_by_parameters = [&](double nanoseconds) {
    return ScaleDuration(1us, 1e-3 * nanoseconds * shape.parameter_count);
  };
  const Duration task_duration = scale_by_parameters(1.5 + 0.01 * shape.microbatch_token_count);
  costs.job_durations = {{"forward", task_duration},         {"backward", task_duration},
                         {"weight_gradient", task_duration}, {"validation", task_duration},
                         {"sum", scale_by_parameters(1.5)},  {"update", scale_by_parameters(40)},
                         {"load", scale_by_parameters(4)}};
  costs.disk_job_duration = 2ms + scale_by_parameters(10);
  costs.jitter = 0.3;
  costs.frame_loss_probability = 0.001;
  costs.site_mbit_per_second = 2500;
  costs.protocol = {.round_duration = 350us, .frame_duration = 150us, .megabyte_duration = 30ms};
  costs.payload_scale *= shape.parameter_count / 2.1e6;
  costs.get_object_bytes = std::bind_front(ComputeObjectBytes, shape);
  for (LinkConfig& link : scenario.config.cluster.links) {
    link.mbit_per_second *= shape.link_rate_factor;
    link.round_trip_ms *= shape.round_trip_factor;
  }
  SeededRandom random({2 * shape.seed + 2});
  scenario.config.cluster.workers.clear();
  for (int index = 0; index < kSiteCount * shape.site_worker_count; ++index) {
    WorkerConfig worker = CreateScaleWorker(index, shape.stage_count);
    worker.speed = random.DrawInteger(65, 130) / 100.0;
    if (site.empty() || worker.site == site) scenario.config.cluster.workers.push_back(worker);
  }
  return scenario;
}

// Replaces `factor` in the machine's speed, now and every 3 s on average.
void FluctuateSpeed(World& world, SeededRandom& random, Machine& machine, double factor) {
  const double new_factor = random.DrawInteger(70, 130) / 100.0;
  machine.worker.speed *= new_factor / factor;
  world.queue.Schedule(1ms * random.DrawInteger(1, 6000),
                       [&, new_factor] { FluctuateSpeed(world, random, machine, new_factor); });
}

}  // namespace

SiteSteps MeasureSiteSteps(const SiteComparisonShape& shape, const std::string& site) {
  const Oracle oracle = ComputeFenmarkOracle(static_cast<int>(shape.last_step.value()) + 4,
                                             shape.microbatch_count, shape.stage_count);
  SeededRandom random({2 * shape.seed + 2});
  Cluster cluster(CreateScenario(oracle, shape, site), oracle, 2 * shape.seed + 1,
                  shape.trace_level);
  for (Machine* machine : cluster.ListMachines()) {
    FluctuateSpeed(cluster.world(), random, *machine, 1);
    cluster.StartWorker(*machine);
  }
  SiteSteps steps{GetMeanStepSeconds(cluster, shape.settled_step, shape.last_step)};
  for (const Machine* machine : cluster.ListMachines()) {
    for (const Stage stage : machine->process->GetNode().GetHostedStages()) {
      if (stage != Stage(machine->worker.stage)) ++steps.guest_count;
    }
  }
  return steps;
}

std::string TabulateSiteComparison(const SiteComparisonShape& shape,
                                   std::span<const int> site_worker_counts, size_t seed_count,
                                   int thread_count) {
  const std::array<std::string, kSiteCount + 1> sites = {"", "central", "east", "west"};
  const auto create_shape = [&](size_t row) {
    SiteComparisonShape row_shape = shape;
    row_shape.site_worker_count = site_worker_counts[row / seed_count];
    if (shape.microbatch_count == 0) row_shape.microbatch_count = 6 * row_shape.site_worker_count;
    row_shape.seed += row % seed_count;
    return row_shape;
  };
  std::vector<SiteSteps> runs(site_worker_counts.size() * seed_count * sites.size());
  ThreadPool(thread_count).ParallelFor(runs.size(), [&](size_t index) {
    runs[index] = MeasureSiteSteps(create_shape(index / sites.size()), sites[index % sites.size()]);
  });
  std::string table =
      "| workers per site | seed | step of all sites, s | guests | of the best site alone, s "
      "| ratio |\n| --- | --- | --- | --- | --- | --- |\n";
  for (size_t row = 0; row < runs.size() / sites.size(); ++row) {
    const auto row_runs = std::span(runs).subspan(row * sites.size(), sites.size());
    const double alone_seconds =
        std::ranges::min(row_runs.subspan(1), {}, &SiteSteps::step_seconds).step_seconds;
    table += fmt::format("| {} | {} | {:.2f} | {} | {:.2f} | {:.2f} |\n",
                         create_shape(row).site_worker_count, create_shape(row).seed,
                         row_runs[0].step_seconds, row_runs[0].guest_count, alone_seconds,
                         row_runs[0].step_seconds / alone_seconds);
  }
  return table;
}

}  // namespace farpipe::simulation
