#include "simulation/copied_fenmark.h"

#include <fmt/ranges.h>

#include "kernels/thread_pool.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"
#include "simulation/site_loss_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kFenmarkStageCount = 8;
constexpr int kStepsPerFault = 3;

Scenario CreateCopiedScenario(const Oracle& oracle, const CopiedFenmarkShape& shape) {
  Scenario scenario = CreateJobScenario(oracle, "fenmark");
  CostModel& costs = scenario.costs;
  costs.job_durations = {{"forward", 33ms},    {"backward", 28ms}, {"weight_gradient", 12ms},
                         {"validation", 33ms}, {"sum", 3ms},       {"update", 82ms},
                         {"load", 7ms}};
  costs.last_stage_factor = 1.25;
  costs.jitter = 0.3;
  costs.site_mbit_per_second = 2500;
  costs.protocol = {.round_duration = 350us, .frame_duration = 20us, .megabyte_duration = 7ms};
  for (WorkerConfig worker : std::exchange(scenario.config.cluster.workers, {})) {
    worker.stage -= kFenmarkStageCount - shape.stage_count;
    for (int copy = 0; copy < shape.copy_count && worker.stage >= 0; ++copy) {
      scenario.config.cluster.workers.emplace_back(worker).name += std::to_string(copy);
    }
  }
  return scenario;
}

std::string FormatRow(const CopiedFenmarkShape& shape) {
  constexpr Step kSettledStep(6);
  constexpr Step kLastStep(14);
  CopiedFenmark run(shape, static_cast<int>(kLastStep.value()) + kStepsPerFault + 1);
  const size_t worker_count = run.cluster().ListMachines().size();
  const CopiedFenmarkSteps steps = run.MeasureSteps(kSettledStep, kLastStep);
  const double gap_seconds = run.MeasureGapSeconds(run.DrawMachines(worker_count / 10));
  return fmt::format("| {} | {} | {:.1f} | {:.2f} | {:.0f} ({:.0f}) | {:.0f} | {:.2f} |\n",
                     worker_count, shape.seed,
                     ConvertToSeconds(run.cluster().checker().GetCommitTimes().front()),
                     steps.step_seconds, steps.contributor_count, steps.slow_contributor_count,
                     steps.update_count, gap_seconds);
}

}  // namespace

CopiedFenmark::CopiedFenmark(const CopiedFenmarkShape& shape, int step_count)
    : oracle_(ComputeFenmarkOracle(step_count, kFixedMicrobatchCount, shape.stage_count)),
      cluster_(CreateCopiedScenario(oracle_, shape), oracle_, 2 * shape.seed + 1,
               shape.trace_level),
      random_({2 * shape.seed + 2}) {
  cluster_.SetEventListener([this](const Machine& machine, const Event& event) {
    if (event.kind == EventKind::kAdd) ++task_counts_[event.step][&machine].added_count;
    if (event.kind == EventKind::kEncode) ++task_counts_[event.step][&machine].encoded_count;
    if (event.kind == EventKind::kUpdate) ++update_counts_[event.step];
  });
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.speed < 1) slow_machines_.insert(machine);
    machine->worker.speed *= random_.DrawInteger(65, 130) / 100.0;
    FluctuateSpeed(*machine, 1);
    cluster_.StartWorker(*machine);
  }
}

// Replaces `factor` in the machine's speed, now and every 3 s on average.
void CopiedFenmark::FluctuateSpeed(Machine& machine, double factor) {
  const double new_factor = random_.DrawInteger(80, 120) / 100.0;
  machine.worker.speed *= new_factor / factor;
  cluster_.world().queue.Schedule(1ms * random_.DrawInteger(1, 6000), [this, &machine, new_factor] {
    FluctuateSpeed(machine, new_factor);
  });
}

CopiedFenmarkSteps CopiedFenmark::MeasureSteps(Step first_step, Step last_step) {
  CopiedFenmarkSteps steps{GetMeanStepSeconds(cluster_, first_step, last_step)};
  const double weight = 1 / static_cast<double>(last_step - first_step);
  for (Step step = first_step + 1; step <= last_step; ++step) {
    steps.update_count += weight * update_counts_[step];
    for (const auto& [machine, counts] : task_counts_[step]) {
      if (counts.added_count == 0) continue;
      const int stage = machine->worker.stage;
      const int boundary_count =
          (stage > 0 ? 1 : 0) + (stage + 1 < oracle_.definition->GetStageCount() ? 1 : 0);
      if (counts.encoded_count > boundary_count * counts.added_count)
        steps.auditing_contributor_count += weight;
      steps.contributor_count += weight;
      if (slow_machines_.contains(machine)) steps.slow_contributor_count += weight;
    }
  }
  return steps;
}

MachineList CopiedFenmark::DrawMachines(size_t count) {
  MachineList remaining = cluster_.ListMachines();
  MachineList machines;
  while (machines.size() < count) {
    machines.push_back(random_.DrawElement(remaining));
    std::erase(remaining, machines.back());
  }
  return machines;
}

double CopiedFenmark::MeasureGapSeconds(const MachineList& machines) {
  const Step fault_step = cluster_.checker().GetCommitStep();
  cluster_.RunFor(ScaleDuration(1s, GetMeanStepSeconds(cluster_, fault_step - 1, fault_step) / 3));
  for (Machine* machine : machines) cluster_.RetireMachine(*machine, /*has_power=*/false);
  double seconds = 0;
  for (Step step = fault_step + 1; step <= fault_step + kStepsPerFault; ++step) {
    seconds = std::max(seconds, GetMeanStepSeconds(cluster_, step - 1, step));
  }
  return seconds;
}

std::string TabulateCopiedFenmark(CopiedFenmarkShape shape, std::span<const int> copy_counts,
                                  size_t seed_count, int thread_count) {
  std::vector<std::string> rows(copy_counts.size() * seed_count);
  ThreadPool(thread_count).ParallelFor(rows.size(), [&](size_t index) {
    CopiedFenmarkShape run_shape = shape;
    run_shape.copy_count = copy_counts[index / seed_count];
    run_shape.seed += index % seed_count;
    rows[index] = FormatRow(run_shape);
  });
  return fmt::format(
      "| workers | seed | first commit, s | step, s | contributors (at half speed) | updates "
      "| commit gap after the loss of a tenth, s |\n"
      "| --- | --- | --- | --- | --- | --- | --- |\n{}",
      fmt::join(rows, ""));
}

}  // namespace farpipe::simulation
