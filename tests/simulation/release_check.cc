#include "simulation/release_check.h"

#include <fmt/ranges.h>

#include "store/retention_policy.h"
#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

bool HasIntactState(Machine& machine, Step step, Digest digest) {
  const auto is_intact = [&](const CheckpointFile& file) {
    try {
      return file.step == step &&
             ReadCheckpointFile(machine.disk, file.path).entry.info.digest == digest;
    } catch (const Error&) {
      return false;
    }
  };
  return std::ranges::any_of(StoreReader(machine.disk, kStateDirectory).ListAllCheckpointFiles(),
                             is_intact);
}

}  // namespace

std::vector<std::set<std::string>> ListStageSites(Cluster& cluster, StepId id) {
  std::vector<std::set<std::string>> stage_sites;
  for (const Digest digest :
       cluster.GetRun(id.run_index).oracle->GetCommit(id.step).state_digests) {
    std::set<std::string>& sites = stage_sites.emplace_back();
    for (Machine* machine : cluster.ListMachines()) {
      if (HasIntactState(*machine, id.step, digest)) sites.insert(machine->worker.site);
    }
  }
  return stage_sites;
}

void CheckReleaseOfEachSite(Cluster& cluster, const Machine& machine) {
  const SimulatedRun& run = cluster.GetRun(machine.run_index);
  const RetentionPolicy policy = CreateRetentionPolicy(cluster.world().scenario.config.runtime,
                                                       *run.oracle->definition, run.history);
  const auto check_step = [&](StepId id, std::string_view kind) {
    const std::vector<std::set<std::string>> stage_sites = ListStageSites(cluster, id);
    const bool is_exempt =
        kind == "snapshot" ||
        (kind == "origin" && machine.outcome.value().lost_steps.contains(id.step) &&
         machine.outcome.value().message.find("the origin of a fork") != std::string::npos);
    if (is_exempt && std::ranges::all_of(stage_sites, &std::set<std::string>::empty)) return;
    for (size_t stage = 0; stage < stage_sites.size(); ++stage) {
      if (stage_sites[stage].size() > 1) continue;
      throw Violation("{} exited with status 0, but stage {} of {} {} of run {} is in sites [{}]",
                      machine.worker.name, stage, kind, id.step, id.run_index,
                      fmt::join(stage_sites[stage], " "));
    }
  };
  check_step({machine.run_index, policy.final_step}, "final step");
  for (const Step step : policy.origin_steps) check_step({machine.run_index, step}, "origin");
  for (const StepId id : ListKeptSteps(machine.outcome.value().pins, run.history)) {
    check_step(id, "pinned step");
  }
  for (const Step step : policy.ListRetainedSnapshots(policy.final_step)) {
    check_step({machine.run_index, step}, "snapshot");
  }
}

}  // namespace farpipe::simulation
