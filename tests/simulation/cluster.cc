#include "simulation/cluster.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "store/event_json.h"

namespace farpipe::simulation {
namespace {

// A worker that has ended flushes its sessions for this long.
constexpr Duration kExitDelay = 300ms;

std::string FormatEvent(const Event& event) {
  return fmt::format(
      "{} stage {} step {}{}{} {}", GetEventKindName(event.kind), event.stage, event.step,
      event.microbatch ? fmt::format(" microbatch {}", *event.microbatch) : "",
      event.digest ? fmt::format(" {:.6}", event.digest->ToHex()) : "", event.detail);
}

}  // namespace

Cluster::Cluster(Scenario scenario, const Oracle& oracle, uint64_t seed, TraceLevel trace_level)
    : BasicCluster(std::move(scenario), oracle, seed, trace_level) {
  AddRun({.oracle = {&oracle, [](const Oracle* /*borrowed*/) {}}});
  network_.SetHandshakeFilter([this](const WorkerName& source, const WorkerName& target) {
    return runs_.size() == 1 || OnHandshake(GetMachine(source), GetMachine(target));
  });
}

bool Cluster::RunUntilStalled(const std::function<bool()>& is_done, Duration timeout,
                              const MachineList& machines) {
  const Time start_time = world_.queue.GetTime();
  work_meter_.emplace(machines);
  bool has_ended = RunUntil(is_done, timeout);
  while (!has_ended) {
    const Time now = world_.queue.GetTime();
    const Duration work_duration = work_meter_->GetDuration(now);
    const Time deadline = start_time + work_duration + std::min(work_duration / 4, timeout);
    if (now >= deadline) break;
    has_ended = RunUntil(is_done, deadline - now);
  }
  work_meter_.reset();
  return has_ended;
}

void Cluster::OnJobStarted(Machine& machine, const JobLabel& label, Duration duration) {
  if (work_meter_) work_meter_->OnJobStarted(machine, label, world_.queue.GetTime(), duration);
}

void Cluster::RunUntilCommit(Step step, Duration timeout) {
  if (RunUntil([&] { return checker().GetCommitStep() >= step; }, timeout)) return;
  throw Violation("step {} was not committed within {} s; the last commit is step {}", step,
                  ConvertToSeconds(timeout), checker().GetCommitStep());
}

void Cluster::RecordFault(std::string_view subject, std::string_view description) {
  settled_time_ = world_.queue.GetTime() + kSettlingTime;
  exemptions_.OnFault();
  world_.Trace(subject, "FAULT {}", description);
}

void Cluster::RecordMachineFault(Machine& machine, std::string_view description) {
  // Workers that start together dial each other at once, without any backoff.
  const Time now = world_.queue.GetTime();
  machine.settled_time = now == 0s && description == "start" ? 2s : now + kSettlingTime;
  if (now > 0s) exemptions_.OnFault();
  world_.Trace(machine.worker.name, "FAULT {}", description);
}

void Cluster::StartWorker(Machine& machine) {
  if (machine.process || machine.is_retired) return;
  RecordMachineFault(machine, "start");
  StartProcess(machine, ReadRecordedRun(machine).value(), {});
}

void Cluster::StartProcess(Machine& machine, int run_index, const ReplayState& replay) {
  const int computed_index = replay.run_index.value_or(run_index);
  machine.run_index = run_index;
  machine.replay = replay;
  exemptions_.OnProcessStarted(machine);
  RecordUnlistedFiles(machine, run_index);
  CreateProcess(machine, runs_[run_index].history, GetDefinition(machine, computed_index));
}

void Cluster::StartAllWorkers() {
  for (Machine& machine : machines_) StartWorker(machine);
}

void Cluster::EndProcess(Machine& machine, bool has_power) {
  if (machine.process) machine.process->InterruptDiskJob();
  network_.DetachProcess(machine.worker.name, has_power);
  machine.process.reset();
  exemptions_.OnProcessEnded(machine);
}

void Cluster::KillWorker(Machine& machine) {
  if (!machine.process) return;
  RecordMachineFault(machine, "kill");
  EndProcess(machine, true);
}

void Cluster::DrainWorker(Machine& machine) {
  if (!machine.process || machine.outcome) return;
  RecordMachineFault(machine, "drain");
  exemptions_.OnDrainRequested(machine);
  machine.process->DeliverInput([](Node& node) { node.RequestDrain(); });
}

void Cluster::CutPower(Machine& machine) {
  RecordMachineFault(machine, "power loss");
  EndProcess(machine, false);
  machine.disk.LosePower();
  CheckDisk(machine);
}

void Cluster::RetireMachine(Machine& machine, bool has_power) {
  RecordMachineFault(machine, "leaves for good");
  EndProcess(machine, has_power);
  machine.is_retired = true;
}

void Cluster::SetPaused(Machine& machine, bool is_paused) {
  if (!machine.process || machine.process->IsPaused() == is_paused) return;
  RecordMachineFault(machine, is_paused ? "pause" : "resume");
  machine.process->SetPaused(is_paused);
}

void Cluster::JumpClock(Machine& machine, Duration jump) {
  if (!machine.process) return;
  RecordMachineFault(machine, fmt::format("clock jumps by {} s", ConvertToSeconds(jump)));
  machine.clock_offset += jump;
  machine.process->DeliverInput([](Node&) {});
}

void Cluster::SetDiskFault(Machine& machine, DiskFault fault) {
  constexpr std::array kNames = {"disk works", "disk full", "disk fails", "disk flaky",
                                 "disk hangs"};
  if (std::exchange(machine.disk_fault, fault) == fault) return;
  RecordMachineFault(machine, kNames.at(static_cast<size_t>(fault)));
  // A full disk is filled by another program, which also takes the space that the worker frees.
  machine.disk.SetCapacity(fault == DiskFault::kFull
                               ? world_.random.DrawInteger<uint64_t>(0, machine.disk.GetUsedBytes())
                               : UINT32_MAX);
}

void Cluster::ReplaceDisk(Machine& machine, const FakeFileSystem::Image& image) {
  KillWorker(machine);
  RecordMachineFault(machine, image.empty() ? "disk wiped" : "disk stale");
  machine.disk.RestoreImage(image);
  CheckReplacedDisk(machine);
}

void Cluster::DamageFile(Machine& machine) {
  FakeFileSystem::Image image = machine.disk.GetImage();
  std::erase_if(image, [&](const auto& file) {
    const bool is_being_written = file.first.ends_with(".log") || file.first.ends_with(".tmp");
    return file.second.empty() || (machine.process && is_being_written);
  });
  if (image.empty()) return;
  auto& [path, content] =
      *std::next(image.begin(), world_.random.DrawInteger<int64_t>(0, std::ssize(image) - 1));
  const auto offset = world_.random.DrawInteger<size_t>(0, content.size() - 1);
  content[offset] ^= 1;
  if (world_.random.DrawBool(0.5)) content.resize(offset);
  RecordMachineFault(machine, fmt::format("{} damaged at byte {}", path, offset));
  machine.disk.SetFileContent(path, content);
  // Only a record that its copy has lost too leaves a gap in the log.
  if (path.ends_with(".log") && offset % 2 == 0) {
    for (const auto& file : image) {
      if (file.first.ends_with(".copy")) machine.disk.SetFileContent(file.first, {});
    }
  }
  // With every record of its forks damaged, a worker asks its operator for help.
  if (!ReadRecordedRun(machine)) return ReplaceDisk(machine, {});
  if (path.ends_with(".log") && content.size() == offset && machine.disk_run_index)
    runs_[*machine.disk_run_index].checker->RecordLogTruncation(machine, path);
  CheckReplacedDisk(machine);
}

void Cluster::CutPaths(const MachineList& sources, const MachineList& targets) {
  for (const Machine* source : sources) {
    std::vector<WorkerName> names;
    for (const Machine* target : targets) {
      network_.CutPath(source->worker.name, target->worker.name);
      names.push_back(target->worker.name);
    }
    RecordFault(source->worker.name, fmt::format("cannot send to {}", fmt::join(names, " ")));
  }
}

void Cluster::IsolateSite(const std::string& site) {
  RecordFault(site, "is cut off");
  network_.IsolateSite(site);
}

void Cluster::BlockInbound(Machine& machine) {
  RecordFault(machine.worker.name, "accepts no connections");
  network_.BlockInbound(machine.worker.name);
}

void Cluster::HealNetwork() {
  RecordFault("", "network heals");
  network_.Heal();
}

void Cluster::ResetSession(Machine& machine) {
  const std::vector<WorkerName> peers = network_.ListPeers(machine.worker.name);
  if (peers.empty()) return;
  const WorkerName peer = world_.random.DrawElement(peers);
  RecordFault(machine.worker.name, "resets its session with " + peer);
  network_.Disconnect(machine.worker.name, peer);
}

bool Cluster::CanDial(const Machine& source, const Machine& target) const {
  const std::vector<std::string>& addresses = source.join_addresses;
  return network_.CanConnect(source.worker.name, target.worker.name) &&
         std::count(addresses.begin(), addresses.end(), target.worker.name) > 0;
}

std::vector<MachineList> Cluster::ListComponents() {
  MachineList remaining = ListMachines([&](const Machine& machine) {
    return machine.process && !machine.process->IsPaused() && !machine.outcome &&
           (machine.has_open_store || machine.disk_fault == DiskFault::kNone ||
            machine.disk_fault == DiskFault::kHung) &&
           !world_.scenario.IsFaulty(machine.worker.name);
  });
  std::vector<MachineList> components;
  while (!remaining.empty()) {
    MachineList& component = components.emplace_back(MachineList{remaining.back()});
    remaining.pop_back();
    for (size_t index = 0; index < component.size(); ++index) {
      const Machine& member = *component[index];
      const auto linked = std::stable_partition(
          remaining.begin(), remaining.end(),
          [&](Machine* other) { return !CanDial(member, *other) && !CanDial(*other, member); });
      component.insert(component.end(), linked, remaining.end());
      remaining.erase(linked, remaining.end());
    }
  }
  return components;
}

MachineList Cluster::ListSettledPeers(const Machine& machine) {
  if (world_.queue.GetTime() < std::max(settled_time_, machine.settled_time)) return {};
  for (MachineList& component : ListComponents()) {
    if (std::count(component.begin(), component.end(), &machine) == 0) continue;
    const auto has_other_run = [&](const Machine* peer) {
      return peer->run_index != machine.run_index ||
             peer->replay.run_index != machine.replay.run_index;
    };
    if (std::ranges::any_of(component, has_other_run)) return {};
    std::erase_if(component, [&](const Machine* peer) {
      return peer->disk_fault != DiskFault::kNone || world_.queue.GetTime() < peer->settled_time;
    });
    return component;
  }
  return {};
}

void Cluster::OnEvent(Machine& machine, const Event& event) {
  if (world_.trace_level != TraceLevel::kNone)
    world_.Trace(machine.worker.name, "{}", FormatEvent(event));
  if (event_listener_) event_listener_(machine, event);
  exemptions_.OnEvent(machine, event);
  if (event.kind == EventKind::kStart) machine.has_open_store = true;
  if (event.kind == EventKind::kUpdate &&
      std::ssize(machine.process->GetNode().GetHostedStages()) >
          world_.scenario.GetMaxStageCount(machine.worker.name)) {
    throw Violation("{} hosts more stages than its memory allows", machine.worker.name);
  }
  SafetyChecker& checker = *runs_[machine.run_index].checker;
  if (event.kind == EventKind::kDelete && machine.pinned_states.contains(event.digest.value())) {
    throw Violation("{} deleted pinned step {} of stage {}", machine.worker.name, event.step,
                    event.stage);
  }
  // As in NodeRunner::RecordEvent.
  if (!machine.replay.run_index || event.kind != EventKind::kUpdate)
    checker.OnEvent(machine, event);
}

void Cluster::OnOutcome(Machine& machine, const NodeOutcome& outcome) {
  const WorkerName& name = machine.worker.name;
  if (outcome.kind == NodeOutcome::Kind::kFinished)
    runs_[machine.run_index].checker->OnFinished(machine);
  RecordMachineFault(machine, "exits: " + outcome.message);
  machine.outcome = outcome;
  if (outcome.kind == NodeOutcome::Kind::kFailed && world_.scenario.faulty_worker.empty()) {
    throw Violation("{} failed: {}", name, outcome.message);
  }
  world_.queue.Schedule(kExitDelay, [this, &machine, process = std::weak_ptr(machine.process)] {
    if (process.expired()) return;
    EndProcess(machine, true);
    // The operator who forks a run starts the workers that have finished its parent.
    if (machine.run_index < GetRunCount() - 1) StartWorker(machine);
  });
}

void Cluster::TraceStatus() {
  const MachineList machines =
      ListMachines([](const Machine& machine) { return !!machine.process; });
  for (const Machine* machine : machines) machine->process->GetNode().GetStatus();
  // The first call requests the status of other stages.
  const TraceLevel trace_level = std::exchange(world_.trace_level, TraceLevel::kNone);
  RunFor(1s);
  world_.trace_level = trace_level;
  for (const Machine* machine : machines) {
    if (!machine->process) continue;
    const RunStatus status = machine->process->GetNode().GetStatus();
    world_.Trace(status.reporter, "STATUS {} at step {}, waiting for: {}", status.phase,
                 status.last_commit ? status.last_commit->step : Step(0), status.waiting_for);
    for (const StageStatus& stage : status.stages) {
      if (stage.leader != status.reporter) continue;
      world_.Trace(status.reporter, "  leads stage {}, waiting for: {}", stage.stage,
                   stage.waiting_for);
      for (const auto& [step, holders] : stage.checkpoint_holders) {
        world_.Trace(status.reporter, "  step {} is held by {}", step, fmt::join(holders, " "));
      }
      for (const WorkerStatus& worker : status.workers) {
        if (worker.stage != stage.stage) continue;
        world_.Trace(status.reporter, "  {} is {} at state {}, {} of {} microbatches {}",
                     worker.name, worker.state, worker.state_step.value_or(Step(-1)),
                     worker.finished_microbatches, worker.assigned_microbatches, worker.error);
      }
    }
  }
}

}  // namespace farpipe::simulation
