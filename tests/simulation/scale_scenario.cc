#include "simulation/scale_scenario.h"

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kStageCount = 8;

WorkerConfig CreateWorker(int index) {
  constexpr std::array kSites = {"east", "central", "west"};
  const int replica = index / kStageCount;
  return {.name = fmt::format("w{}", index),
          .stage = index % kStageCount,
          .site = kSites.at((index % kStageCount + replica) % 3),
          .speed = (replica + replica / 3) % 3 == 2 ? 0.5 : 1};
}

std::vector<size_t> ListControlBytes(const MachineList& machines) {
  std::vector<size_t> totals;
  for (const Machine* machine : machines) {
    size_t& total = totals.emplace_back();
    for (const auto& [site, by_kind] : machine->process->GetNode().GetSentBytes()) {
      if (by_kind.contains("control")) total += by_kind.at("control");
    }
  }
  return totals;
}

double ComputeStepLimitSeconds(const Scenario& scenario) {
  std::vector<double> speeds(kStageCount);
  for (const WorkerConfig& worker : scenario.config.cluster.workers) {
    speeds[worker.stage] += worker.speed;
  }
  const auto& durations = scenario.costs.job_durations;
  return ConvertToSeconds(durations.at("forward") + durations.at("backward") +
                          durations.at("weight_gradient")) *
         scenario.config.definition.training.microbatches /
         *std::min_element(speeds.begin(), speeds.end());
}

// Covers steps 3 and 4.
void MeasureSteadyState(Cluster& cluster, ScaleReport& report) {
  const MachineList machines = cluster.ListMachines();
  cluster.RunUntilCommit(Step(2));
  const std::vector<size_t> earlier_bytes = ListControlBytes(machines);
  report.step_seconds = GetMeanStepSeconds(cluster, Step(2), Step(4));
  report.efficiency = ComputeStepLimitSeconds(cluster.world().scenario) / report.step_seconds;
  std::vector<size_t> rates = ListControlBytes(machines);
  std::vector<size_t> session_counts;
  for (size_t index = 0; index < machines.size(); ++index) {
    rates[index] = static_cast<size_t>(static_cast<double>(rates[index] - earlier_bytes[index]) /
                                       (2 * report.step_seconds));
    session_counts.push_back(cluster.network().ListPeers(machines[index]->worker.name).size());
  }
  std::sort(rates.begin(), rates.end());
  std::sort(session_counts.begin(), session_counts.end());
  report.median_control_bytes_per_second = rates[rates.size() / 2];
  report.max_control_bytes_per_second = rates.back();
  report.median_session_count = session_counts[rates.size() / 2];
  report.max_session_count = session_counts.back();
}

}  // namespace

std::string ScaleReport::Format() const {
  return fmt::format(
      "first commit {:.1f} s; step {:.2f} s, {:.0f}% of the compute limit; commit gap {:.1f} s "
      "after replacing a tenth; sessions per worker: median {}, maximum {}; control bytes per "
      "second per worker: median {}, maximum {}",
      first_commit_seconds, step_seconds, 100 * efficiency, fault_gap_seconds, median_session_count,
      max_session_count, median_control_bytes_per_second, max_control_bytes_per_second);
}

ScaleReport MeasureScale(int worker_count) {
  const Oracle oracle = ComputeFenmarkOracle(6, 16 * worker_count / kStageCount);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers.clear();
  for (int index = 0; index < worker_count; ++index) {
    scenario.config.cluster.workers.push_back(CreateWorker(index));
  }
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  ScaleReport report;
  MeasureSteadyState(cluster, report);
  report.first_commit_seconds = ConvertToSeconds(cluster.checker().GetCommitTimes().front());

  cluster.RunFor(ScaleDuration(1s, report.step_seconds / 2));
  for (int index = 0; index < worker_count / 10; ++index) {
    cluster.RetireMachine(*cluster.world().random.DrawElement(cluster.ListMachines()), true);
  }
  for (int index = 0; index < worker_count / 10; ++index) {
    cluster.StartWorker(cluster.AddMachine(CreateWorker(worker_count + index)));
  }
  report.fault_gap_seconds = std::max(GetMeanStepSeconds(cluster, Step(4), Step(5)),
                                      GetMeanStepSeconds(cluster, Step(5), Step(6)));
  return report;
}

}  // namespace farpipe::simulation
