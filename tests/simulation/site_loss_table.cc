#include "simulation/site_loss_table.h"

#include <fmt/format.h>

#include <mutex>
#include <numeric>

#include "kernels/thread_pool.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/site_loss_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kMaxStepCount = 100;
using Figures = std::map<std::string, double>;

Figures MeasureSiteLoss(SiteLossExperiment& experiment, const std::string& site) {
  SeededRandom& random = experiment.cluster().world().random;
  const double step_seconds = experiment.step_seconds();
  experiment.RunUntilAgreed(experiment.GetAgreedStep() + random.DrawInteger(0, 9));
  experiment.RunIntoStep(random.DrawInteger(0, 99) / 100.0);
  Figures figures{{"step, s", step_seconds}};
  figures["loss of " + site + ": steps' time until a commit"] =
      experiment.LoseSite(site) / step_seconds;
  figures["loss of " + site + ": goodput, %"] =
      100 * step_seconds / experiment.MeasureStepSeconds(10);
  const bool has_disks = random.DrawBool(0.5);
  const Step return_step = experiment.GetAgreedStep();
  experiment.RestoreSite(site, has_disks);
  const std::string prefix = has_disks ? "return with disks: " : "return with empty disks: ";
  figures[prefix + "steps until it has caught up"] =
      static_cast<double>(experiment.GetAgreedStep() - return_step);
  figures[prefix + "goodput in the next 10 steps, %"] =
      100 * step_seconds / experiment.MeasureStepSeconds(9);
  figures[prefix + "goodput then, %"] = 100 * step_seconds / experiment.MeasureStepSeconds(10);
  return figures;
}

Figures MeasureOutages(SiteLossExperiment& experiment, const std::string& suffix) {
  Figures figures{{"step" + suffix + ", s", experiment.step_seconds()}};
  const std::vector<WorkerConfig>& workers =
      experiment.cluster().world().scenario.config.cluster.workers;
  const std::string site = experiment.cluster().world().random.DrawElement(workers).site;
  for (const int seconds : {2, 5, 15, 60}) {
    figures[fmt::format("outage of {:2} s: lost seconds{}", seconds, suffix)] =
        experiment.MeasureOutageSeconds(site, 1s * seconds);
  }
  return figures;
}

Figures RunExperiment(const Oracle& oracle, const std::string& config_name, uint64_t seed,
                      size_t index) {
  Scenario scenario = CreateJobScenario(oracle, config_name);
  const std::array<std::string, 3> sites = {"east", "central", "west"};
  if (index == 4) scenario.config.runtime.rebalance_delay_ms = 0;
  SiteLossExperiment experiment(std::move(scenario), oracle, seed);
  if (index < sites.size()) return MeasureSiteLoss(experiment, sites[index]);
  if (index == 3) return MeasureOutages(experiment, "");
  if (index == 4) return MeasureOutages(experiment, " with `rebalance_delay_ms = 0`");
  return {{"one machine replaced every 10 steps: goodput, %",
           100 * experiment.step_seconds() / experiment.MeasureReplacementStepSeconds(6, 10)}};
}

}  // namespace

std::string TabulateSiteLoss(const std::string& config_name, uint64_t first_seed, size_t seed_count,
                             int thread_count) {
  constexpr size_t kExperimentCount = 6;
  const Oracle oracle =
      config_name == "fenmark-1300m"
          ? ComputeFenmarkOracle(kMaxStepCount, 64, 8, kMinimalGroupParameterCount)
          : ComputeFenmarkOracle(kMaxStepCount);
  std::map<std::string, std::vector<double>> rows;
  std::mutex mutex;
  ThreadPool(thread_count).ParallelFor(kExperimentCount * seed_count, [&](size_t index) {
    const Figures figures = RunExperiment(
        oracle, config_name, first_seed + index / kExperimentCount, index % kExperimentCount);
    const std::lock_guard lock(mutex);
    for (const auto& [name, value] : figures) rows[name].push_back(value);
  });
  std::string table = "| figure | mean | least | greatest |\n| --- | --- | --- | --- |\n";
  for (const auto& [name, values] : rows) {
    table +=
        fmt::format("| {} | {:.2f} | {:.2f} | {:.2f} |\n", name,
                    std::reduce(values.begin(), values.end()) / static_cast<double>(values.size()),
                    std::ranges::min(values), std::ranges::max(values));
  }
  return table;
}

}  // namespace farpipe::simulation
