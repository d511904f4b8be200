#include "simulation/scale_scenario.h"

#include "simulation/fenmark_scenario.h"
#include "simulation/heap_usage.h"

namespace farpipe::simulation {
namespace {

// The first by name, so that it has the leaders.
constexpr const char* kLeaderSite = "central";
// By then the sessions through which the workers joined are closed.
constexpr Step kWarmStep(3);
constexpr Step kLastFaultlessStep(2);
constexpr Step kSteadyStep(7);
// A fault may delay the step after its own, which has started by then.
constexpr int kStepsPerFault = 2;
constexpr int kFaultCount = 3;
// By the first, the leaders have chosen between lanes and one computing site.
constexpr Step kSettledStep(6);
constexpr Step kSiteLossStep(18);
constexpr int kStepsAfterSiteLoss = 3;

Distribution Summarize(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return {values[values.size() / 2], values.back()};
}

class ScaleRun {
 public:
  ScaleRun(const ScaleShape& shape, Step final_step)
      : shape_(shape),
        oracle_(ComputeFenmarkOracle(static_cast<int>(final_step.value()) + 1,
                                     shape.microbatch_count, shape.stage_count)),
        cluster_(CreateScaleScenario(oracle_, shape), oracle_, 2 * shape.seed + 1),
        random_({2 * shape.seed + 2}) {
    for (Machine* machine : cluster_.ListMachines()) StartWorker(*machine);
  }

  SteadyState MeasureSteadyState();
  double MeasureSlowSite();
  double MeasureKill();
  double MeasureJoin();
  double MeasureIsolation();
  SiteLoss MeasureSiteLoss();
  SessionCounts GetSessionCounts() { return cluster_.network().session_counts(); }
  // Ends all processes.
  Distribution MeasureHeaps();

 private:
  void StartWorker(Machine& machine);
  std::map<std::string, uint64_t> CountActivationBytesBySite();
  void FluctuateSpeed(Machine& machine, double factor);
  // Runs a third of the next step, injects the fault, and returns the longest commit gap.
  double MeasureGap(const std::function<void()>& inject_fault);
  double GetCommitGapSeconds(Step step) { return GetMeanStepSeconds(cluster_, step - 1, step); }

  ScaleShape shape_;
  Oracle oracle_;
  Cluster cluster_;
  // Apart from the cluster's stream, so that every version of the protocol meets the same speeds.
  SeededRandom random_;
};

void ScaleRun::StartWorker(Machine& machine) {
  cluster_.StartWorker(machine);
  FluctuateSpeed(machine, 1);
}

// Replaces `factor` in the machine's speed, now and every 10 s on average.
void ScaleRun::FluctuateSpeed(Machine& machine, double factor) {
  const double new_factor = random_.DrawInteger(70, 130) / 100.0;
  machine.worker.speed *= new_factor / factor;
  cluster_.world().queue.Schedule(
      1ms * random_.DrawInteger(1, 20'000),
      [this, &machine, new_factor] { FluctuateSpeed(machine, new_factor); });
}

SteadyState ScaleRun::MeasureSteadyState() {
  const MachineList machines = cluster_.ListMachines();
  cluster_.RunUntilCommit(kWarmStep);
  cluster_.network().TakeTraffic();
  const size_t earlier_opened_count = GetSessionCounts().opened;
  std::vector<double> session_counts(machines.size());
  for (Step step = kWarmStep + 1; step <= kSteadyStep; ++step) {
    cluster_.RunUntilCommit(step);
    for (size_t index = 0; index < machines.size(); ++index) {
      const size_t count = cluster_.network().ListPeers(machines[index]->worker.name).size();
      session_counts[index] = std::max(session_counts[index], static_cast<double>(count));
    }
  }
  const double step_seconds = GetMeanStepSeconds(cluster_, kWarmStep, kSteadyStep);
  const double seconds = step_seconds * static_cast<double>(kSteadyStep - kWarmStep);
  double total_speed = 0;
  for (const WorkerConfig& worker : cluster_.world().scenario.config.cluster.workers) {
    total_speed += worker.speed;
  }
  const NetworkTraffic traffic = cluster_.network().TakeTraffic();
  std::vector<double> control_rates;
  for (const auto& entry : traffic.control_bytes) control_rates.push_back(entry.second / seconds);

  SteadyState steady{
      .first_commit_seconds = ConvertToSeconds(cluster_.checker().GetCommitTimes().front()),
      .step_seconds = step_seconds,
      .goodput_per_speed = shape_.microbatch_count / step_seconds / total_speed,
      .session_count = Summarize(std::move(session_counts)),
      .opened_session_count =
          static_cast<double>(GetSessionCounts().opened - earlier_opened_count) /
          static_cast<double>(shape_.worker_count * (kSteadyStep - kWarmStep)),
      .control_bytes_per_second = Summarize(std::move(control_rates))};
  for (const auto& [sites, link] : traffic.links) {
    steady.link_control_bytes_per_second =
        std::max(steady.link_control_bytes_per_second, link.control_bytes / seconds);
    steady.link_bytes_per_second =
        std::max(steady.link_bytes_per_second, (link.control_bytes + link.payload_bytes) / seconds);
  }
  return steady;
}

double ScaleRun::MeasureSlowSite() {
  const Step step = cluster_.checker().GetCommitStep() + 1;
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.site == "west") machine->worker.speed /= 2;
  }
  return GetCommitGapSeconds(step);
}

double ScaleRun::MeasureGap(const std::function<void()>& inject_fault) {
  const double step_seconds = GetCommitGapSeconds(kLastFaultlessStep);
  const Step last_step = cluster_.checker().GetCommitStep() + kStepsPerFault;
  cluster_.RunFor(ScaleDuration(1s, step_seconds / 3));
  inject_fault();
  double seconds = 0;
  for (Step step = last_step - kStepsPerFault + 1; step <= last_step; ++step) {
    seconds = std::max(seconds, GetCommitGapSeconds(step));
  }
  return seconds;
}

double ScaleRun::MeasureKill() {
  return MeasureGap([&] {
    for (int count = 0; count < shape_.worker_count / 10; ++count) {
      cluster_.RetireMachine(*random_.DrawElement(cluster_.ListMachines()), true);
    }
  });
}

double ScaleRun::MeasureJoin() {
  return MeasureGap([&] {
    for (int count = 0; count < shape_.worker_count / 10; ++count) {
      StartWorker(
          cluster_.AddMachine(CreateScaleWorker(shape_.worker_count + count, shape_.stage_count)));
    }
  });
}

double ScaleRun::MeasureIsolation() {
  return MeasureGap([&] { cluster_.IsolateSite(kLeaderSite); });
}

std::map<std::string, uint64_t> ScaleRun::CountActivationBytesBySite() {
  std::map<std::string, uint64_t> sizes;
  for (const Machine* machine : cluster_.ListMachines()) {
    for (const auto& [destination, by_kind] : machine->process->GetNode().GetSentBytes()) {
      if (by_kind.contains("activation")) sizes[machine->worker.site] += by_kind.at("activation");
    }
  }
  return sizes;
}

SiteLoss ScaleRun::MeasureSiteLoss() {
  cluster_.RunUntilCommit(kSiteLossStep - 1);
  std::map<std::string, uint64_t> earlier_sizes = CountActivationBytesBySite();
  SiteLoss result{GetMeanStepSeconds(cluster_, kSettledStep, kSiteLossStep)};
  std::pair<uint64_t, std::string> busiest;
  for (const auto& [site, size_bytes] : CountActivationBytesBySite()) {
    busiest = std::max(busiest, {size_bytes - earlier_sizes[site], site});
  }
  result.gap_seconds = MeasureGap([&] {
    for (Machine* machine : cluster_.ListMachines()) {
      if (machine->worker.site == busiest.second) cluster_.RetireMachine(*machine, false);
    }
  });
  const Step step = kSiteLossStep + kStepsPerFault;
  for (Step later = step + 1; later <= step + kStepsAfterSiteLoss; ++later) {
    result.gap_seconds = std::max(result.gap_seconds, GetCommitGapSeconds(later));
  }
  result.later_step_seconds = GetMeanStepSeconds(cluster_, step, step + kStepsAfterSiteLoss);
  return result;
}

// A heap depends on the progress of the step, so every cluster is measured at the same point: when
// the first stage has summed half of the final step's microbatches.
Distribution ScaleRun::MeasureHeaps() {
  const auto has_summed_half = [&] {
    return 2 * cluster_.checker().GetAddCount(Stage(0), oracle_.GetFinalStep()) >=
           shape_.microbatch_count;
  };
  FARPIPE_CHECK(!has_summed_half());
  FARPIPE_CHECK(cluster_.RunUntil(has_summed_half, 600s));
  std::vector<double> sizes;
  auto heap_bytes = static_cast<double>(MeasureHeapBytes());
  for (Machine* machine : cluster_.ListMachines()) {
    machine->process.reset();
    const auto remaining_bytes = static_cast<double>(MeasureHeapBytes());
    sizes.push_back(std::exchange(heap_bytes, remaining_bytes) - remaining_bytes);
  }
  return Summarize(std::move(sizes));
}

}  // namespace

WorkerConfig CreateScaleWorker(int index, int stage_count) {
  constexpr std::array kSites = {"east", kLeaderSite, "west"};
  const int replica = index / stage_count;
  return {.name = fmt::format("w{}", index),
          .stage = index % stage_count,
          .site = kSites.at((index % stage_count + replica) % 3),
          .speed = (replica + replica / 3) % 3 == 2 ? 0.5 : 1};
}

Scenario CreateScaleScenario(const Oracle& oracle, const ScaleShape& shape) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  for (auto& [job, duration] : scenario.costs.job_durations) {
    duration = ScaleDuration(duration, shape.task_factor);
  }
  scenario.costs.payload_scale *= shape.transfer_factor;
  scenario.costs.max_first_dial_delay = shape.max_first_dial_delay;
  scenario.config.cluster.workers.clear();
  for (int index = 0; index < shape.worker_count; ++index) {
    scenario.config.cluster.workers.push_back(CreateScaleWorker(index, shape.stage_count));
  }
  return scenario;
}

SteadyState MeasureSteadyState(const ScaleShape& shape) {
  // The commit of the slow site's step can come late in the next step, but not in the one after.
  ScaleRun run(shape, kSteadyStep + 2);
  SteadyState steady = run.MeasureSteadyState();
  steady.slow_site_seconds = run.MeasureSlowSite();
  steady.heap_bytes = run.MeasureHeaps();
  return steady;
}

SiteLoss MeasureSiteLoss(const ScaleShape& shape) {
  return ScaleRun(shape, kSiteLossStep + kStepsPerFault + kStepsAfterSiteLoss).MeasureSiteLoss();
}

FaultGaps MeasureFaultGaps(const ScaleShape& shape) {
  ScaleRun run(shape, kLastFaultlessStep + int64_t{kFaultCount} * kStepsPerFault);
  return {run.MeasureKill(), run.MeasureJoin(), run.MeasureIsolation(), run.GetSessionCounts()};
}

}  // namespace farpipe::simulation
