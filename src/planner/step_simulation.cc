#include "planner/step_simulation.h"

#include <algorithm>
#include <limits>
#include <span>

#include "base/log_output.h"
#include "config/stage_flops.h"
#include "planner/step_estimate.h"
#include "protocol/scheduling/cluster_model.h"
#include "simulation/basic_cluster.h"
#include "stage/update_costs.h"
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

// The part of their separate speeds that a worker's threads reach together
// (journal/large-job-scheduling.md).
constexpr double kThreadEfficiency = 0.8;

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
  RunDefinition minimal{
      .model = {kSize, kSize, kSize, 1, definition.model.layers_per_stage},
      .training = {.steps = 2 * kMaxStepCount,
                   .microbatches = definition.training.microbatches,
                   .sequence_length = 8,
                   .validate_every = 0,
                   .validation_microbatches = 0,
                   .update_delay = definition.training.update_delay,
                   .delayed_microbatches = definition.training.delayed_microbatches},
      .compression = {.defaults = {.ratio = 1}}};
  minimal.model.vocab_size = static_cast<int>(std::clamp<double>(
      kSize * compute_head_share(definition) / compute_head_share(minimal), 2, 1024));
  // Both have about as many segments, although the matrices of a layer now have one size.
  minimal.optimizer.clip_group_parameters =
      static_cast<int>(std::min(0.9 * definition.optimizer.clip_group_parameters *
                                    static_cast<double>(CountParameters(minimal, Stage(0))) /
                                    static_cast<double>(CountParameters(definition, Stage(0))),
                                1e9));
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

// A simulation of one configuration.
class StepSimulation : private simulation::BasicCluster {
 public:
  StepSimulation(simulation::Scenario scenario, const RunDefinition& definition,
                 double disk_bytes_per_second, SpeedVariation variation, uint64_t seed,
                 bool prints_trace)
      : BasicCluster(
            std::move(scenario), CreateRunInputs(definition, CreateRandomDataset(definition)), seed,
            prints_trace ? simulation::TraceLevel::kEvents : simulation::TraceLevel::kNone),
        variation_(variation) {
    for (Machine& machine : machines_) {
      machine.disk_bytes_per_second = disk_bytes_per_second;
      mean_speeds_[&machine] = machine.worker.speed;
      VarySpeed(machine);
      CreateProcess(machine, {}, inputs_.definition);
    }
  }

  std::optional<SimulatedStep> MeasureStep(uint64_t max_event_count) {
    uint64_t next_report_event_count = kSufficientEventCount;
    const auto is_done = [&] {
      const int64_t step_count = std::ssize(steps_);
      const uint64_t event_count = world_.queue.GetScheduledCount();
      if (event_count >= next_report_event_count && step_count < kSufficientStepCount) {
        next_report_event_count += kSufficientEventCount;
        LogToStderr("simulated {} of at most {} steps", step_count, kSufficientStepCount);
      }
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
      mean.forward_count += weight * step.forward_count;
      for (const auto& [sites, bytes] : step.link_bytes) mean.link_bytes[sites] += weight * bytes;
    }
    for (const auto& [replica_site, step] : last_update_steps_) {
      if (step.value() > std::ssize(steps_) - static_cast<int64_t>(timed_count)) {
        mean.updating_sites[replica_site.first].insert(replica_site.second);
      }
    }
    return mean;
  }

  const std::vector<SimulatedStep>& RunUntilStep(Step step) {
    RunUntil([&] { return std::ssize(steps_) >= step.value(); }, Duration::max() / 2);
    return steps_;
  }

  void InjectFault(const SimulatedFault& fault) {
    RunFor(ScaleDuration(1s, fault.delay_steps * steps_.back().seconds));
    for (Machine& machine : machines_) {
      const WorkerConfig& worker = machine.worker;
      if (worker.name != fault.worker_or_site && worker.site != fault.worker_or_site) continue;
      if (fault.speed_factor > 0) {
        machine.worker.speed = mean_speeds_.at(&machine) *= fault.speed_factor;
        continue;
      }
      network_.DetachProcess(worker.name, /*has_power=*/false);
      machine.process.reset();
    }
  }

 private:
  // Each deviation is followed by its opposite, so that a few steps have nearly the mean speed.
  void VarySpeed(Machine& machine) {
    const double deviation = variation_.max_deviation * world_.random.DrawInteger(-100, 100) / 100;
    const Duration duration = world_.DrawDuration(0s, variation_.max_duration);
    machine.worker.speed = mean_speeds_.at(&machine) * (1 + deviation);
    world_.queue.Schedule(duration, [=, this, &machine] {
      machine.worker.speed = mean_speeds_.at(&machine) * (1 - deviation);
    });
    world_.queue.Schedule(2 * duration, [this, &machine] { VarySpeed(machine); });
  }

  bool SavesEveryStep() const { return world_.scenario.config.runtime.commit_every == 1; }

  void EndSteps(Step last_step) {
    while (std::ssize(steps_) < last_step.value()) {
      const Time now = world_.queue.GetTime();
      SimulatedStep& step = steps_.emplace_back();
      step.seconds = simulation::ConvertToSeconds(now - std::exchange(commit_time_, now));
      step.forward_count = forward_counts_[Step(std::ssize(steps_))];
      for (const auto& [sites, traffic] : network_.TakeTraffic().links) {
        if (traffic.payload_bytes > 0) step.link_bytes[sites] = traffic.payload_bytes;
      }
    }
  }
  void OnEvent(Machine& /*machine*/, const Event& event) override {
    if (event.kind != EventKind::kCommit) return;
    EndSteps(event.step);
    double seconds = simulation::ConvertToSeconds(world_.queue.GetTime());
    for (const SimulatedStep& step : std::span(steps_).first(event.step.value()))
      seconds -= step.seconds;
    double& delay_seconds = steps_[event.step.value() - 1].commit_delay_seconds;
    if (delay_seconds == 0) delay_seconds = seconds;
  }
  void OnJobStarted(Machine& machine, const JobLabel& label, Duration /*duration*/) override {
    if (label.name == std::string_view("update")) {
      Step& step = last_update_steps_[{label.stage, machine.worker.site}];
      step = std::max(step, label.step);
    }
    if (label.name != std::string_view("forward")) return;
    ++forward_counts_[label.step];
    if (!SavesEveryStep()) EndSteps(label.step - 1);
  }
  void OnDiskJobEnded(Machine& /*machine*/) override {}
  void OnRunRequired(Machine& /*machine*/, int /*run_index*/) override {}
  void OnOutcome(Machine& machine, const NodeOutcome& outcome) override {
    throw Error("the simulated worker {} exited: {}", machine.worker.name, outcome.message);
  }

  const SpeedVariation variation_;
  std::vector<SimulatedStep> steps_;  // From step 1.
  std::map<Step, int> forward_counts_;
  std::map<std::pair<Stage, std::string>, Step> last_update_steps_;  // By stage and site.
  std::map<const Machine*, double> mean_speeds_;
  Time commit_time_{0};
};

// By stage. The matrices of the minimal definition all have one shape.
std::vector<double> ListMeanDirectionBytes(const RunDefinition& definition) {
  std::vector<double> means(definition.GetStageCount());
  for (Stage stage; stage < Stage(definition.GetStageCount()); ++stage) {
    means[stage.value()] = static_cast<double>(ComputeMeanDirectionBytes(definition, stage));
  }
  return means;
}

// If every simulated step is a checkpoint step, states are `commit_interval` times smaller.
double ComputeObjectBytes(const ObjectKey& key, const StageProfile& profile, int gradient_bits,
                          double commit_interval, const std::vector<double>& direction_bytes) {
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
      return profile.summed_value_count * key.shard.EstimateShare() / 8 *
             EstimateSumBitsPerValue(gradient_bits, key.microbatches.size(), true);
    case ObjectKind::kDirection:
      return direction_bytes.at(key.stage.value());
    case ObjectKind::kState:
      break;
  }
  return profile.state_bytes / commit_interval;
}

simulation::CostModel CreateCosts(const Config& config, const std::vector<StageProfile>& profiles,
                                  const Hardware& hardware, double commit_interval) {
  simulation::CostModel costs{
      .has_job_priorities = true,
      .jitter = hardware.task_jitter,
      .get_object_bytes =
          [=, bits = config.definition.optimizer.gradient_bits,
           direction_bytes = ListMeanDirectionBytes(config.definition)](const ObjectKey& key) {
            return ComputeObjectBytes(key, profiles.at(key.stage.value()), bits, commit_interval,
                                      direction_bytes);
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

// References `hardware`.
std::unique_ptr<StepSimulation> CreateSimulation(const Config& config,
                                                 const std::vector<StageProfile>& profiles,
                                                 const Hardware& hardware, uint64_t seed,
                                                 bool prints_trace, bool saves_every_step) {
  const int64_t commit_every =
      CreateRetentionPolicy(config.runtime, config.definition).commit_every;
  const auto commit_interval = static_cast<double>(saves_every_step ? commit_every : 1);
  const RunDefinition minimal = CreateMinimalDefinition(config.definition);
  const StageProfile minimal_profile = EstimateStageProfiles(minimal, 1).front();
  simulation::Scenario scenario{
      .config = {.definition = minimal, .cluster = config.cluster, .runtime = config.runtime},
      .costs = CreateCosts(config, profiles, hardware, commit_interval),
      .join_address_count = 3};
  scenario.adjust_options =
      [&hardware, token_count = config.definition.GetTokensPerMicrobatch()](NodeOptions& options) {
        options.modeled_token_count = token_count;
        options.links = SelectListedLinks(options.links, hardware);
        const auto entry = hardware.worker_memory.find(options.name);
        if (entry == hardware.worker_memory.end()) return;
        options.memory_bytes = entry->second.buffer_bytes;
        options.max_message_bytes = entry->second.max_message_bytes;
        options.max_stage_count = entry->second.max_stage_count;
        options.modeled_sizes = entry->second.sizes;
      };
  scenario.config.runtime.commit_every = saves_every_step ? 1 : static_cast<int>(commit_every);
  scenario.config.runtime.snapshot_every = std::numeric_limits<int>::max();
  for (WorkerConfig& worker : scenario.config.cluster.workers) {
    const bool shares_tasks = worker.threads > 1 && !hardware.teraflops;
    worker.speed *= worker.threads * (shares_tasks ? kThreadEfficiency : 1);
  }

  const double state_scale =
      profiles.front().state_bytes / commit_interval / minimal_profile.state_bytes;
  scenario.costs.payload_scale =
      profiles.size() == 1
          ? state_scale
          : profiles.front().boundary.activation_bytes / minimal_profile.boundary.activation_bytes;
  const double direction_bytes = std::ranges::max(ListMeanDirectionBytes(config.definition));
  if (direction_bytes == 0) scenario.thresholds.min_update_gain_ms = INFINITY;
  scenario.thresholds.direction_mbit_per_second *=
      scenario.costs.payload_scale * std::ranges::max(ListMeanDirectionBytes(minimal)) /
      std::max(direction_bytes, 1.0);
  uint32_t& window_bytes = scenario.thresholds.min_link_window_bytes;
  window_bytes = static_cast<uint32_t>(std::max(window_bytes / scenario.costs.payload_scale, 64.0));
  const SpeedVariation variation{
      hardware.speed_variation,
      std::clamp(ScaleDuration(1s, EstimateStep(config, profiles, hardware).seconds),
                 kMinSpeedDuration, kMaxSpeedDuration)};
  return std::make_unique<StepSimulation>(std::move(scenario), minimal,
                                          hardware.disk_megabytes_per_second * 1e6 / state_scale,
                                          variation, seed, prints_trace);
}

}  // namespace

std::vector<SimulatedStep> SimulateSteps(const Config& config,
                                         const std::vector<StageProfile>& profiles,
                                         const Hardware& hardware, int step_count,
                                         const std::optional<SimulatedFault>& fault, uint64_t seed,
                                         bool prints_trace) {
  FARPIPE_CHECK(step_count < 2 * kMaxStepCount);
  const auto simulation =
      CreateSimulation(config, profiles, hardware, seed, prints_trace, /*saves_every_step=*/false);
  if (fault) {
    simulation->RunUntilStep(fault->step);
    simulation->InjectFault(*fault);
  }
  return simulation->RunUntilStep(Step(step_count));
}

std::optional<SimulatedStep> SimulateStep(const Config& config,
                                          const std::vector<StageProfile>& profiles,
                                          const Hardware& hardware, uint64_t max_event_count) {
  return CreateSimulation(config, profiles, hardware, /*seed=*/1, /*prints_trace=*/false,
                          /*saves_every_step=*/true)
      ->MeasureStep(max_event_count);
}

}  // namespace farpipe
