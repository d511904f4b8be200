#include "simulation/fault_campaign.h"

#include <fmt/format.h>

#include "simulation/damaged_state_filter.h"
#include "simulation/drain_checks.h"
#include "simulation/stale_codec_filter.h"

namespace farpipe::simulation {
namespace {

// Far above any step of a random scenario.
constexpr Duration kProgressTimeout = 300s;
constexpr size_t kMaxMachineCount = 20;
constexpr int kMaxForkCount = 4;

enum class Fault : uint8_t {
  kKill,
  kPause,
  kPowerLoss,
  kRestart,
  kWipeDisk,
  kStaleDisk,
  kDamageFile,
  kDiskFault,
  kPartition,
  kOneWayPartition,
  kPartialPartition,
  kBlockInbound,
  kResetSession,
  kClockJump,
  kSpeedChange,
  kJoin,
  kLeave,
  kReplace,
  kStaleCodec,
  kDamagedState,
  kPollStatus,
};

class FaultCampaign {
 public:
  FaultCampaign(Cluster& cluster, bool has_forks, bool has_drains = false)
      : cluster_(cluster), has_forks_(has_forks), has_drains_(has_drains) {
    // A seed uses a subset of the faults, so that some repeat one kind many times.
    const auto share = random_.DrawElement<double>({0.1, 0.3, 1});
    while (faults_.empty()) {
      for (int index = 0; index <= static_cast<int>(Fault::kPollStatus); ++index) {
        if (random_.DrawBool(share)) faults_.push_back(static_cast<Fault>(index));
      }
    }
  }

  void Run() {
    const Duration start_gap = random_.DrawElement<Duration>({0s, 0s, 100ms, 1s});
    for (Machine* machine : cluster_.ListMachines()) {
      cluster_.StartWorker(*machine);
      cluster_.RunFor(world_.DrawDuration(0s, start_gap));
    }
    if (has_forks_) {
      const Step step(random_.DrawInteger<int64_t>(1, final_step_.value()));
      cluster_.RunUntil([&] { return IsCommitted(step); }, 60s);
      cluster_.RunFor(random_.DrawElement<Duration>({0s, 0s, 0s, 50ms, 2s}));
      ForkRun();
    }
    if (has_drains_) DrainHealthyWorkers();
    for (int round = random_.DrawInteger(0, 8); round > 0 && !IsCommitted(final_step_); --round) {
      RunRound();
    }
    if (!IsCommitted(final_step_)) {
      RepairEverything();
      FinishRun();
    }
    for (int index = 0; index < cluster_.GetRunCount(); ++index) {
      cluster_.GetRun(index).checker->FinishAudit();
    }
  }

 private:
  bool IsCommitted(Step step) { return cluster_.checker().GetCommitStep() >= step; }

  void RunRound() {
    for (const Machine* machine : cluster_.ListMachines()) {
      if (random_.DrawBool(0.3)) old_images_[machine->worker.name] = machine->disk.GetImage();
    }
    // Without this wait, the faults strike during the recovery from the previous round.
    if (random_.DrawBool(0.6)) {
      const Step step = cluster_.checker().GetCommitStep() + random_.DrawInteger(1, 2);
      cluster_.RunUntil([&] { return IsCommitted(std::min(step, final_step_)); }, 5s);
    }
    for (int count = random_.DrawInteger(1, 4); count > 0; --count) {
      RunBriefly();
      if (has_forks_) SteerRun();
      if (has_drains_ && random_.DrawBool(0.5)) {
        DrainAmidFaults();
      } else {
        InjectFault(random_.DrawElement(faults_), DrawVictims());
      }
    }
    if (random_.DrawBool(0.5)) RequireOwedProgress();
    RunBriefly();
    RepairFaults(random_.DrawElement<double>({0.5, 1}));
  }

  // Without another fault, no agreed step is lost, even if the drained disks vanish.
  void DrainHealthyWorkers() {
    const Step start_step(random_.DrawInteger<int64_t>(1, final_step_.value() / 2));
    const auto is_ready = [&] { return FindAgreedStep(cluster_) >= start_step; };
    if (!cluster_.RunUntil(is_ready, kProgressTimeout)) return;
    cluster_.RunFor(world_.DrawDuration(0s, 100ms));
    const MachineList victims = DrawVictims();
    const Step step = FindAgreedStep(cluster_);
    DrainWorkers(cluster_, victims, random_.DrawElement<Duration>({0s, 0s, 10ms, 300ms}));
    const MachineList others = cluster_.ListMachines(
        [&](const Machine& machine) { return std::ranges::count(victims, &machine) == 0; });
    // A worker that is still joining cannot be given a state.
    const bool is_handed_over = std::ranges::any_of(others, [&](const Machine* machine) {
      return cluster_.checker().GetLogEnd(*machine) >= step;
    });
    cluster_.RunFor(1s);
    CheckStepIsSaved(cluster_, step, is_handed_over ? others : cluster_.ListMachines());
    if (is_handed_over) WipeDisks(victims);
    cluster_.StartAllWorkers();
  }

  void DrainAmidFaults() {
    const MachineList victims = DrawVictims();
    const Time start_time = world_.queue.GetTime();
    for (Machine* victim : victims) cluster_.DrainWorker(*victim);
    cluster_.RunFor(world_.DrawDuration(0s, random_.DrawElement<Duration>({0s, 50ms, 500ms})));
    const Fault fault = random_.DrawElement(faults_);
    // A process that starts now has had no signal.
    if (fault != Fault::kRestart) InjectFault(fault, DrawVictims());
    RunUntilDrained(cluster_, victims, start_time);
    WipeDisks(victims);
  }

  void WipeDisks(const MachineList& machines) {
    if (random_.DrawBool(0.5)) return;
    for (Machine* machine : machines) cluster_.ReplaceDisk(*machine, {});
  }

  void SteerRun() {
    if (random_.DrawBool(0.2)) ForkRun();
    Machine& machine = *random_.DrawElement(cluster_.ListMachines());
    const Step log_end = cluster_.GetRun(machine.run_index).checker->GetLogEnd(machine);
    if (log_end > Step(0) && random_.DrawBool(0.3)) {
      cluster_.PinStep(machine, Step(random_.DrawInteger<int64_t>(1, log_end.value())));
    }
  }

  void ForkRun() {
    if (!CreateRandomFork(cluster_)) return;
    final_step_ = cluster_.oracle().GetFinalStep();
    for (Machine* machine : random_.DrawBool(0.5) ? cluster_.ListMachines() : DrawVictims()) {
      cluster_.AnnounceFork(*machine);
    }
  }

  // From no time to several timeouts, but not past the next two commits.
  void RunBriefly() {
    const Step step = std::min(cluster_.checker().GetCommitStep() + 2, final_step_);
    const Duration limit = random_.DrawElement<Duration>({0s, 5ms, 50ms, 500ms, 500ms, 2s, 8s});
    cluster_.RunUntil([&] { return IsCommitted(step); }, world_.DrawDuration(0s, limit));
  }

  // One machine, a stage, a site, a random subset or all.
  MachineList DrawVictims() {
    const Machine& pivot = *random_.DrawElement(cluster_.ListMachines());
    const int scope = random_.DrawInteger(0, 9);
    return cluster_.ListMachines([&](const Machine& machine) {
      return &machine == &pivot || (scope == 5 && machine.worker.stage == pivot.worker.stage) ||
             ((scope == 6 || scope == 7) && machine.worker.site == pivot.worker.site) ||
             (scope == 8 && random_.DrawBool(0.5)) || scope == 9;
    });
  }

  void InjectFault(Fault fault, const MachineList& victims) {
    const MachineList others = cluster_.ListMachines([&](const Machine& machine) {
      return std::count(victims.begin(), victims.end(), &machine) == 0;
    });
    if (fault == Fault::kPartition) cluster_.CutPaths(others, victims);
    if (fault == Fault::kPartition || fault == Fault::kOneWayPartition) {
      const bool cuts_outbound = fault == Fault::kPartition || random_.DrawBool(0.5);
      cluster_.CutPaths(cuts_outbound ? victims : others, cuts_outbound ? others : victims);
    } else if (fault == Fault::kStaleCodec) {
      cluster_.RecordFault("", "codec versions are stale or damaged");
      cluster_.network().SetFrameFilter(CreateStaleCodecFilter(random_, 0.5));
    } else if (fault == Fault::kDamagedState) {
      cluster_.RecordFault("", "states are damaged in transit");
      cluster_.network().SetFrameFilter(CreateDamagedStateFilter(random_, 0.3));
    } else {
      for (Machine* victim : victims) InjectMachineFault(fault, *victim);
    }
  }

  void InjectMachineFault(Fault fault, Machine& machine) {
    switch (fault) {
      case Fault::kKill:
        return cluster_.KillWorker(machine);
      case Fault::kPause:
        return cluster_.SetPaused(machine, true);
      case Fault::kPowerLoss:
        return cluster_.CutPower(machine);
      case Fault::kRestart:
        random_.DrawBool(0.5) ? cluster_.KillWorker(machine) : cluster_.CutPower(machine);
        return cluster_.StartWorker(machine);
      case Fault::kWipeDisk:
        return cluster_.ReplaceDisk(machine, {});
      case Fault::kStaleDisk:
        return cluster_.ReplaceDisk(machine, old_images_[machine.worker.name]);
      case Fault::kDamageFile:
        if (random_.DrawBool(0.5)) cluster_.KillWorker(machine);
        return cluster_.DamageFile(machine);
      case Fault::kDiskFault:
        return cluster_.SetDiskFault(machine, static_cast<DiskFault>(random_.DrawInteger(1, 4)));
      case Fault::kPartialPartition:
        return cluster_.CutPaths({&machine}, cluster_.ListMachines([&](const Machine& other) {
          return &other != &machine && random_.DrawBool(0.4);
        }));
      case Fault::kBlockInbound:
        return cluster_.BlockInbound(machine);
      case Fault::kResetSession:
        return cluster_.ResetSession(machine);
      case Fault::kClockJump:
        return cluster_.JumpClock(machine, random_.DrawElement<Duration>({1s, 20s, 86'400s}));
      case Fault::kSpeedChange:
        machine.worker.speed = random_.DrawElement<double>({0.1, 0.3, 1});
        return world_.Trace(machine.worker.name, "FAULT speed {}", machine.worker.speed);
      case Fault::kJoin:
        if (cluster_.ListMachines().size() < kMaxMachineCount) AddReplica(machine.worker.stage);
        return;
      case Fault::kReplace:
        AddReplica(machine.worker.stage);
        [[fallthrough]];
      case Fault::kLeave:
        if (cluster_.ListMachines().size() > 1)
          cluster_.RetireMachine(machine, random_.DrawBool(0.5));
        return;
      case Fault::kPollStatus:
        if (machine.process) machine.process->DeliverInput([](Node& node) { node.GetStatus(); });
        return;
      case Fault::kPartition:
      case Fault::kOneWayPartition:
      case Fault::kStaleCodec:
      case Fault::kDamagedState:
        FARPIPE_CHECK(false);
    }
  }

  // The names sort before and after the original ones, so a joiner may become a leader.
  void AddReplica(int stage) {
    cluster_.StartWorker(cluster_.AddMachine(
        {.name = fmt::format("{}{}.{}", random_.DrawBool(0.5) ? 'n' : 't', stage, joiner_count_++),
         .stage = stage,
         .site = random_.DrawElement(world_.scenario.config.cluster.workers).site}));
  }

  // Whether the workers without a home stage have the memory for all stages that are nobody's.
  bool CanHostEveryStage(const MachineList& machines) const {
    std::set<int> home_stages;
    int further_count = 0;
    for (const Machine* machine : machines) {
      if (machine->worker.stage != kNoHomeStage) {
        home_stages.insert(machine->worker.stage);
      } else {
        further_count += world_.scenario.GetMaxStageCount(machine->worker.name);
      }
    }
    return std::ssize(home_stages) + further_count >= cluster_.oracle().definition->GetStageCount();
  }

  bool RequiresProgress(const MachineList& machines) const {
    return CanHostEveryStage(machines) && std::ranges::any_of(machines, [](const Machine* machine) {
             return machine->disk_fault == DiskFault::kNone;
           });
  }

  // Each component that can host every stage and has one healthy disk must commit a step that no
  // worker has committed.
  void RequireOwedProgress() {
    const Step step = cluster_.checker().GetCommitStep() + 1;
    const int newest_index = cluster_.GetRunCount() - 1;
    for (const MachineList& component : cluster_.ListComponents()) {
      if (!RequiresProgress(component)) continue;
      if (FindNewestRun(component) < newest_index) {
        RequireProgressOfEarlierRun(component);
        continue;
      }
      const auto has_advanced = [&] {
        return IsCommitted(final_step_) ||
               (IsCommitted(step) &&
                std::any_of(component.begin(), component.end(), [&](Machine* member) {
                  return cluster_.checker().GetLogEnd(*member) >= step;
                }));
      };
      if (cluster_.RunUntilStalled(has_advanced, kProgressTimeout, component)) continue;
      throw Violation("{} can reach a replica of every stage, but step {} is not committed there",
                      component.front()->worker.name, step);
    }
  }

  static int FindNewestRun(const MachineList& machines) {
    return (*std::ranges::max_element(machines, {}, &Machine::run_index))->run_index;
  }

  // Workers that have not heard of a fork continue its parent.
  void RequireProgressOfEarlierRun(const MachineList& component) {
    const int run_index = FindNewestRun(component);
    const SimulatedRun& run = cluster_.GetRun(run_index);
    const Step step = run.checker->GetCommitStep() + 1;
    const auto has_advanced = [&] {
      return FindNewestRun(component) > run_index ||
             run.checker->GetCommitStep() == run.oracle->GetFinalStep() ||
             std::ranges::any_of(component, [&](const Machine* member) {
               return run.checker->GetLogEnd(*member) >= step;
             });
    };
    if (cluster_.RunUntilStalled(has_advanced, kProgressTimeout, component)) return;
    throw Violation("{} can reach a replica of every stage, but step {} of run {} is not committed",
                    component.front()->worker.name, step, run_index);
  }

  void RepairFaults(double probability) {
    if (random_.DrawBool(probability)) cluster_.HealNetwork();
    if (random_.DrawBool(probability)) cluster_.network().SetFrameFilter(nullptr);
    for (Machine* machine : cluster_.ListMachines()) {
      if (random_.DrawBool(probability)) cluster_.SetDiskFault(*machine, DiskFault::kNone);
      if (random_.DrawBool(probability)) cluster_.SetPaused(*machine, false);
      if (random_.DrawBool(probability)) cluster_.StartWorker(*machine);
    }
  }

  void RepairEverything() {
    RepairFaults(1);
    for (int stage = 0; stage < cluster_.oracle().definition->GetStageCount(); ++stage) {
      const auto is_replica = [&](const Machine& machine) { return machine.worker.stage == stage; };
      if (!CanHostEveryStage(cluster_.ListMachines()) &&
          cluster_.ListMachines(is_replica).empty()) {
        AddReplica(stage);
      }
    }
    // The faults may have destroyed every record of the newest fork. Its user then repeats it.
    while (FindNewestRun(cluster_.ListMachines()) < cluster_.GetRunCount() - 1) {
      cluster_.AnnounceFork(*random_.DrawElement(cluster_.ListMachines()));
      cluster_.RunFor(100ms);
    }
  }

  // A worker that misses the end of the run keeps waiting for the others. So all must exit only if
  // they have had time to find each other.
  void FinishRun() {
    const Time repair_time = world_.queue.GetTime();
    while (!IsCommitted(final_step_)) {
      const Step step = cluster_.checker().GetCommitStep() + 1;
      const auto has_advanced = [&] { return IsCommitted(step); };
      if (cluster_.RunUntilStalled(has_advanced, kProgressTimeout, cluster_.ListMachines()))
        continue;
      throw Violation("every fault is repaired, but step {} is not committed", step);
    }
    const auto is_running = [](const Machine& machine) { return !machine.outcome; };
    const auto have_exited = [&] { return cluster_.ListMachines(is_running).empty(); };
    const bool is_settled = world_.queue.GetTime() > repair_time + kSettlingTime;
    if (cluster_.RunUntil(have_exited, is_settled ? kProgressTimeout : 2s) || !is_settled) return;
    throw Violation("{} has not exited after the final commit",
                    cluster_.ListMachines(is_running).front()->worker.name);
  }

  Cluster& cluster_;
  World& world_ = cluster_.world();
  SeededRandom& random_ = world_.random;
  const bool has_forks_;
  const bool has_drains_;
  Step final_step_ = cluster_.oracle().GetFinalStep();
  std::vector<Fault> faults_;
  std::map<WorkerName, FakeFileSystem::Image> old_images_;
  int joiner_count_ = 0;
};

}  // namespace

bool CreateRandomFork(Cluster& cluster) {
  SeededRandom& random = cluster.world().random;
  const int run_count = cluster.GetRunCount();
  const int run_index = random.DrawBool(0.7) ? run_count - 1 : random.DrawInteger(0, run_count - 1);
  int64_t step = cluster.GetRun(run_index).checker->GetCommitStep().value();
  if (step == 0 || run_count > kMaxForkCount) return false;
  if (random.DrawBool(0.4)) step = random.DrawInteger<int64_t>(1, step);
  const int microbatch_count = cluster.oracle().definition->training.microbatches;
  std::vector<std::string> overrides = {
      fmt::format("training.steps={}", step + random.DrawInteger(2, 8)),
      // Two forks with one definition would be one run.
      fmt::format("optimizer.learning_rate={}", 0.001 * run_count),
      random.DrawElement<std::string>(
          {fmt::format("training.microbatches={}", random.DrawInteger(1, microbatch_count + 1)),
           fmt::format("training.update_delay={}", random.DrawInteger(0, 1)),
           fmt::format("training.validate_every={}", random.DrawInteger(0, 2)),
           "optimizer.name=adamw"})};
  if (cluster.GetRun(0).oracle->definition->HasPartialDelay() &&
      overrides.back().starts_with("training.update_delay")) {
    const int count = overrides.back().ends_with('1') ? 0 : random.DrawInteger(0, microbatch_count);
    overrides.push_back(fmt::format("training.delayed_microbatches={}", count));
  }
  cluster.CreateFork(run_index, Step(step), overrides);
  return true;
}

void RunFaultCampaign(Cluster& cluster) { FaultCampaign(cluster, false).Run(); }

void RunDrainCampaign(Cluster& cluster) { FaultCampaign(cluster, false, true).Run(); }

void RunForkCampaign(Cluster& cluster) { FaultCampaign(cluster, true).Run(); }

}  // namespace farpipe::simulation
