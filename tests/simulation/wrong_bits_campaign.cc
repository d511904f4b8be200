#include "simulation/wrong_bits_campaign.h"

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/dispute_record.h"
#include "simulation/fault_campaign.h"
#include "simulation/sum_defects.h"

namespace farpipe::simulation {
namespace {

enum class Defect : uint8_t { kGradients, kUpdates, kEverything, kRounding, kSums };

// The worker computes with this definition under the run's ID, which needs no hook in the product.
// A state embeds the text of its definition, so the text must keep its length.
std::shared_ptr<const RunDefinition> CreateWrongDefinition(RunDefinition definition,
                                                           Defect defect) {
  if (defect == Defect::kGradients) --definition.optimizer.gradient_bits;
  if (defect == Defect::kUpdates) definition.optimizer.learning_rate = 0.03;
  if (defect == Defect::kEverything) definition.training.seed ^= 1;
  return std::make_shared<const RunDefinition>(std::move(definition));
}

// A stage's only known replica is trusted until it has disagreed with another, so only then does a
// fault leave the faulty worker alone in its stage.
class WrongBitsCampaign {
 public:
  WrongBitsCampaign(Cluster& cluster, bool has_forks) : cluster_(cluster), has_forks_(has_forks) {}

  void Run() {
    InjectDefect();
    StartHealthyWorkers();
    const double fault_probability = world_.random.DrawElement<double>({0, 0.3, 1});
    while (GetChecker().GetCommitStep() < cluster_.oracle().GetFinalStep()) {
      const Step step = GetChecker().GetCommitStep() + 1;
      if (!GetChecker().GetEventCounts().contains(EventKind::kExclude) ||
          world_.random.DrawBool(0.5)) {
        cluster_.StartWorker(faulty_);
      }
      if (world_.random.DrawBool(0.3)) DelayAudits();
      if (world_.random.DrawBool(fault_probability)) InjectFault(step);
      if (has_forks_ && world_.random.DrawBool(0.3)) {
        RunUntilWrongState(*world_.random.DrawElement(cluster_.ListMachines()), step);
        if (!HasRunFailed() && ForkRun()) {
          WaitForCommit(GetChecker().GetCommitStep() + 1);
          continue;
        }
      }
      WaitForCommit(step);
    }
    for (int index = 0; index < cluster_.GetRunCount(); ++index) {
      cluster_.GetRun(index).checker->FinishAudit();
    }
  }

 private:
  SafetyChecker& GetChecker() { return cluster_.checker(); }

  void InjectDefect() {
    constexpr std::array kNames = {"gradients", "updates", "initial state, messages and gradients",
                                   "rounding", "sums"};
    world_.Trace("", "wrong {}", kNames.at(static_cast<size_t>(defect_)));
    faulty_.definition = CreateWrongDefinition(*faulty_.definition, defect_);
    if (defect_ == Defect::kRounding) faulty_.rounding_mode = FE_TOWARDZERO;
    if (defect_ == Defect::kSums) {
      InjectSumDefect(faulty_, static_cast<SumDefect>(world_.random.DrawInteger(0, 2)));
    }
  }

  // A fork loads only states with the text of its own definition. So the faulty worker's is wrong
  // only while a job runs, when the seed selects the rounding of gradients.
  void InjectDefectIntoFork() {
    const auto definition = std::make_shared<RunDefinition>(*cluster_.oracle().definition);
    cluster_.SetFaultyDefinition(definition);
    fork_definitions_.push_back(definition);
    faulty_.run_job = [definitions = fork_definitions_,
                       has_wrong_updates =
                           defect_ == Defect::kUpdates](const std::function<Completion()>& job) {
      const auto toggle_defect = [&] {
        for (const auto& definition : definitions) {
          if (has_wrong_updates) definition->optimizer.learning_rate *= -1;
          if (!has_wrong_updates) definition->training.seed ^= 1;
        }
      };
      toggle_defect();
      Completion completion = job();
      toggle_defect();
      return completion;
    };
  }

  // Every worker restarts in the fork, at once or when it meets one that has.
  bool ForkRun() {
    if (!CreateRandomFork(cluster_)) return false;
    if (defect_ < Defect::kRounding) InjectDefectIntoFork();
    MachineList machines = cluster_.ListMachines();
    if (world_.random.DrawBool(0.5)) machines = {world_.random.DrawElement(ListHealthy())};
    for (Machine* machine : machines) cluster_.AnnounceFork(*machine);
    // A worker that is exiting does not answer, so the user repeats the command.
    const auto has_fork = [&](const Machine* machine) {
      return machine->run_index == cluster_.GetRunCount() - 1;
    };
    while (std::ranges::none_of(ListHealthy(), has_fork)) {
      cluster_.RunFor(100ms);
      cluster_.AnnounceFork(*world_.random.DrawElement(ListHealthy()));
    }
    return true;
  }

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
    const Step step = std::min(GetChecker().GetCommitStep() + 1, cluster_.oracle().GetFinalStep());
    const MachineList healthy = ListHealthy();
    for (Machine* machine : healthy) cluster_.StartWorker(*machine);
    const auto has_commit = [&](Machine* machine) {
      return GetChecker().GetLogEnd(*machine) >= step;
    };
    RunUntil([&] { return std::all_of(healthy.begin(), healthy.end(), has_commit); });
    cluster_.RunUntilCommit(step, 0s);
  }

  // Whether the faulty worker is down, and only one other machine of the run can host stage 0. Any
  // machine can host the other stages.
  bool HasOnlyOnePossibleHost() {
    return !faulty_.process && std::ranges::count_if(ListHealthy(), &Machine::has_data) == 1;
  }

  // Runs for up to kTimeout. If the only possible host of a stage has disagreed with the faulty
  // worker, nothing shows which of them is the survivor. Such a run must stall and say why, and it
  // is the only one that gets a further machine.
  void RunUntil(const std::function<bool()>& is_done) {
    constexpr Duration kPollInterval = 5s;
    for (Duration elapsed = 0s; elapsed < kTimeout; elapsed += kPollInterval) {
      if (cluster_.RunUntil(is_done, kPollInterval)) return;
      Machine& replica = *ListHealthy().front();
      if (HasOnlyOnePossibleHost() && WaitsForFurtherReplica(replica) &&
          dispute_record_.IsAmbiguous(replica)) {
        RequireStall(replica);
        cluster_.StartWorker(
            cluster_.AddMachine({"added", replica.worker.stage, replica.worker.site}));
      }
    }
  }

  // Neither time nor a restart may end the stall, because a faulty survivor has both too.
  void RequireStall(Machine& survivor) {
    const Step step = GetChecker().GetCommitStep();
    const auto has_committed = [&] { return GetChecker().GetCommitStep() > step; };
    if (!cluster_.RunUntil(has_committed, kSettlingTime)) {
      cluster_.KillWorker(survivor);
      cluster_.StartWorker(survivor);
      if (!cluster_.RunUntil(has_committed, 2 * kSettlingTime)) return;
    }
    // A dispute in another stage ends with an audit there, which may have been in progress.
    if (!dispute_record_.IsAmbiguous(survivor)) return;
    throw Violation("{} committed step {} alone, although it may be the faulty worker",
                    survivor.worker.name, step + 1);
  }

  // For a while, the requests for audit inputs between the faulty worker and the other replicas are
  // lost. Their sums still arrive, so only the commit rule holds back the step.
  void DelayAudits() {
    world_.Trace("", "FAULT audits are delayed");
    const Time end_time = world_.queue.GetTime() + 5s;
    cluster_.network().SetFrameFilter([&cluster = cluster_, &faulty = faulty_.worker, end_time](
                                          const WorkerName& /*source*/, Frame& frame) {
      if (cluster.world().queue.GetTime() > end_time) return;
      auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
      auto* subscription = std::get_if<Subscription>(&packet.message);
      if (subscription == nullptr ||
          (packet.source != faulty.name && packet.destination != faulty.name) ||
          cluster.GetMachine(packet.destination).worker.stage != faulty.stage) {
        return;
      }
      std::erase_if(subscription->requests, [&](const ObjectRequest& request) {
        const ObjectKind kind = request.key.kind;
        return (kind == ObjectKind::kActivation || kind == ObjectKind::kGradient) &&
               request.key.GetConsumer() == Stage(faulty.stage);
      });
      frame.header = SharedBytes(Serialize(packet));
    });
  }

  bool HasWrongState(const Machine& machine) const {
    const StateInfo* info = machine.process ? machine.process->FindHomeStateInfo() : nullptr;
    const Oracle& oracle = *cluster_.GetRun(machine.run_index).oracle;
    return info != nullptr && info->step > Step(0) &&
           info->digest != oracle.GetCommit(info->step).state_digests.at(info->stage.value());
  }

  // Returns when wrong bits have just entered its state, or else a few steps after `step`.
  void RunUntilWrongState(const Machine& observer, Step step) {
    const Step last_step = std::min(step + 2, cluster_.oracle().GetFinalStep());
    cluster_.RunUntil(
        [&] { return HasWrongState(observer) || GetChecker().GetCommitStep() >= last_step; }, 10s);
    cluster_.RunFor(
        world_.DrawDuration(0s, world_.random.DrawElement<Duration>({0s, 0s, 20ms, 200ms})));
  }

  void InjectFault(Step step) {
    Machine& observer =
        world_.random.DrawBool(0.3) ? faulty_ : *world_.random.DrawElement(ListHealthyReplicas());
    RunUntilWrongState(observer, step);
    if (HasRunFailed() || GetChecker().GetCommitStep() == cluster_.oracle().GetFinalStep()) return;
    if (&observer != &faulty_ && HasWrongState(observer) && ListHealthyReplicas().size() > 1 &&
        world_.random.DrawBool(0.5)) {
      return OutvoteHealthyWorker(observer);
    }
    const int kind = world_.random.DrawInteger(0, 3);
    if (kind == 0) return RestartHealthyWorker();
    KillFaultyWorker();
    if (kind == 1) return;
    for (Machine* machine : kind == 2 ? ListHealthyReplicas() : ListHealthy()) {
      world_.random.DrawBool(0.5) ? cluster_.KillWorker(*machine) : cluster_.CutPower(*machine);
    }
    StartHealthyWorkers();
  }

  // `victim` keeps a state that it has computed correctly from wrong inputs, while the other
  // replicas commit the right one. It must not be excluded for that.
  void OutvoteHealthyWorker(Machine& victim) {
    const Step step = victim.process->FindHomeStateInfo()->step;
    cluster_.SetPaused(victim, true);
    KillFaultyWorker();
    const MachineList others = cluster_.ListMachines(
        [&](const Machine& machine) { return &machine != &victim && &machine != &faulty_; });
    for (Machine* machine : others) cluster_.CutPower(*machine);
    for (Machine* machine : others) cluster_.StartWorker(*machine);
    cluster_.RunUntil([&] { return GetChecker().GetCommitStep() >= step; }, 20s);
    cluster_.SetPaused(victim, false);
    if (world_.random.DrawBool(0.5)) {
      // The others keep their state of `step`, and so their votes, until the victim has reported.
      constexpr double kSlowdown = 64;
      for (Machine* machine : others) machine->worker.speed /= kSlowdown;
      cluster_.RunFor(3s);
      for (Machine* machine : others) machine->worker.speed *= kSlowdown;
    }
    StartHealthyWorkers();
  }

  void RestartHealthyWorker() {
    Machine& victim = *world_.random.DrawElement(ListHealthy());
    if (victim.worker.stage == faulty_.worker.stage) KillFaultyWorker();
    cluster_.KillWorker(victim);
    victim.worker.stage == faulty_.worker.stage ? StartHealthyWorkers()
                                                : cluster_.StartWorker(victim);
  }

  // Its death can discard its results before any audit does.
  void KillFaultyWorker() {
    GetChecker().ExcuseUncommittedResults();
    cluster_.KillWorker(faulty_);
  }

  bool HasRunFailed() {
    const MachineList healthy = ListHealthy();
    return std::any_of(healthy.begin(), healthy.end(), [](const Machine* machine) {
      return machine->outcome && machine->outcome->kind == NodeOutcome::Kind::kFailed;
    });
  }

  // Without a majority the run stops. It must then resume once the faulty machine is removed.
  void WaitForCommit(Step step) {
    RunUntil([&] { return GetChecker().GetCommitStep() >= step || HasRunFailed(); });
    if (!HasRunFailed()) return cluster_.RunUntilCommit(step, 0s);
    if (ListHealthyReplicas().size() > 1 || faulty_.is_retired) {
      throw Violation("the run stopped for a disagreement at step {}, although a majority exists",
                      step);
    }
    cluster_.RunFor(kSettlingTime);
    // The faulty replica returns before the healthy one, and must not commit.
    for (Machine* machine : cluster_.ListMachines()) cluster_.KillWorker(*machine);
    for (Machine* machine : cluster_.ListMachines()) {
      if (machine != ListHealthyReplicas().front()) cluster_.StartWorker(*machine);
    }
    cluster_.RunFor(kSettlingTime);
    cluster_.RetireMachine(faulty_, true);
    for (Machine* machine : ListHealthy()) cluster_.KillWorker(*machine);
    StartHealthyWorkers();
  }

  static constexpr Duration kTimeout = 600s;

  Cluster& cluster_;
  World& world_ = cluster_.world();
  const bool has_forks_;
  const Defect defect_ = static_cast<Defect>(world_.random.DrawInteger(0, 4));
  std::vector<std::shared_ptr<RunDefinition>> fork_definitions_;  // The faulty worker's.
  DisputeRecord dispute_record_{cluster_};
  Machine& faulty_ = cluster_.GetMachine(world_.scenario.faulty_worker);
};

}  // namespace

bool WaitsForFurtherReplica(Machine& machine) {
  if (!machine.process) return false;
  const std::vector<StageStatus> stages = machine.process->GetNode().GetStatus().stages;
  machine.process->DeliverInput([](Node&) {});
  return std::ranges::any_of(stages, [&](const StageStatus& stage) {
    return stage.stage == Stage(machine.worker.stage) &&
           stage.waiting_for.starts_with("a replica on another machine");
  });
}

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

void RunWrongBitsCampaign(Cluster& cluster) { WrongBitsCampaign(cluster, false).Run(); }

void RunWrongBitsForkCampaign(Cluster& cluster) { WrongBitsCampaign(cluster, true).Run(); }

}  // namespace farpipe::simulation
