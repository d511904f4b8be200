#include "protocol/storage/pin_replicator.h"

#include "store/store.h"

namespace farpipe {
namespace {

// A worker ignores the sessions of the joiners that it refers to another.
constexpr Duration kPinRefreshInterval = seconds(30);
// The time for the pins to reach every worker, and for PinUpdate::existing_stages to return.
constexpr Duration kSurveyDuration = seconds(2);
// Of two workers, one is not the receiver.
constexpr size_t kMaxStoringWorkerCount = 2;

}  // namespace

void PinReplicator::ResetOutdatedStages() {
  const size_t count = context_.pins.entries().size();
  if (std::exchange(current_count_, count) == count) return;
  held_stages_.clear();
  existing_stages_.clear();
  storing_workers_.clear();
  survey_start_time_.reset();
  has_changed_ = true;
}

void PinReplicator::AddStages(Step step, const std::set<Stage>& stages,
                              StagesByStep& reported_stages) {
  for (const Stage stage : stages) has_changed_ |= reported_stages[step].insert(stage).second;
}

void PinReplicator::AddStoringWorker(const WorkerName& worker) {
  if (worker != context_.GetName()) shared_count_ = current_count_;
  if (storing_workers_.size() < kMaxStoringWorkerCount) {
    has_changed_ |= storing_workers_.insert(worker).second;
  }
}

std::set<Step> PinReplicator::ListIncompleteSteps(const StagesByStep& reported_stages) const {
  std::set<Step> steps;
  for (const Step step : context_.pins.steps()) {
    const std::set<Stage>* stages = FindOrNull(reported_stages, step);
    if (stages == nullptr || std::ssize(*stages) < context_.GetStageCount()) steps.insert(step);
  }
  return steps;
}

void PinReplicator::OnUpdate(const PinUpdate& update) {
  context_.pins.Merge(update.pins);
  if (update.pins != context_.pins.entries()) return;
  ResetOutdatedStages();
  for (const auto& [step, stages] : update.held_stages) AddStages(step, stages, held_stages_);
  for (const auto& [step, stages] : update.existing_stages)
    AddStages(step, stages, existing_stages_);
  for (const WorkerName& worker : update.storing_workers) AddStoringWorker(worker);
}

void PinReplicator::PublishPins() {
  const PinSet& pins = context_.pins.entries();
  const std::set<WorkerName> new_peers = std::exchange(new_peers_, {});
  if (pins.empty()) return;
  const bool is_due = std::exchange(has_changed_, false) || context_.now >= next_refresh_time_;
  if (is_due) next_refresh_time_ = context_.now + kPinRefreshInterval;
  if (!is_due && new_peers.empty()) return;
  for (const WorkerName& peer : overlay_.ListNeighbors()) {
    if (is_due || new_peers.contains(peer))
      overlay_.Send(peer, PinUpdate{pins, held_stages_, existing_stages_, storing_workers_});
  }
}

bool PinReplicator::ReachesAllDisks(const WorkerRoster& roster) const {
  const Membership& membership = overlay_.membership();
  const auto& workers = membership.ListReachable();
  if (shared_count_ != current_count_ && workers.size() > 1) return false;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (membership.FindLeader(stage) == nullptr) return false;
  }
  return roster.ListAbsentWorkers().empty() &&
         std::ranges::all_of(workers, [](const WorkerInfo* worker) {
           return worker->ready && worker->disk_error.empty();
         });
}

std::set<Step> PinReplicator::SurveyMissingSteps(const WorkerRoster& roster) {
  std::set<Step> steps = ListIncompleteSteps(existing_stages_);
  if (steps.empty() || !ReachesAllDisks(roster)) {
    survey_start_time_.reset();
    return {};
  }
  if (!survey_start_time_) survey_start_time_ = context_.now;
  if (context_.now < *survey_start_time_ + kSurveyDuration) steps.clear();
  return steps;
}

void PinReplicator::SynchronizeDisk(const WorkerRoster& roster) {
  const bool has_new_pins = stored_count_ < context_.pins.entries().size();
  SharedPins shared_pins{shared_count_, ListIncompleteSteps(held_stages_),
                         SurveyMissingSteps(roster)};
  if (!shared_pins.missing_steps.empty()) shared_pins.surveyed_count = current_count_;
  const bool is_newly_shared =
      (shared_count_ == current_count_ && shared_pins != stored_shared_pins_) ||
      shared_pins.surveyed_count != stored_shared_pins_.surveyed_count;
  if (!disk_.IsOpen() || is_busy_ || !disk_.IsRetryDue() ||
      !(needs_reload_ || has_new_pins || is_newly_shared)) {
    return;
  }
  is_busy_ = true;
  needs_reload_ = false;
  // `farpipe pin` may have added other entries to the disk, so a count does not identify these.
  SharedPins written_pins = shared_pins;
  if (is_newly_shared) written_pins.entries = context_.pins.entries();
  disk_.Submit(
      [this, new_pins = has_new_pins ? context_.pins.entries() : PinSet(), is_newly_shared,
       shared_pins, written_pins](Store& store) {
        RetentionFiles files = store.GetRetentionFiles();
        files.AddPins(new_pins);
        if (is_newly_shared) files.WriteSharedPins(written_pins);
        return Completion([this, stored = files.ReadPins(), is_newly_shared, shared_pins] {
          is_busy_ = false;
          stored_count_ = stored.size();
          if (is_newly_shared) stored_shared_pins_ = shared_pins;
          context_.pins.Merge(stored);
        });
      },
      [this](const std::string& error) {
        is_busy_ = false;
        needs_reload_ = true;
        disk_.ReportWriteError(error);
      });
}

void PinReplicator::ReplicatePins(const WorkerRoster& roster) {
  ResetOutdatedStages();
  for (const Step step : ListIncompleteSteps(existing_stages_))
    AddStages(step, checkpoints_.ListFileStages(step), existing_stages_);
  if (current_count_ > 0 && stored_count_ == current_count_ && disk_.GetError().empty()) {
    AddStoringWorker(context_.GetName());
    for (const Step step : ListIncompleteSteps(held_stages_))
      AddStages(step, checkpoints_.ListStoredStages(step), held_stages_);
  }
  PublishPins();
  SynchronizeDisk(roster);
}

}  // namespace farpipe
