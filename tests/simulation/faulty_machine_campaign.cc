#include "simulation/faulty_machine_campaign.h"

#include "simulation/machine_defects.h"

namespace farpipe::simulation {
namespace {

MachineDefect DrawDefect(World& world) {
  const bool affects_division =
      world.scenario.thresholds.always_divides_updates && world.random.DrawBool(0.7);
  return static_cast<MachineDefect>(
      affects_division ? world.random.DrawInteger(static_cast<int>(MachineDefect::kDirection),
                                                  static_cast<int>(MachineDefect::kApplication))
                       : world.random.DrawInteger(0, static_cast<int>(MachineDefect::kRecord)));
}

// A stage's only machine is not audited, so every stage keeps a running healthy replica.
class FaultyMachineCampaign {
 public:
  FaultyMachineCampaign(Cluster& cluster, bool has_reboots)
      : cluster_(cluster), has_reboots_(has_reboots) {}

  void RunToEnd() {
    world_.Trace("", "machine defect {}", static_cast<int>(defect_));
    for (Machine* worker : ListFaulty()) InjectDefect(*worker);
    for (Machine* machine : healthy_) {
      if (has_reboots_) machine->physical_machine = machine->worker.name;
      cluster_.StartWorker(*machine);
    }
    WaitForCommit();
    while (checker_.GetCommitStep() < cluster_.oracle().GetFinalStep()) {
      for (Machine* worker : ListFaulty()) cluster_.StartWorker(*worker);
      if (world_.random.DrawBool(0.6)) {
        const Step step = checker_.GetCommitStep();
        cluster_.RunUntil(
            [&] { return checker_.GetCommitStep() > step; },
            world_.DrawDuration(0s, world_.random.DrawElement<Duration>({300ms, 3s})));
        InjectFault();
      }
      WaitForCommit();
    }
    checker_.FinishAudit();
  }

 private:
  MachineList ListFaulty() {
    return cluster_.ListMachines(
        [&](const Machine& machine) { return world_.scenario.IsFaulty(machine.worker.name); });
  }

  void InjectDefect(Machine& worker) const {
    worker.physical_machine = boot_id_;
    InjectMachineDefect(worker, defect_);
  }

  void InjectFault() {
    // A worker's death can discard its results before any audit does.
    checker_.ExcuseUncommittedResults();
    MachineList workers = ListFaulty();
    if (world_.random.DrawBool(0.5)) workers = {world_.random.DrawElement(workers)};
    for (Machine* worker : workers) {
      cluster_.KillWorker(*worker);
      const int kind = world_.random.DrawInteger(0, 3);
      if (kind == 0) cluster_.ReplaceDisk(*worker, {});
      if (kind == 1) RenameWorker(*worker);
    }
    if (has_reboots_ && workers.size() == ListFaulty().size()) return RebootMachine();
    if (world_.random.DrawBool(0.3)) return;
    for (Machine* worker : ListFaulty()) cluster_.StartWorker(*worker);
  }

  // The workers return one after another.
  void RebootMachine() {
    boot_id_ = fmt::format("faulty-boot{}", ++reboot_count_);
    for (Machine* worker : ListFaulty()) {
      worker->physical_machine = boot_id_;
      cluster_.RunFor(world_.DrawDuration(0s, world_.random.DrawElement<Duration>({100ms, 3s})));
      cluster_.StartWorker(*worker);
    }
  }

  void RenameWorker(Machine& worker) {
    cluster_.RetireMachine(worker, true);
    WorkerConfig config = worker.worker;
    config.name = fmt::format("{}-renamed{}", world_.scenario.faulty_worker, ++rename_count_);
    InjectDefect(cluster_.AddMachine(std::move(config)));
  }

  // The first commit must be in every healthy log, which shows that those workers have met.
  void WaitForCommit() {
    const Step step = std::min(checker_.GetCommitStep() + 1, cluster_.oracle().GetFinalStep());
    const auto has_commit = [&](Machine* machine) {
      if (machine->outcome && machine->outcome->kind == NodeOutcome::Kind::kFailed) {
        throw Violation("{} failed: {}", machine->worker.name, machine->outcome->message);
      }
      return checker_.GetLogEnd(*machine) >= Step(1) && checker_.GetCommitStep() >= step;
    };
    cluster_.RunUntil(
        [&] { return std::ranges::count_if(healthy_, has_commit) == std::ssize(healthy_); }, 600s);
    cluster_.RunUntilCommit(step, 0s);
  }

  Cluster& cluster_;
  const bool has_reboots_;
  World& world_ = cluster_.world();
  SafetyChecker& checker_ = cluster_.checker();
  const MachineDefect defect_ = DrawDefect(world_);
  const MachineList healthy_ = cluster_.ListMachines(
      [this](const Machine& machine) { return !world_.scenario.IsFaulty(machine.worker.name); });
  int rename_count_ = 0;
  int reboot_count_ = 0;
  std::string boot_id_ = "faulty";
};

}  // namespace

void AddFaultyMachine(Scenario& scenario, SeededRandom& random) {
  std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  // The first name sorts before the others, so those workers may lead their stages.
  scenario.faulty_worker = random.DrawBool(0.5) ? "faulty" : "wrong";
  scenario.config.runtime.audit_every = 1;
  WorkerConfig faulty{scenario.faulty_worker, random.DrawElement(workers).stage,
                      random.DrawElement(workers).site, random.DrawElement<double>({1, 20})};
  const int worker_count = random.DrawInteger(1, 3);
  for (int index = 0; index < worker_count; ++index) {
    const auto is_healthy_replica = [&](const WorkerConfig& worker) {
      return worker.stage == faulty.stage && !scenario.IsFaulty(worker.name);
    };
    if (std::ranges::count_if(workers, is_healthy_replica) < 2) {
      workers.push_back(
          {fmt::format("s{}b", faulty.stage), faulty.stage, random.DrawElement(workers).site});
    }
    workers.push_back(faulty);
    faulty.name = fmt::format("{}-{}", scenario.faulty_worker, index + 1);
    if (random.DrawBool(0.5)) faulty.stage = random.DrawElement(workers).stage;
  }
}

void RunFaultyMachineCampaign(Cluster& cluster, bool has_reboots) {
  FaultyMachineCampaign(cluster, has_reboots).RunToEnd();
}

}  // namespace farpipe::simulation
