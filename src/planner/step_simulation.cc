#include "planner/step_simulation.h"

#include <algorithm>
#include <limits>
#include <span>

#include "planner/step_estimate.h"
#include "protocol/scheduling/cluster_model.h"
#include "simulation/basic_cluster.h"
#include "store/retention_policy.h"

namespace farpipe {
namespace {

using simulation::Machine;
using simulation::ScaleDuration;
using namespace std::chrono_literals;

// The coordinator needs about 6 steps to choose the hosts and the standby sites. A simulation goes
// beyond twice that only while it has had few events.
constexpr int64_t kMaxStepCount = 16;
constexpr int64_t kSufficientStepCount = 12;
constexpr uint64_t kSufficientEventCount = 300'000;
constexpr int64_t kMinStepCount = 4;
// A machine keeps a speed for up to a step, within these limits.
constexpr Duration kMinSpeedDuration = 100ms;
constexpr Duration kMaxSpeedDuration = 6s;

struct SpeedVariation {
  double max_deviation;  // As a part of the mean.
  Duration max_duration;
};

// Returns a definition whose tasks take microseconds. The coordinator estimates a stage's work from
// the definition until it has measured it, so the stages keep their proportions.
RunDefinition CreateMinimalDefinition(const RunDefinition& definition) {
  constexpr int kSize = 16;
  const auto compute_head_share = [](RunDefinition sample) {
    sample.model.layers_per_stage = {1, 0};
    sample.compression = {.defaults = {.ratio = 1}};
    return CountStageFlops(sample, 1) / CountStageFlops(sample, 0);
  };
  RunDefinition minimal{.model = {kSize, kSize, kSize, 1, definition.model.layers_per_stage},
                        .training = {.steps = 2 * kMaxStepCount,
                                     .microbatches = definition.training.microbatches,
                                     .sequence_length = 8,
                                     .validate_every = 0,
                                     .validation_microbatches = 0,
                                     .update_delay = definition.training.update_delay},
                        .compression = {.defaults = {.ratio = 1}}};
  minimal.model.vocab_size = static_cast<int>(std::clamp<double>(
      kSize * compute_head_share(definition) / compute_head_share(minimal), 2, 1024));
  return minimal;
}

simulation::CostModel::JobDurations ListJobDurations(const StageProfile& profile, bool spans_sites,
                                                     double jitter) {
  const auto convert = [&](double seconds) {
    return ScaleDuration(1s, seconds / (1 + jitter / 2));
  };
  // One job encodes a replica's sum, and another merges as many values as one sum has.
  const double encode_seconds = spans_sites ? profile.compact_seconds : profile.encode_seconds;
  return {{"forward", convert(profile.tasks.forward_seconds)},
          {"backward", convert(profile.tasks.backward_seconds)},
          {"weight_gradient", convert(profile.tasks.weight_gradient_seconds)},
          {"update", convert(profile.tasks.update_seconds)},
          {"sum", convert((encode_seconds + profile.merge_seconds) / 2)},
          {"load", 1ms}};
}

// A simulation of one configuration without faults.
class StepSimulation : private simulation::BasicCluster {
 public:
  StepSimulation(simulation::Scenario scenario, const RunDefinition& definition,
                 double disk_bytes_per_second, SpeedVariation variation)
      : BasicCluster(std::move(scenario),
                     CreateRunInputs(definition, CreateRandomDataset(definition)), 1,
                     simulation::TraceLevel::kNone),
        variation_(variation) {
    for (Machine& machine : machines_) {
      machine.disk_bytes_per_second = disk_bytes_per_second;
      VarySpeed(machine, machine.worker.speed);
      CreateProcess(machine, {}, inputs_.definition);
    }
  }

  std::optional<SimulatedStep> MeasureStep(uint64_t max_event_count) {
    const auto is_done = [&] {
      const int64_t step_count = std::ssize(steps_);
      const uint64_t event_count = world_.queue.GetScheduledCount();
      return step_count >= kMaxStepCount || event_count >= max_event_count ||
             (step_count >= kSufficientStepCount && event_count >= kSufficientEventCount);
    };
    RunUntil(is_done, Duration::max());
    if (std::ssize(steps_) < kMinStepCount) return std::nullopt;
    const size_t timed_count = steps_.size() / 2;
    const double weight = 1 / static_cast<double>(timed_count);
    SimulatedStep mean;
    for (const SimulatedStep& step : std::span(steps_).last(timed_count)) {
      mean.seconds += weight * step.seconds;
      for (const auto& [sites, bytes] : step.link_bytes) mean.link_bytes[sites] += weight * bytes;
    }
    return mean;
  }

 private:
  // Each deviation is followed by its opposite, so that a few steps have nearly the mean speed.
  void VarySpeed(Machine& machine, double mean_speed) {
    const double deviation = variation_.max_deviation * world_.random.DrawInteger(-100, 100) / 100;
    const Duration duration = world_.DrawDuration(0s, variation_.max_duration);
    machine.worker.speed = mean_speed * (1 + deviation);
    world_.queue.Schedule(duration,
                          [=, &machine] { machine.worker.speed = mean_speed * (1 - deviation); });
    world_.queue.Schedule(2 * duration, [=, this, &machine] { VarySpeed(machine, mean_speed); });
  }

  void OnEvent(Machine& /*machine*/, const Event& event) override {
    while (event.kind == EventKind::kCommit && std::ssize(steps_) < event.step.value()) {
      const Time now = world_.queue.GetTime();
      SimulatedStep& step = steps_.emplace_back();
      step.seconds = simulation::ConvertToSeconds(now - std::exchange(commit_time_, now));
      for (const auto& [sites, traffic] : network_.TakeTraffic().links) {
        if (traffic.payload_bytes > 0) step.link_bytes[sites] = traffic.payload_bytes;
      }
    }
  }
  void OnDiskJobEnded(Machine& /*machine*/) override {}
  void OnRunRequired(Machine& /*machine*/, int /*run_index*/) override {}
  void OnOutcome(Machine& machine, const NodeOutcome& outcome) override {
    throw Error("the simulated worker {} exited: {}", machine.worker.name, outcome.message);
  }

  const SpeedVariation variation_;
  std::vector<SimulatedStep> steps_;  // From step 1.
  Time commit_time_{0};
};

// Every simulated step is a checkpoint step, of states that are `commit_interval` times smaller.
double ComputeObjectBytes(const ObjectKey& key, const StageProfile& profile, int gradient_bits,
                          double commit_interval) {
  switch (key.kind) {
    case ObjectKind::kActivation:
    case ObjectKind::kValidation:
      return profile.boundary.activation_bytes;
    case ObjectKind::kGradient:
      return profile.boundary.gradient_bytes;
    case ObjectKind::kCodec:
      return profile.boundary.codec_bytes;
    case ObjectKind::kFeedback:
      return profile.boundary.feedback_bytes;
    case ObjectKind::kSum:
      return profile.summed_value_count / key.shard.count / 8 *
             EstimateSumBitsPerValue(gradient_bits, key.microbatches.size(), true);
    case ObjectKind::kState:
      break;
  }
  return profile.state_bytes / commit_interval;
}

simulation::CostModel CreateCosts(const Config& config, const std::vector<StageProfile>& profiles,
                                  const Hardware& hardware, double commit_interval) {
  simulation::CostModel costs{
      .jitter = hardware.task_jitter,
      .get_object_bytes =
          [=, bits = config.definition.optimizer.gradient_bits](const ObjectKey& key) {
            return ComputeObjectBytes(key, profiles.at(key.stage.value()), bits, commit_interval);
          },
      .site_mbit_per_second = hardware.lan_mbit_per_second,
      .protocol = {ScaleDuration(1s, hardware.round_seconds),
                   ScaleDuration(1s, hardware.frame_seconds),
                   ScaleDuration(1ms, hardware.network_cpu_ms_per_megabyte), !hardware.teraflops}};
  const std::vector<std::set<std::string>> sites = ListSitesByStage(config);
  for (int stage = 0; stage < std::ssize(profiles); ++stage) {
    costs.job_durations_by_stage[Stage(stage)] =
        ListJobDurations(profiles[stage], sites[stage].size() != 1, costs.jitter);
  }
  return costs;
}

}  // namespace

std::optional<SimulatedStep> SimulateStep(const Config& config,
                                          const std::vector<StageProfile>& profiles,
                                          const Hardware& hardware, uint64_t max_event_count) {
  const auto commit_interval =
      static_cast<double>(CreateRetentionPolicy(config.runtime, config.definition).commit_every);
  const RunDefinition minimal = CreateMinimalDefinition(config.definition);
  const StageProfile minimal_profile = EstimateStageProfiles(minimal, 1).front();
  simulation::Scenario scenario{
      .config = {.definition = minimal, .cluster = config.cluster, .runtime = config.runtime},
      .costs = CreateCosts(config, profiles, hardware, commit_interval),
      .join_address_count = 3};
  scenario.config.runtime.commit_every = 1;
  scenario.config.runtime.snapshot_every = std::numeric_limits<int>::max();
  for (WorkerConfig& worker : scenario.config.cluster.workers) worker.speed *= worker.threads;

  const double state_scale =
      profiles.front().state_bytes / commit_interval / minimal_profile.state_bytes;
  scenario.costs.payload_scale =
      profiles.size() == 1
          ? state_scale
          : profiles.front().boundary.activation_bytes / minimal_profile.boundary.activation_bytes;
  uint32_t& window_bytes = scenario.thresholds.min_link_window_bytes;
  window_bytes = static_cast<uint32_t>(std::max(window_bytes / scenario.costs.payload_scale, 64.0));
  const SpeedVariation variation{
      hardware.speed_variation,
      std::clamp(ScaleDuration(1s, EstimateStep(config, profiles, hardware).seconds),
                 kMinSpeedDuration, kMaxSpeedDuration)};
  return StepSimulation(std::move(scenario), minimal,
                        hardware.disk_megabytes_per_second * 1e6 / state_scale, variation)
      .MeasureStep(max_event_count);
}

}  // namespace farpipe
