#include "simulation/site_loss_scenario.h"

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kWarmUpStepCount = 6;
constexpr int kMeasuredStepCount = 10;

// Of a stage without the embedding or the head.
struct JobSizes {
  double message_bytes = 0;
  double parameter_count = 0;
  double outer_stage_factor = 1;  // For the parameters of the first and the last stage.
};

double ComputeObjectBytes(const JobSizes& sizes, int stage_count, const ObjectKey& key) {
  const bool is_outer = key.stage == Stage(0) || key.stage + 1 == Stage(stage_count);
  const double parameter_count = sizes.parameter_count * (is_outer ? sizes.outer_stage_factor : 1);
  if (key.kind == ObjectKind::kState) return 10 * parameter_count;
  if (key.kind != ObjectKind::kSum) return sizes.message_bytes;
  const double bit_count = 8 + std::log2(key.microbatches.size()) * 0.9;
  return parameter_count * bit_count / 8 * key.shard.EstimateShare();
}

}  // namespace

Scenario CreateJobScenario(const Oracle& oracle, const std::string& config_name) {
  Scenario scenario = CreateFenmarkScenario(oracle, config_name);
  CostModel& costs = scenario.costs;
  JobSizes sizes{.message_bytes = 262e3, .parameter_count = 2.1e6, .outer_stage_factor = 2};
  costs.last_stage_factor = 1.5;
  costs.jitter = 0.1;
  costs.protocol.megabyte_duration = 2ms;
  if (config_name == "fenmark-1300m") {
    // Tasks, sizes and latencies are a twentieth of the real ones, but timeouts are not. A step of
    // full length would take the simulator as many times as long.
    sizes = {.message_bytes = 52e3, .parameter_count = 7.7e6, .outer_stage_factor = 1.42};
    costs.job_durations = {{"forward", 22ms},    {"backward", 28ms}, {"weight_gradient", 18ms},
                           {"validation", 22ms}, {"sum", 20ms},      {"update", 500ms},
                           {"load", 50ms}};
    costs.last_stage_factor = 1.3;
    costs.payload_scale /= 5;
    costs.protocol.preempts_jobs = false;
    for (LinkConfig& link : scenario.config.cluster.links) link.round_trip_ms /= 20;
    scenario.config.runtime.commit_every = 10;
    for (WorkerConfig& worker : scenario.config.cluster.workers) {
      worker.speed *= worker.threads / 8.0;
      scenario.max_stage_counts[worker.name] = 3;
    }
  }
  costs.get_object_bytes =
      std::bind_front(ComputeObjectBytes, sizes, oracle.definition->GetStageCount());
  return scenario;
}

SiteLossExperiment::SiteLossExperiment(Scenario scenario, const Oracle& oracle, uint64_t seed,
                                       TraceLevel trace_level)
    : cluster_(std::move(scenario), oracle, seed, trace_level) {
  cluster_.StartAllWorkers();
  RunUntilAgreed(Step(1));
  step_seconds_ = GetSeconds();
  RunUntilAgreed(Step(kWarmUpStepCount - 1));
  step_seconds_ = MeasureStepSeconds(kMeasuredStepCount);
}

Step SiteLossExperiment::GetAgreedStep(const std::string& excluded_site) {
  Step step;
  for (const Machine* machine : cluster_.ListMachines()) {
    if (!machine->process || machine->worker.site == excluded_site) continue;
    const Node& node = machine->process->GetNode();
    step = std::max(step, node.GetCommittedStep() + std::ssize(node.GetUncommittedAfter(Step(0))));
  }
  return step;
}

void SiteLossExperiment::WaitUntil(const std::function<bool()>& is_done) {
  const double end_seconds = GetSeconds() + (step_seconds_ > 0 ? 100 * step_seconds_ : 3600);
  while (!is_done()) {
    if (GetSeconds() > end_seconds) throw Violation("the run stalls at step {}", GetAgreedStep());
    cluster_.RunFor(20ms + ScaleDuration(1s, step_seconds_ / 200));
  }
}

void SiteLossExperiment::RunUntilAgreed(Step step) {
  WaitUntil([&] { return GetAgreedStep() >= step; });
}

double SiteLossExperiment::MeasureStepSeconds(int step_count) {
  const Step first_step = GetAgreedStep() + 1;
  RunUntilAgreed(first_step);
  const double start_seconds = GetSeconds();
  RunUntilAgreed(first_step + step_count);
  return (GetSeconds() - start_seconds) / step_count;
}

void SiteLossExperiment::RunIntoStep(double step_fraction) {
  RunUntilAgreed(GetAgreedStep() + 1);
  cluster_.RunFor(ScaleDuration(1s, step_fraction * step_seconds_));
}

MachineList SiteLossExperiment::ListSiteMachines(const std::string& site) {
  return cluster_.ListMachines([&](const Machine& machine) { return machine.worker.site == site; });
}

double SiteLossExperiment::LoseSite(const std::string& site) {
  const Step step = GetAgreedStep();
  const double start_seconds = GetSeconds();
  for (Machine* machine : ListSiteMachines(site)) cluster_.CutPower(*machine);
  // A step that only lacked its commit does not show that the survivors compute.
  cluster_.RunFor(500ms);
  const Step last_step = std::max(step, GetAgreedStep());
  WaitUntil([&] { return cluster_.checker().GetCommitStep() > last_step; });
  return GetSeconds() - start_seconds;
}

void SiteLossExperiment::RestoreSite(const std::string& site, bool has_disks) {
  const MachineList machines = ListSiteMachines(site);
  for (Machine* machine : machines) {
    if (!has_disks) cluster_.ReplaceDisk(*machine, {});
    cluster_.StartWorker(*machine);
  }
  WaitUntil([&] {
    const Step step = GetAgreedStep();
    return std::ranges::all_of(machines, [&](const Machine* machine) {
      const StateInfo* state =
          machine->process->GetNode().FindNewestStateInfo(Stage(machine->worker.stage));
      return state != nullptr && state->step >= step;
    });
  });
}

double SiteLossExperiment::MeasureOutageSeconds(const std::string& site, Duration duration) {
  RunUntilAgreed(GetAgreedStep() + 1);
  const Step first_step = GetAgreedStep();
  const double start_seconds = GetSeconds();
  cluster_.RunFor(ScaleDuration(1ms, cluster_.world().random.DrawInteger(0, 999) * step_seconds_));
  cluster_.IsolateSite(site);
  cluster_.RunFor(duration);
  cluster_.HealNetwork();
  RunUntilAgreed(GetAgreedStep() + kMeasuredStepCount);
  return GetSeconds() - start_seconds -
         step_seconds_ * static_cast<double>(GetAgreedStep() - first_step);
}

double SiteLossExperiment::MeasureReplacementStepSeconds(int replacement_count,
                                                         int interval_steps) {
  RunUntilAgreed(GetAgreedStep() + 1);
  const Step first_step = GetAgreedStep();
  const double start_seconds = GetSeconds();
  SeededRandom& random = cluster_.world().random;
  for (int count = 1; count <= replacement_count; ++count) {
    cluster_.RunFor(ScaleDuration(1ms, random.DrawInteger(0, 999) * step_seconds_));
    Machine& machine = *random.DrawElement(cluster_.ListMachines());
    WorkerConfig replacement = machine.worker;
    replacement.name += "+";
    cluster_.RetireMachine(machine, /*has_power=*/false);
    cluster_.StartWorker(cluster_.AddMachine(replacement));
    RunUntilAgreed(first_step + count * interval_steps);
  }
  return (GetSeconds() - start_seconds) / (replacement_count * interval_steps);
}

}  // namespace farpipe::simulation
