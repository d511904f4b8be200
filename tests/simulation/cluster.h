#pragma once

#include <deque>

#include "simulation/basic_cluster.h"
#include "simulation/simulated_run.h"
#include "simulation/work_meter.h"

namespace farpipe::simulation {

// After this long without a fault, workers must know every worker that they can reach. It covers
// the dialer's backoff and the time for which a disk error is remembered.
inline constexpr Duration kSettlingTime = 10s;

// A simulated run: machines, their network, the faults that can strike them, and the safety checks.
// A scenario alternates between injecting faults and letting time pass. Every method that
// lets time pass throws Violation if a safety check fails.
class Cluster : public BasicCluster {
 public:
  // Creates the machines of `scenario.config.cluster`, without starting their workers.
  Cluster(Scenario scenario, const Oracle& oracle, uint64_t seed,
          TraceLevel trace_level = TraceLevel::kNone);

  // Like RunUntil, unless the computation itself does not fit in `timeout`. The wait goes on only
  // while new jobs of `machines` (see WorkMeter) have filled 80% of it, and all but `timeout` of
  // it.
  bool RunUntilStalled(const std::function<bool()>& is_done, Duration timeout,
                       const MachineList& machines);
  // Throws Violation unless `step` is committed within `timeout`.
  void RunUntilCommit(Step step, Duration timeout = 600s);

  // Each does nothing to a machine to which it does not apply.
  void StartWorker(Machine& machine);
  void StartAllWorkers();
  void KillWorker(Machine& machine);
  // As SIGTERM. The process ends by itself.
  void DrainWorker(Machine& machine);
  void CutPower(Machine& machine);
  void RetireMachine(Machine& machine, bool has_power);
  void SetPaused(Machine& machine, bool is_paused);
  void JumpClock(Machine& machine, Duration jump);
  void SetDiskFault(Machine& machine, DiskFault fault);
  // Kills the worker. An empty image is a wiped disk, and an earlier one is a stale disk.
  void ReplaceDisk(Machine& machine, const FakeFileSystem::Image& image);
  // Truncates or flips a bit of a random file. The files that a running worker is appending to
  // are spared: its commit log and its partial checkpoints.
  void DamageFile(Machine& machine);
  // Drops the packets from each of `sources` to each of `targets`.
  void CutPaths(const MachineList& sources, const MachineList& targets);
  void IsolateSite(const std::string& site);
  void BlockInbound(Machine& machine);
  void HealNetwork();
  void ResetSession(Machine& machine);
  // Records a fault that was injected through network().
  void RecordFault(std::string_view subject, std::string_view description);

  // Forks `step` of the run at `run_index`, which has committed it. No worker knows the fork yet.
  // It lists the abandoned steps on the disks of the running workers.
  void CreateFork(int run_index, Step step, const std::vector<std::string>& overrides);
  // Tells a running worker the newest fork, as `farpipe fork` does.
  void AnnounceFork(Machine& machine);
  // As `farpipe pin` on the directory of a running worker, for a step that its run has committed.
  void PinStep(Machine& machine, Step step);
  // See SimulatedRun::faulty_definition. It applies to the newest fork.
  void SetFaultyDefinition(std::shared_ptr<const RunDefinition> definition) {
    runs_.back().faulty_definition = std::move(definition);
  }
  // `listener` gets each event of every worker.
  void SetEventListener(std::function<void(const Machine&, const Event&)> listener) {
    event_listener_ = std::move(listener);
  }
  int GetRunCount() const { return static_cast<int>(runs_.size()); }
  const SimulatedRun& GetRun(int run_index) const { return runs_.at(run_index); }

  // The connected components of the machines whose worker runs, and is not about to exit
  // because it cannot open its store.
  std::vector<MachineList> ListComponents();
  void TraceStatus();

  // Both are those of the newest fork.
  SafetyChecker& checker() { return *runs_.back().checker; }
  const Oracle& oracle() const { return *runs_.back().oracle; }

 private:
  void OnEvent(Machine& machine, const Event& event) override;
  void OnJobStarted(Machine& machine, const JobLabel& label, Duration duration) override;
  void OnDiskJobEnded(Machine& machine) override;
  void OnRunRequired(Machine& machine, int run_index) override;
  void OnOutcome(Machine& machine, const NodeOutcome& outcome) override;

  // Unlike a fault of the network, it excuses nothing among the other machines.
  void RecordMachineFault(Machine& machine, std::string_view description);
  void StartProcess(Machine& machine, int run_index, const ReplayState& replay);
  std::shared_ptr<const RunDefinition> GetDefinition(const Machine& machine, int run_index) const;
  void EndProcess(Machine& machine, bool has_power);
  bool CanDial(const Machine& source, const Machine& target) const;
  MachineList ListSettledPeers(const Machine& machine);

  SafetyChecker& AddRun(SimulatedRun run);
  // Returns whether the workers open a session. Otherwise one of them switches to the other's run.
  bool OnHandshake(Machine& source, Machine& target);
  // Restarts a running worker, if that run and state are later than its own.
  void SwitchRun(Machine& machine, int run_index, const ReplayState& replay);
  void ScheduleSwitch(Machine& machine, int run_index, const ReplayState& replay);
  // Returns the newest run that the disk records, or nothing if that record is damaged.
  std::optional<int> ReadRecordedRun(Machine& machine) const;
  // Both pass the disk to the checker of the run that it holds.
  void CheckDisk(Machine& machine);
  void CheckReplacedDisk(Machine& machine);
  // Returns the checkpoints on the disk that the newest run of `history` has abandoned.
  static std::vector<CheckpointFile> ListAbandonedFiles(Machine& machine,
                                                        const RunHistory& history);
  // Sets `unlisted_files_` for a process that starts in the run at `run_index`.
  void RecordUnlistedFiles(Machine& machine, int run_index);
  // Throws Violation if one of them is gone although no later run has committed its step.
  void CheckUnlistedFiles(Machine& machine);

  ExemptionChecker exemptions_{world_};
  std::deque<SimulatedRun> runs_;
  std::map<const Machine*, std::vector<CheckpointFile>> unlisted_files_;
  std::function<void(const Machine&, const Event&)> event_listener_;
  Time settled_time_{0};
  std::optional<WorkMeter> work_meter_;  // During RunUntilStalled.
};

}  // namespace farpipe::simulation
