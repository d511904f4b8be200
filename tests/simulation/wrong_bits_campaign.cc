#include "simulation/wrong_bits_campaign.h"

namespace farpipe::simulation {
namespace {

// The worker computes with this definition under the run's ID, which needs no hook in the product.
// A state embeds the text of its definition, so the text must keep its length.
std::shared_ptr<const RunDefinition> DrawWrongDefinition(RunDefinition definition, World& world) {
  switch (world.random.DrawInteger(0, 2)) {
    case 0:
      world.Trace("", "wrong gradients");
      --definition.optimizer.gradient_bits;
      break;
    case 1:
      world.Trace("", "wrong updates");
      definition.optimizer.learning_rate = 0.03;
      break;
    default:
      world.Trace("", "wrong initial state, messages and gradients");
      definition.training.seed ^= 1;
  }
  return std::make_shared<const RunDefinition>(std::move(definition));
}

// A stage's only known replica is trusted, so no fault leaves the faulty worker alone in its stage.
class WrongBitsCampaign {
 public:
  explicit WrongBitsCampaign(Cluster& cluster) : cluster_(cluster) {}

  void Run() {
    faulty_.definition = DrawWrongDefinition(*faulty_.definition, world_);
    StartHealthyWorkers();
    const double fault_probability = world_.random.DrawElement<double>({0, 0.3, 1});
    while (checker_.GetCommitStep() < cluster_.oracle().GetFinalStep()) {
      const Step step = checker_.GetCommitStep() + 1;
      if (!checker_.GetEventCounts().contains(EventKind::kExclude) || world_.random.DrawBool(0.5)) {
        cluster_.StartWorker(faulty_);
      }
      if (world_.random.DrawBool(fault_probability)) InjectFault(step);
      WaitForCommit(step);
    }
    checker_.FinishAudit();
  }

 private:
  MachineList ListHealthy() {
    return cluster_.ListMachines([&](const Machine& machine) { return &machine != &faulty_; });
  }

  MachineList ListHealthyReplicas() {
    return cluster_.ListMachines([&](const Machine& machine) {
      return &machine != &faulty_ && machine.worker.stage == faulty_.worker.stage;
    });
  }

  // Returns once they have all met, which a further commit in every log shows.
  void StartHealthyWorkers() {
    const Step step = std::min(checker_.GetCommitStep() + 1, cluster_.oracle().GetFinalStep());
    const MachineList healthy = ListHealthy();
    for (Machine* machine : healthy) cluster_.StartWorker(*machine);
    const auto has_commit = [&](Machine* machine) { return checker_.GetLogEnd(*machine) >= step; };
    cluster_.RunUntil([&] { return std::all_of(healthy.begin(), healthy.end(), has_commit); },
                      kTimeout);
    cluster_.RunUntilCommit(step, 0s);
  }

  bool HasWrongState(const Machine& machine) const {
    const StateInfo* info = machine.process ? machine.process->FindHomeStateInfo() : nullptr;
    return info != nullptr && info->step > Step(0) &&
           info->digest !=
               cluster_.oracle().GetCommit(info->step).state_digests.at(info->stage.value());
  }

  // A fault strikes when wrong bits have just entered some state, or else a few steps after `step`.
  void InjectFault(Step step) {
    const Machine& observer =
        world_.random.DrawBool(0.3) ? faulty_ : *world_.random.DrawElement(ListHealthyReplicas());
    const Step last_step = std::min(step + 2, cluster_.oracle().GetFinalStep());
    cluster_.RunUntil(
        [&] { return HasWrongState(observer) || checker_.GetCommitStep() >= last_step; }, 10s);
    cluster_.RunFor(
        world_.DrawDuration(0s, world_.random.DrawElement<Duration>({0s, 0s, 20ms, 200ms})));
    if (HasRunFailed() || checker_.GetCommitStep() == cluster_.oracle().GetFinalStep()) return;
    const int kind = world_.random.DrawInteger(0, 3);
    if (kind == 0) return RestartHealthyWorker();
    cluster_.KillWorker(faulty_);
    if (kind == 1) return;
    for (Machine* machine : kind == 2 ? ListHealthyReplicas() : ListHealthy()) {
      world_.random.DrawBool(0.5) ? cluster_.KillWorker(*machine) : cluster_.CutPower(*machine);
    }
    StartHealthyWorkers();
  }

  void RestartHealthyWorker() {
    Machine& victim = *world_.random.DrawElement(ListHealthy());
    if (victim.worker.stage == faulty_.worker.stage) cluster_.KillWorker(faulty_);
    cluster_.KillWorker(victim);
    victim.worker.stage == faulty_.worker.stage ? StartHealthyWorkers()
                                                : cluster_.StartWorker(victim);
  }

  bool HasRunFailed() {
    const MachineList healthy = ListHealthy();
    return std::any_of(healthy.begin(), healthy.end(), [](const Machine* machine) {
      return machine->outcome && machine->outcome->kind == NodeOutcome::Kind::kFailed;
    });
  }

  // Without a majority the run stops. It must then resume once the faulty machine is removed.
  void WaitForCommit(Step step) {
    cluster_.RunUntil([&] { return checker_.GetCommitStep() >= step || HasRunFailed(); }, kTimeout);
    if (!HasRunFailed()) return cluster_.RunUntilCommit(step, 0s);
    if (ListHealthyReplicas().size() > 1 || faulty_.is_retired) {
      throw Violation("the run stopped for a disagreement at step {}, although a majority exists",
                      step);
    }
    cluster_.RunFor(kSettlingTime);
    cluster_.RetireMachine(faulty_, true);
    for (Machine* machine : ListHealthy()) cluster_.KillWorker(*machine);
    StartHealthyWorkers();
  }

  static constexpr Duration kTimeout = 600s;

  Cluster& cluster_;
  World& world_ = cluster_.world();
  SafetyChecker& checker_ = cluster_.checker();
  Machine& faulty_ = cluster_.GetMachine(world_.scenario.faulty_worker);
};

}  // namespace

void AddFaultyWorker(Scenario& scenario, SeededRandom& random) {
  std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  const int stage = random.DrawElement(workers).stage;
  const auto is_replica = [&](const WorkerConfig& worker) { return worker.stage == stage; };
  if (std::count_if(workers.begin(), workers.end(), is_replica) < 2 && random.DrawBool(0.6)) {
    workers.push_back({fmt::format("s{}b", stage), stage, random.DrawElement(workers).site});
  }
  // The first name sorts before the others, so that worker may lead its stage.
  scenario.faulty_worker = random.DrawBool(0.5) ? "faulty" : "wrong";
  // A fast one has its sum ready before any audit has run.
  workers.push_back({scenario.faulty_worker, stage, random.DrawElement(workers).site,
                     random.DrawElement<double>({1, 20})});
  scenario.config.runtime.audit_every = 1;
}

void RunWrongBitsCampaign(Cluster& cluster) { WrongBitsCampaign(cluster).Run(); }

}  // namespace farpipe::simulation
