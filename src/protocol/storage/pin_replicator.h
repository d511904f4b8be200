#pragma once

#include "protocol/membership/overlay.h"
#include "protocol/membership/worker_roster.h"
#include "protocol/storage/checkpoint_manager.h"
#include "store/retention_files.h"

namespace farpipe {

// Keeps Context::pins equal to the pins on this worker's disk and to those of its neighbours. So a
// pin outlasts every worker that it was given to.
class PinReplicator {
 public:
  PinReplicator(Context& context, Overlay& overlay, Disk& disk,
                const CheckpointManager& checkpoints)
      : context_(context), overlay_(overlay), disk_(disk), checkpoints_(checkpoints) {}

  void OnSessionOpened(const WorkerName& peer) { new_peers_.insert(peer); }
  void OnUpdate(const PinUpdate& update);
  // `farpipe pin` writes to the disk at any time.
  void Reload() { needs_reload_ = true; }
  void ReplicatePins(const WorkerRoster& roster);
  // Whether the disk is being read, or is receiving pins.
  bool IsBusy() const { return is_busy_; }

 private:
  using StagesByStep = std::map<Step, std::set<Stage>>;

  // Drops what the workers have reported if the pins have changed.
  void ResetOutdatedStages();
  void AddStages(Step step, const std::set<Stage>& stages, StagesByStep& reported_stages);
  void AddStoringWorker(const WorkerName& worker);
  // The pinned steps of which `reported_stages` lacks a stage.
  std::set<Step> ListIncompleteSteps(const StagesByStep& reported_stages) const;
  // See SharedPins::missing_steps.
  std::set<Step> SurveyMissingSteps(const WorkerRoster& roster);
  void PublishPins();
  void SynchronizeDisk(const WorkerRoster& roster);
  // Whether every worker that may store a pinned step can report it.
  bool ReachesAllDisks(const WorkerRoster& roster) const;

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  const CheckpointManager& checkpoints_;
  bool needs_reload_ = true;
  bool is_busy_ = false;
  // Pins are only added, so their count identifies a version.
  size_t stored_count_ = 0;
  size_t current_count_ = 0;
  size_t shared_count_ = 0;  // Another worker has stored this version.
  SharedPins stored_shared_pins_;
  // See PinUpdate.
  StagesByStep held_stages_;
  StagesByStep existing_stages_;
  std::set<WorkerName> storing_workers_;
  std::optional<Time> survey_start_time_;  // Since then, all disks have been reachable.
  bool has_changed_ = false;
  std::set<WorkerName> new_peers_;
  Time next_refresh_time_ = Time::min();
};

}  // namespace farpipe
