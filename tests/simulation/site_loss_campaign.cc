#include "simulation/site_loss_campaign.h"

#include <fmt/format.h>

#include <numeric>

#include "simulation/random_scenario.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

// Far above any step of a random scenario, and above the longest wait for a takeover.
constexpr Duration kProgressTimeout = 300s;
// The hosts of a stage have changed this many steps after its own replicas have caught up.
constexpr int kMaxReturnSteps = 10;

enum class Fault : uint8_t {
  kLoseSite,
  kLoseStage,
  kPartition,
  kOutage,
  kReplaceMachines,
  kDisturbMachine,
};

class SiteLossCampaign {
 public:
  explicit SiteLossCampaign(Cluster& cluster) : cluster_(cluster) {}

  void Run() {
    cluster_.StartAllWorkers();
    RequireCommit(cluster_.ListMachines());
    for (int round = random_.DrawInteger(1, 4); round > 0 && !IsFinished(); --round) {
      RunSteps(random_.DrawInteger(0, 4));
      for (int count = random_.DrawElement<int>({1, 1, 2}); count > 0; --count) {
        cluster_.RunFor(world_.DrawDuration(0s, random_.DrawElement<Duration>({5ms, 300ms, 2s})));
        InjectFault(static_cast<Fault>(random_.DrawInteger(0, 5)));
      }
      if (!world_.scenario.faulty_worker.empty()) IsolateFaultyMachine();
      if (random_.DrawBool(0.8)) RequireOwedProgress();
      RunSteps(random_.DrawInteger(0, 2));
      if (random_.DrawBool(0.7)) RepairFaults();
    }
    if (!IsFinished() && (!CanContinue(ListRunningMachines()) || random_.DrawBool(0.6))) {
      RepairFaults();
      RequireReturnedStages();
    }
    FinishRun();
    cluster_.checker().FinishAudit();
  }

 private:
  Step GetCommitStep() { return cluster_.checker().GetCommitStep(); }
  bool IsFinished() { return GetCommitStep() == cluster_.oracle().GetFinalStep(); }
  MachineList ListRunningMachines() {
    return cluster_.ListMachines([](const Machine& machine) { return !!machine.process; });
  }

  void RunSteps(int step_count) {
    const Step step = GetCommitStep() + step_count;
    cluster_.RunUntil([&] { return GetCommitStep() >= step || IsFinished(); }, 5s * step_count);
  }

  MachineList DrawSite() {
    const std::string site = random_.DrawElement(cluster_.ListMachines())->worker.site;
    return cluster_.ListMachines([&](const Machine& other) { return other.worker.site == site; });
  }

  void StopMachines(const MachineList& machines) {
    const bool has_power = random_.DrawBool(0.5);
    const Duration gap = random_.DrawElement<Duration>({0s, 0s, 200ms});
    for (Machine* machine : machines) {
      has_power ? cluster_.KillWorker(*machine) : cluster_.CutPower(*machine);
      cluster_.RunFor(world_.DrawDuration(0s, gap));
    }
  }

  void IsolateMachines(const MachineList& machines) {
    const MachineList others = cluster_.ListMachines(
        [&](const Machine& machine) { return std::ranges::count(machines, &machine) == 0; });
    cluster_.CutPaths(machines, others);
    cluster_.CutPaths(others, machines);
  }

  void ReplaceMachine(Machine& machine) {
    WorkerConfig worker = machine.worker;
    worker.name = fmt::format("{}{}.{}", random_.DrawBool(0.5) ? 'n' : 't', worker.stage,
                              replacement_count_++);
    cluster_.RetireMachine(machine, random_.DrawBool(0.5));
    cluster_.StartWorker(cluster_.AddMachine(worker));
  }

  void InjectFault(Fault fault) {
    RecordWitnesses();
    Machine& pivot = *random_.DrawElement(cluster_.ListMachines());
    switch (fault) {
      case Fault::kLoseSite:
        return StopMachines(DrawSite());
      case Fault::kLoseStage:
        return StopMachines(cluster_.ListMachines(
            [&](const Machine& machine) { return machine.worker.stage == pivot.worker.stage; }));
      case Fault::kPartition:
        return IsolateMachines(random_.DrawBool(0.7) ? DrawSite()
                                                     : cluster_.ListMachines([&](const Machine&) {
                                                         return random_.DrawBool(0.5);
                                                       }));
      case Fault::kOutage:
        IsolateMachines(DrawSite());
        cluster_.RunFor(world_.DrawDuration(0s, 5s));
        return cluster_.HealNetwork();
      case Fault::kReplaceMachines:
        for (Machine* machine : DrawSite()) {
          if (IsFinished()) break;
          ReplaceMachine(*machine);
          RunSteps(random_.DrawInteger(0, 1));
        }
        return;
      case Fault::kDisturbMachine:
        if (random_.DrawBool(0.5)) return cluster_.SetPaused(pivot, true);
        return cluster_.SetDiskFault(pivot, static_cast<DiskFault>(random_.DrawInteger(1, 4)));
    }
  }

  // A machine is cut off, alone or with one other, and then computes wrongly. SafetyChecker fails
  // if it commits that. A group that has every stage already is not audited, takeover or not.
  void IsolateFaultyMachine() {
    Machine& faulty = cluster_.GetMachine(world_.scenario.faulty_worker);
    Machine* partner =
        random_.DrawBool(0.5) ? random_.DrawElement(cluster_.ListMachines()) : &faulty;
    const MachineList group = cluster_.ListMachines(
        [&](const Machine& machine) { return &machine == &faulty || &machine == partner; });
    std::set<Stage> stages;
    bool is_half = false;
    for (const Machine* machine : group) {
      if (!machine->process) return;
      const Node& node = machine->process->GetNode();
      stages.insert(node.GetHostedStages().begin(), node.GetHostedStages().end());
      const RunStatus status = machine->process->GetNode().GetStatus(/*polls_leaders=*/false);
      if (status.conditions.size() < 2 * group.size()) return;
      if (status.conditions.size() == 2 * group.size()) is_half = true;
    }
    if (faulty.is_retired || IsFinished() ||
        std::ssize(stages) == cluster_.oracle().definition->GetStageCount()) {
      return;
    }
    IsolateMachines(group);
    cluster_.RunFor(2 * world_.GetPeerTimeout());
    faulty.rounding_mode = FE_TOWARDZERO;
    world_.Trace(faulty.worker.name, "FAULT wrong rounding");
    cluster_.RunUntil([&] { return IsFinished(); }, 20s);
    if (is_half) cluster_.checker().ExcuseDiscardedStates(partner->worker.name);
    for (Machine* machine : group) ReplaceMachine(*machine);
  }

  // Each machine that is down returns with its disk, with an empty one, or under a new name.
  void RepairFaults() {
    cluster_.HealNetwork();
    const int kind = random_.DrawInteger(0, 3);
    const Duration gap = random_.DrawElement<Duration>({0s, 0s, 1s});
    for (Machine* machine : cluster_.ListMachines()) {
      cluster_.SetDiskFault(*machine, DiskFault::kNone);
      cluster_.SetPaused(*machine, false);
      if (machine->process || IsFinished()) continue;
      if (kind == 0) cluster_.ReplaceDisk(*machine, {});
      kind == 1 ? ReplaceMachine(*machine) : cluster_.StartWorker(*machine);
      cluster_.RunFor(world_.DrawDuration(0s, gap));
    }
  }

  // Whether each stage from `stage` on can get two of `machines`, which have room for `free_counts`
  // further stages.
  bool CanAuditStages(const MachineList& machines, const std::vector<int>& free_counts,
                      int stage = 0) {
    if (stage == cluster_.oracle().definition->GetStageCount()) return true;
    const auto take_slot = [&](size_t index, std::vector<int>& counts) {
      return machines[index]->worker.stage == stage ||
             ((stage > 0 || machines[index]->has_data) && --counts[index] >= 0);
    };
    for (size_t first = 0; first < machines.size(); ++first) {
      for (size_t second = 0; second < first; ++second) {
        std::vector<int> counts = free_counts;
        if (take_slot(first, counts) && take_slot(second, counts) &&
            CanAuditStages(machines, counts, stage + 1)) {
          return true;
        }
      }
    }
    return false;
  }

  // A process is a witness once it has reached a worker of every stage.
  void RecordWitnesses() {
    for (const Machine* machine : ListRunningMachines()) {
      const RunStatus status = machine->process->GetNode().GetStatus(/*polls_leaders=*/false);
      std::set<Stage> stages;
      for (const WorkerStatus& worker : status.workers) {
        if (worker.state != "unreachable")
          stages.insert(worker.hosted_stages.begin(), worker.hosted_stages.end());
      }
      if (std::ssize(stages) == cluster_.oracle().definition->GetStageCount()) {
        witnesses_[machine] = machine->process;
      }
    }
  }

  bool HasWitness(const MachineList& machines) const {
    return std::ranges::any_of(machines, [&](const Machine* machine) {
      const auto witness = witnesses_.find(machine);
      return witness != witnesses_.end() && !witness->second.expired();
    });
  }

  // A group that knows of no commit does not start a run that lacks a stage. At most half of the
  // machines take a stage over only if they can audit every stage. Less than half also need a
  // witness, or they may have missed the end of the run.
  bool CanContinue(const MachineList& machines) {
    std::set<int> home_stages;
    std::vector<int> free_counts;
    bool can_host_first_stage = false;
    bool has_working_disk = false;
    bool has_log = false;
    for (const Machine* machine : machines) {
      const int count = world_.scenario.GetMaxStageCount(machine->worker.name) - 1;
      home_stages.insert(machine->worker.stage);
      free_counts.push_back(count);
      can_host_first_stage |= machine->worker.stage == 0 || (machine->has_data && count > 0);
      has_working_disk |= machine->disk_fault == DiskFault::kNone;
      has_log |= machine->process->GetNode().GetCommittedStep() > Step(0);
    }
    const int missing_count =
        cluster_.oracle().definition->GetStageCount() - static_cast<int>(home_stages.size());
    if (missing_count == 0 || !has_working_disk) return has_working_disk;
    const size_t known_count = cluster_.ListMachines().size() + replacement_count_;
    if (!has_log || (2 * machines.size() < known_count && !HasWitness(machines))) return false;
    if (2 * machines.size() <= known_count) return CanAuditStages(machines, free_counts);
    return can_host_first_stage &&
           std::reduce(free_counts.begin(), free_counts.end()) >= missing_count;
  }

  void RequireCommit(const MachineList& machines) {
    const Step step = GetCommitStep() + 1;
    const auto has_advanced = [&] {
      return IsFinished() || std::ranges::any_of(machines, [&](const Machine* machine) {
               return cluster_.checker().GetLogEnd(*machine) >= step;
             });
    };
    if (cluster_.RunUntilStalled(has_advanced, kProgressTimeout, machines)) return;
    throw Violation("the workers that {} reaches can host every stage, but do not commit step {}",
                    machines.front()->worker.name, step);
  }

  void RequireOwedProgress() {
    for (const MachineList& component : cluster_.ListComponents()) {
      if (!IsFinished() && CanContinue(component)) RequireCommit(component);
    }
  }

  // Returns a worker that hosts a stage in a site without a worker of that stage, or null.
  const Machine* FindRemoteGuest() {
    std::set<std::pair<std::string, int>> site_stages;
    for (const Machine* machine : cluster_.ListMachines()) {
      site_stages.emplace(machine->worker.site, machine->worker.stage);
    }
    for (const Machine* machine : ListRunningMachines()) {
      for (const Stage stage : machine->process->GetNode().GetHostedStages()) {
        if (!site_stages.contains({machine->worker.site, stage.value()})) return machine;
      }
    }
    return nullptr;
  }

  // Workers that were replaced leave their site incomplete, so its stages may keep their guests.
  void RequireReturnedStages() {
    const Time settled_time = world_.queue.GetTime() + kSettlingTime;
    int step_count = 0;
    while (!IsFinished() && replacement_count_ == 0 && FindRemoteGuest() != nullptr) {
      const Step step = GetCommitStep();
      RequireCommit(cluster_.ListMachines());
      if (world_.queue.GetTime() > settled_time)
        step_count += static_cast<int>(GetCommitStep() - step);
      if (step_count <= 2 * kMaxReturnSteps || IsFinished() || FindRemoteGuest() == nullptr)
        continue;
      throw Violation("{} has not given back a stage {} steps after its site returned",
                      FindRemoteGuest()->worker.name, step_count);
    }
  }

  void FinishRun() {
    cluster_.HealNetwork();
    for (Machine* machine : cluster_.ListMachines()) {
      cluster_.SetDiskFault(*machine, DiskFault::kNone);
      cluster_.SetPaused(*machine, false);
    }
    while (!IsFinished()) {
      // A machine knows only the addresses of those that existed when it started.
      if (std::ranges::none_of(cluster_.ListComponents(),
                               std::bind_front(&SiteLossCampaign::CanContinue, this))) {
        RepairFaults();
      }
      RequireCommit(ListRunningMachines());
    }
    cluster_.RunFor(2s);
  }

  Cluster& cluster_;
  World& world_ = cluster_.world();
  SeededRandom& random_ = world_.random;
  int replacement_count_ = 0;
  std::map<const Machine*, std::weak_ptr<Process>> witnesses_;
};

}  // namespace

void RunSiteLossCampaign(Cluster& cluster) { SiteLossCampaign(cluster).Run(); }

RunInputs DrawSiteLossRun(SeededRandom& random, std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(),
                   {fmt::format("training.seed={}", random.DrawInteger(1, 1'000'000)),
                    fmt::format("training.steps={}", random.DrawInteger(20, 45)),
                    fmt::format("training.microbatches={}", random.DrawInteger(1, 6)),
                    fmt::format("training.update_delay={}", random.DrawInteger(0, 1)),
                    fmt::format("training.validate_every={}", random.DrawElement<int>({0, 4})),
                    fmt::format("training.validation_microbatches={}", random.DrawInteger(0, 2))});
  const std::string quantizer = random.DrawElement(ListMinimalQuantizers());
  return CreateMinimalRun(random.DrawInteger(2, 5), quantizer, overrides);
}

Scenario DrawSiteLossScenario(const RunDefinition& definition, SeededRandom& random) {
  Scenario scenario = DrawScenario(definition, random);
  const int stage_count = scenario.config.definition.GetStageCount();
  const int site_count = random.DrawInteger(2, std::clamp(stage_count, 2, 4));
  const auto get_site = [](int index) { return fmt::format("site{}", index); };
  ClusterConfig& cluster = scenario.config.cluster;
  const auto spread_probability = random.DrawElement<double>({0, 0, 0.2});
  const auto limit_probability = random.DrawElement<double>({0, 0.5, 1});
  for (WorkerConfig& worker : cluster.workers) {
    worker.site =
        get_site(random.DrawBool(spread_probability) ? random.DrawInteger(0, site_count - 1)
                                                     : worker.stage * site_count / stage_count);
    if (random.DrawBool(limit_probability)) {
      scenario.max_stage_counts[worker.name] = random.DrawElement<int>({1, 2, 2, 3});
    }
  }
  cluster.links.clear();
  for (int first = 0; first < site_count; ++first) {
    for (int second = first + 1; second < site_count; ++second) {
      cluster.links.push_back({{get_site(first), get_site(second)},
                               random.DrawElement<double>({0.3, 10, 200, 200}),
                               random.DrawElement<double>({2, 40, 90})});
    }
  }
  scenario.hides_link_rates = random.DrawBool(0.2);
  RuntimeSettings& runtime = scenario.config.runtime;
  runtime.rebalance_delay_ms = random.DrawElement<int>({100, 1000, 60'000});
  runtime.commit_every = random.DrawElement<int>({0, 0, 2, 5});
  runtime.snapshot_every = random.DrawElement<int>({4, 10, 100});
  if (random.DrawBool(0.3)) {
    scenario.faulty_worker = random.DrawElement(cluster.workers).name;
    runtime.audit_every = 1;
  }
  return scenario;
}

}  // namespace farpipe::simulation
