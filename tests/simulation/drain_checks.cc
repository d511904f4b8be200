#include "simulation/drain_checks.h"

#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

// From the end of the grace period until the process has ended.
constexpr Duration kMaxExitDuration = 1s;

}  // namespace

Step FindAgreedStep(Cluster& cluster) {
  Step step;
  for (const Machine* machine : cluster.ListMachines()) {
    if (!machine->process) continue;
    const Node& node = machine->process->GetNode();
    step = std::max(step, node.GetCommittedStep() + std::ssize(node.GetUncommittedAfter(Step(0))));
  }
  return step;
}

void RunUntilDrained(Cluster& cluster, const MachineList& machines, Time start_time) {
  const auto is_running = [](const Machine* machine) {
    return machine->process && !machine->process->IsPaused();
  };
  const Time deadline =
      start_time + 1ms * cluster.world().scenario.config.runtime.grace_period_ms + kMaxExitDuration;
  if (!cluster.RunUntil([&] { return std::ranges::none_of(machines, is_running); },
                        std::max<Duration>(deadline - cluster.world().queue.GetTime(), 0s))) {
    throw Violation("{} still runs after its grace period",
                    (*std::ranges::find_if(machines, is_running))->worker.name);
  }
  for (Machine* machine : machines) cluster.KillWorker(*machine);
}

Step DrainWorkers(Cluster& cluster, const MachineList& machines, Duration gap) {
  const Step step = FindAgreedStep(cluster);
  for (Machine* machine : machines) {
    if (machine != machines.front()) cluster.RunFor(gap);
    cluster.DrainWorker(*machine);
  }
  RunUntilDrained(cluster, machines, cluster.world().queue.GetTime());
  return std::max(step, FindAgreedStep(cluster));
}

void CheckStepIsSaved(Cluster& cluster, Step step, const MachineList& machines) {
  const Step commit_step = cluster.checker().GetCommitStep();
  if (commit_step < step) {
    throw Violation("step {} was agreed before a drain ended, but the last commit is step {}", step,
                    commit_step);
  }
  std::set<Digest> digests;
  for (Machine* machine : machines) {
    for (const auto& path : StoreReader(machine->disk, kStateDirectory).ListCheckpointPaths()) {
      digests.insert(ReadCheckpointFile(machine->disk, path).entry.info.digest);
    }
  }
  const auto is_saved = [&](Digest digest) { return digests.contains(digest); };
  for (Step saved_step = step; saved_step <= commit_step; ++saved_step) {
    if (saved_step == Step(0) ||
        std::ranges::all_of(cluster.oracle().GetCommit(saved_step).state_digests, is_saved)) {
      return;
    }
  }
  throw Violation("after a drain, the remaining disks lack a stage of each step from {} to {}",
                  step, commit_step);
}

}  // namespace farpipe::simulation
