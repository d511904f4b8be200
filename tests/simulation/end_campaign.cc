#include "simulation/end_campaign.h"

#include "simulation/fault_campaign.h"
#include "simulation/release_check.h"
#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

constexpr Duration kProgressTimeout = 600s;
// A worker that was running when a disk lost data may be about to exit on its earlier evidence.
constexpr Duration kMaxEvidenceAge = 20s;

enum class EndFault : uint8_t {
  kEmptySite,
  kLoseFile,
  kLosePinnedStep,
  kLoseOnlyHolder,
  kKillSite,
  kPause,
  kIsolateSite,
  kRestartFinished,
  kPin,
};

class EndCampaign {
 public:
  explicit EndCampaign(Cluster& cluster) : cluster_(cluster) {}

  void Run() {
    StartWorkers(1);
    for (int count = random_.DrawElement<int>({0, 1, 1, 2}); count > 0; --count) SteerRun();
    RepairFaults();
    RunUntilFinalCommit();
    // A copy then outlasts the lingering of a worker that does not wait for it.
    if (random_.DrawBool(0.6)) {
      SetDiskDelay(1ms * world_.scenario.config.runtime.disk_timeout_ms / 5);
    }
    for (int count = random_.DrawInteger(1, 6); count > 0; --count) {
      random_.DrawBool(0.4) ? RunUntilWorkerLingers() : RunBriefly();
      const int last_fault = static_cast<int>(EndFault::kPin);
      InjectFault(static_cast<EndFault>(random_.DrawInteger(0, last_fault)));
      if (random_.DrawBool(0.6)) StartWorkers(random_.DrawElement<double>({0.5, 1, 1}));
    }
    RunBriefly();
    // The restart that status 5 advises.
    for (Machine* machine : cluster_.ListMachines()) cluster_.KillWorker(*machine);
    RepairFaults();
    const auto have_exited = [&] {
      return std::ranges::all_of(cluster_.ListMachines(),
                                 [](const Machine* machine) { return !!machine->outcome; });
    };
    if (!RunUntil(have_exited, kProgressTimeout)) {
      throw Violation("every fault is repaired, but not all workers exit");
    }
  }

 private:
  // Checks each exit at its time.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout) {
    return cluster_.RunUntil(
        [&] {
          for (const Machine* machine : machines_) ObserveWorker(*machine);
          return is_done();
        },
        timeout);
  }

  void ObserveWorker(const Machine& machine) {
    if (!machine.outcome) {
      checked_machines_.erase(&machine);
      return;
    }
    const NodeOutcome& outcome = *machine.outcome;
    if (!checked_machines_.insert(&machine).second || outcome.is_unmirrored ||
        outcome.kind != NodeOutcome::Kind::kFinished || outcome.site_count < 2 ||
        machine.run_index < cluster_.GetRunCount() - 1) {
      return;
    }
    const auto loss = loss_times_.find(&machine);
    if (loss != loss_times_.end() && world_.queue.GetTime() < loss->second + kMaxEvidenceAge)
      return;
    CheckReleaseOfEachSite(cluster_, machine);
  }

  // From no time until after the exits.
  void RunBriefly() {
    const auto limit = random_.DrawElement<Duration>({0s, 300ms, 2s, 8s, 30s, 60s});
    RunUntil([] { return false; }, world_.DrawDuration(0s, limit));
  }

  // Until a worker has finished on its evidence, and is about to exit.
  void RunUntilWorkerLingers() {
    const auto is_lingering = [](const Machine* machine) {
      return machine->process && !machine->outcome &&
             machine->process->GetNode().GetStatus(/*polls_leaders=*/false).phase == "finished";
    };
    for (int count = 0; count < 300 && std::ranges::none_of(machines_, is_lingering); ++count) {
      RunUntil([] { return false; }, 100ms);
    }
  }

  void SetDiskDelay(Duration delay) {
    const std::string site = random_.DrawElement(machines_)->worker.site;
    for (Machine* machine : machines_) {
      if (machine->worker.site == site) machine->disk_delay = delay;
    }
  }

  void RunUntilCommit(Step step) {
    if (RunUntil([&] { return cluster_.checker().GetCommitStep() >= step; }, kProgressTimeout)) {
      return;
    }
    throw Violation("no fault remains, but step {} is not committed", step);
  }

  void RunUntilFinalCommit() { RunUntilCommit(cluster_.oracle().GetFinalStep()); }

  void StartWorkers(double probability) {
    for (Machine* machine : machines_) {
      if (machine->process || !random_.DrawBool(probability)) continue;
      loss_times_.erase(machine);
      cluster_.StartWorker(*machine);
    }
  }

  void RepairFaults() {
    cluster_.HealNetwork();
    for (Machine* machine : machines_) cluster_.SetPaused(*machine, false);
    StartWorkers(1);
  }

  // Pins a step, and forks the run, perhaps before that step and while a site is away.
  void SteerRun() {
    RunUntilCommit(Step(random_.DrawInteger<int64_t>(1, cluster_.oracle().GetFinalStep().value())));
    PinStoredStep();
    if (random_.DrawBool(0.3)) InjectFault(EndFault::kKillSite);
    RunBriefly();
    if (CreateFork()) {
      StartWorkers(1);
      Machine& contact = *random_.DrawElement(machines_);
      while (contact.run_index < cluster_.GetRunCount() - 1) {
        RunUntil([] { return false; }, 100ms);
        cluster_.StartWorker(contact);
        cluster_.AnnounceFork(contact);
      }
    }
    RepairFaults();
  }

  // Half of the forks abandon the last pinned step.
  bool CreateFork() {
    if (pinned_steps_.empty() || pinned_steps_.back() < Step(2) ||
        pinned_steps_.back() > cluster_.checker().GetCommitStep() || random_.DrawBool(0.5)) {
      return CreateRandomFork(cluster_);
    }
    const int run_count = cluster_.GetRunCount();
    const Step step = pinned_steps_.back() - 1;
    cluster_.CreateFork(run_count - 1, step,
                        {fmt::format("training.steps={}", step + 2),
                         fmt::format("optimizer.learning_rate={}", 0.001 * run_count)});
    return true;
  }

  void PinStoredStep() {
    Machine& machine = *random_.DrawElement(machines_);
    const Step log_end = cluster_.GetRun(machine.run_index).checker->GetLogEnd(machine);
    std::vector<CheckpointEntry> entries =
        StoreReader(machine.disk, kStateDirectory).ListCheckpoints();
    std::erase_if(entries, [&](const CheckpointEntry& entry) { return entry.info.step > log_end; });
    if (entries.empty()) return;
    cluster_.PinStep(machine, pinned_steps_.emplace_back(random_.DrawElement(entries).info.step));
  }

  void RecordDataLoss() {
    for (const Machine* machine : machines_) {
      if (machine->process) loss_times_[machine] = world_.queue.GetTime();
    }
  }

  void LoseCheckpoint(Machine& machine) {
    cluster_.KillWorker(machine);
    const std::vector<CheckpointFile> files =
        StoreReader(machine.disk, kStateDirectory).ListAllCheckpointFiles();
    if (files.empty()) return;
    FakeFileSystem::Image image = machine.disk.GetImage();
    const std::string path = random_.DrawElement(files).path;
    if (random_.DrawBool(0.5)) {
      image.erase(path);
    } else {
      image.at(path).back() ^= 1;
    }
    cluster_.ReplaceDisk(machine, image);
  }

  // Leaves a step only on `holder`, and restarts all others.
  void LoseOnlyHolder(Machine& holder) {
    const std::vector<CheckpointEntry> entries =
        StoreReader(holder.disk, kStateDirectory).ListCheckpoints();
    if (entries.empty()) return;
    cluster_.KillWorker(holder);
    const MachineList others =
        cluster_.ListMachines([&](const Machine& machine) { return &machine != &holder; });
    LoseStep(others, entries.front().info.step);
    for (Machine* machine : others) {
      loss_times_.erase(machine);
      cluster_.StartWorker(*machine);
    }
    RunUntil([] { return false; }, 40s);
  }

  void LoseStep(const MachineList& machines, Step step) {
    for (Machine* machine : machines) {
      cluster_.KillWorker(*machine);
      FakeFileSystem::Image image = machine->disk.GetImage();
      for (const CheckpointFile& file :
           StoreReader(machine->disk, kStateDirectory).ListAllCheckpointFiles()) {
        if (file.step == step) image.erase(file.path);
      }
      cluster_.ReplaceDisk(*machine, image);
    }
  }

  void InjectFault(EndFault fault) {
    Machine& victim = *random_.DrawElement(machines_);
    const MachineList site_machines = cluster_.ListMachines(
        [&](const Machine& machine) { return machine.worker.site == victim.worker.site; });
    switch (fault) {
      case EndFault::kEmptySite:
        // The other sites keep the roster, without which no worker could miss an absent holder.
        if (!emptied_site_) emptied_site_ = victim.worker.site;
        if (victim.worker.site != emptied_site_ || site_machines == machines_) return;
        for (Machine* machine : site_machines) cluster_.ReplaceDisk(*machine, {});
        return RecordDataLoss();
      case EndFault::kLoseFile:
        LoseCheckpoint(victim);
        return RecordDataLoss();
      case EndFault::kLosePinnedStep:
        if (pinned_steps_.empty()) return;
        LoseStep(site_machines, random_.DrawElement(pinned_steps_));
        return RecordDataLoss();
      case EndFault::kLoseOnlyHolder:
        return LoseOnlyHolder(victim);
      case EndFault::kKillSite:
        for (Machine* machine : site_machines) cluster_.KillWorker(*machine);
        return;
      case EndFault::kPause:
        return LoseDataDuringPause(victim);
      case EndFault::kIsolateSite:
        return cluster_.IsolateSite(victim.worker.site);
      case EndFault::kRestartFinished:
        return StartWorkers(1);
      case EndFault::kPin:
        return PinStoredStep();
    }
  }

  void LoseDataDuringPause(Machine& machine) {
    cluster_.SetPaused(machine, true);
    InjectFault(random_.DrawElement<EndFault>({EndFault::kEmptySite, EndFault::kLoseFile}));
    StartWorkers(random_.DrawElement<double>({0, 1}));
    RunUntil([] { return false; }, random_.DrawElement<Duration>({2s, 2 * kMaxEvidenceAge}));
    cluster_.SetPaused(machine, false);
  }

  Cluster& cluster_;
  World& world_ = cluster_.world();
  SeededRandom& random_ = world_.random;
  const MachineList machines_ = cluster_.ListMachines();
  std::set<const Machine*> checked_machines_;  // Their present outcomes have been checked.
  std::map<const Machine*, Time> loss_times_;  // Of the last loss of data during each process.
  std::vector<Step> pinned_steps_;
  std::optional<std::string> emptied_site_;
};

}  // namespace

void RunEndCampaign(Cluster& cluster) { EndCampaign(cluster).Run(); }

}  // namespace farpipe::simulation
