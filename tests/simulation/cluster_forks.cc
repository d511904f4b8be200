// The part of Cluster that does for forks and pins what `farpipe worker` and its handshake do.

#include "simulation/cluster.h"
#include "store/run_directory.h"

namespace farpipe::simulation {

SafetyChecker& Cluster::AddRun(SimulatedRun run) {
  run.checker = std::make_unique<SafetyChecker>(
      world_, *run.oracle, run.history, exemptions_,
      [this](const Machine& machine) { return ListSettledPeers(machine); });
  return *runs_.emplace_back(std::move(run)).checker;
}

void Cluster::CreateFork(int run_index, Step step, const std::vector<std::string>& overrides) {
  SimulatedRun run = CreateSimulatedFork(runs_, run_index, step, overrides);
  for (Machine& machine : machines_) {
    if (!machine.process) continue;
    for (const CheckpointFile& file : ListAbandonedFiles(machine, run.history)) {
      run.history.back().listed_steps.insert({file.run_index, file.step});
    }
  }
  AddRun(std::move(run)).InheritCommits(*runs_[run_index].checker, step);
  RecordFault("", DescribeFork(runs_.back().history));
  for (Machine& machine : machines_) {
    if (machine.outcome) StartWorker(machine);
  }
}

std::shared_ptr<const RunDefinition> Cluster::GetDefinition(const Machine& machine,
                                                            int run_index) const {
  if (run_index == 0) return machine.definition;
  const SimulatedRun& run = runs_[run_index];
  const bool is_faulty = machine.worker.name == world_.scenario.faulty_worker;
  return is_faulty && run.faulty_definition ? run.faulty_definition : run.oracle->definition;
}

void Cluster::AnnounceFork(Machine& machine) { SwitchRun(machine, GetRunCount() - 1, {}); }

void Cluster::SwitchRun(Machine& machine, int run_index, const ReplayState& replay) {
  if (!machine.process || machine.process->IsPaused() || machine.outcome) return;
  const bool is_new = run_index > machine.run_index;
  if (!is_new && !(run_index == machine.run_index && machine.replay.Follows(replay))) return;
  RecordMachineFault(machine, fmt::format("switches to run {}, computing run {}", run_index,
                                          replay.run_index.value_or(run_index)));
  if (machine.worker.name == world_.scenario.faulty_worker) {
    runs_[machine.run_index].checker->ExcuseUncommittedResults();
  }
  EndProcess(machine, true);
  if (is_new && machine.disk_fault == DiskFault::kNone) {
    RecordRunHistory(machine.disk, kStateDirectory, runs_[run_index].history);
  }
  StartProcess(machine, run_index, replay);
}

bool Cluster::OnHandshake(Machine& source, Machine& target) {
  if (source.run_index == target.run_index && source.replay.run_index == target.replay.run_index) {
    source.replay = target.replay = std::max(source.replay, target.replay);
    return true;
  }
  for (const auto& [machine, peer] : {std::pair(&source, &target), std::pair(&target, &source)}) {
    ScheduleSwitch(*machine, peer->run_index, peer->replay);
  }
  return false;
}

void Cluster::OnRunRequired(Machine& machine, int run_index) {
  ScheduleSwitch(machine, machine.run_index,
                 machine.replay.Select(runs_[machine.run_index].history, run_index));
}

void Cluster::ScheduleSwitch(Machine& machine, int run_index, const ReplayState& replay) {
  world_.queue.Schedule(world_.DrawDuration(0s, 250ms), [this, &machine, run_index, replay,
                                                         process = std::weak_ptr(machine.process)] {
    if (!process.expired()) SwitchRun(machine, run_index, replay);
  });
}

std::optional<int> Cluster::ReadRecordedRun(Machine& machine) const try {
  if (runs_.size() == 1) return 0;
  return GetCurrentRunIndex(ReadRunHistory(kStateDirectory, machine.disk));
} catch (const Error&) {
  return std::nullopt;
}

void Cluster::CheckDisk(Machine& machine) {
  if (!machine.process || !machine.has_open_store)
    machine.disk_run_index = ReadRecordedRun(machine);
  if (!machine.disk_run_index) return;
  SimulatedRun& run = runs_[*machine.disk_run_index];
  run.replaced_disks.erase(&machine) > 0 ? run.checker->OnDiskReplaced(machine)
                                         : run.checker->OnDiskChanged(machine);
}

void Cluster::OnDiskJobEnded(Machine& machine) {
  CheckDisk(machine);
  CheckUnlistedFiles(machine);
}

std::vector<CheckpointFile> Cluster::ListAbandonedFiles(Machine& machine,
                                                        const RunHistory& history) {
  if (history.empty()) return {};
  std::vector<CheckpointFile> files =
      StoreReader(machine.disk, kStateDirectory, history).ListAllCheckpointFiles();
  std::erase_if(files, [&](const CheckpointFile& file) {
    return IsInLine(history, file.run_index, file.step);
  });
  return files;
}

void Cluster::RecordUnlistedFiles(Machine& machine, int run_index) {
  const RunHistory& history = runs_[run_index].history;
  std::vector<CheckpointFile>& files = unlisted_files_[&machine];
  files = ListAbandonedFiles(machine, history);
  std::erase_if(files, [&](const CheckpointFile& file) {
    return std::ranges::any_of(history, [&](const RunRecord& run) {
      return run.listed_steps.contains({file.run_index, file.step});
    });
  });
}

void Cluster::CheckUnlistedFiles(Machine& machine) {
  std::erase_if(unlisted_files_[&machine], [&](const CheckpointFile& file) {
    if (machine.disk.Exists(file.path)) return false;
    for (int index = file.run_index + 1; index <= machine.run_index; ++index) {
      if (runs_[index].checker->GetCommitStep() >= file.step) return true;
    }
    throw Violation("{} deleted step {} of run {}, which no fork has listed or passed",
                    machine.worker.name, file.step, file.run_index);
  });
}

void Cluster::CheckReplacedDisk(Machine& machine) {
  machine.pinned_states.clear();
  for (SimulatedRun& run : runs_) {
    run.replaced_disks.insert(&machine);
    run.checker->RecordLogDamage(machine);
  }
  CheckDisk(machine);
}

void Cluster::PinStep(Machine& machine, Step step) {
  if (!machine.process || !machine.has_open_store || machine.disk_fault != DiskFault::kNone) return;
  world_.Trace(machine.worker.name, "pins step {}", step);
  const PinSet pins = {{step.value(), machine.run_index, world_.random.DrawBits()}};
  const CommitRecord commit = runs_[machine.run_index].oracle->GetCommit(step);
  const auto store_pins = [&machine, pins, commit](Store& store) -> Completion {
    try {
      store.GetRetentionFiles().AddPins(pins);
      for (const auto& [info, epoch] : store.reader().ListCheckpoints()) {
        if (commit.state_digests[info.stage.value()] == info.digest) {
          machine.pinned_states.insert(info.digest);
        }
      }
    } catch (const Error&) {
      // The worker confirms nothing.
    }
    return [] {};
  };
  // As QueryServer answers a PinQuery.
  machine.process->DeliverInput([process = machine.process.get(), pins, store_pins](Node& node) {
    node.AddPins(pins);
    process->SubmitDisk(store_pins);
  });
}

}  // namespace farpipe::simulation
