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

}  // namespace

void AddFaultyWorker(Scenario& scenario, SeededRandom& random) {
  std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  const int stage = random.DrawElement(workers).stage;
  const auto is_replica = [&](const WorkerConfig& worker) { return worker.stage == stage; };
  if (std::count_if(workers.begin(), workers.end(), is_replica) < 2) {
    workers.push_back({fmt::format("s{}b", stage), stage, random.DrawElement(workers).site});
  }
  // The first name sorts before the others, so that worker may lead its stage.
  scenario.faulty_worker = random.DrawBool(0.5) ? "faulty" : "wrong";
  workers.push_back({scenario.faulty_worker, stage, random.DrawElement(workers).site});
  scenario.config.runtime.audit_every = 1;
  scenario.config.runtime.rebalance_delay_ms = 0;
}

void RunWrongBitsCampaign(Cluster& cluster) {
  World& world = cluster.world();
  const Step final_step = cluster.oracle().GetFinalStep();
  Machine& faulty = cluster.GetMachine(world.scenario.faulty_worker);
  faulty.definition = DrawWrongDefinition(*faulty.definition, world);
  const MachineList others = cluster.ListMachines(
      [&](const Machine& machine) { return machine.worker.stage != faulty.worker.stage; });

  // A stage's only known replica is trusted, so the faulty worker starts after the others have met.
  for (Machine* machine : cluster.ListMachines()) {
    if (machine != &faulty) cluster.StartWorker(*machine);
  }
  const auto is_uninformed = [&](const Machine& machine) {
    return &machine != &faulty && cluster.checker().GetLogEnd(machine) == Step(0);
  };
  cluster.RunUntil([&] { return cluster.ListMachines(is_uninformed).empty(); }, 600s);
  cluster.StartWorker(faulty);
  for (Step step(2); step <= final_step; ++step) {
    if (!others.empty() && world.random.DrawBool(0.2)) {
      cluster.RunFor(world.DrawDuration(0s, 200ms));
      Machine& victim = *world.random.DrawElement(others);
      cluster.KillWorker(victim);
      cluster.StartWorker(victim);
    }
    cluster.RunUntilCommit(step);
  }
  // A faulty worker that no commit depended on may go unnoticed, and `verify` reports its events.
  if (cluster.checker().GetEventCounts().contains(EventKind::kExclude))
    cluster.checker().FinishAudit();
}

}  // namespace farpipe::simulation
