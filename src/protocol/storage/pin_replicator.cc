#include "protocol/storage/pin_replicator.h"

#include "store/store.h"

namespace farpipe {
namespace {

// A worker ignores the sessions of the joiners that it refers to another.
constexpr Duration kPinRefreshInterval = seconds(30);

}  // namespace

void PinReplicator::ResetOutdatedStages() {
  const size_t count = context_.pins.entries().size();
  if (std::exchange(current_count_, count) == count) return;
  held_stages_.clear();
  has_changed_ = true;
}

void PinReplicator::AddHeldStages(Step step, const std::set<Stage>& stages) {
  for (const Stage stage : stages) has_changed_ |= held_stages_[step].insert(stage).second;
}

std::set<Step> PinReplicator::ListIncompleteSteps() const {
  std::set<Step> steps;
  for (const Step step : context_.pins.steps()) {
    const std::set<Stage>* stages = FindOrNull(held_stages_, step);
    if (stages == nullptr || std::ssize(*stages) < context_.GetStageCount()) steps.insert(step);
  }
  return steps;
}

void PinReplicator::OnUpdate(const PinUpdate& update) {
  context_.pins.Merge(update.pins);
  if (update.pins != context_.pins.entries()) return;
  shared_count_ = update.pins.size();
  ResetOutdatedStages();
  for (const auto& [step, stages] : update.held_stages) AddHeldStages(step, stages);
}

void PinReplicator::PublishPins() {
  const PinSet& pins = context_.pins.entries();
  const std::set<WorkerName> new_peers = std::exchange(new_peers_, {});
  if (pins.empty()) return;
  const bool is_due = std::exchange(has_changed_, false) || context_.now >= next_refresh_time_;
  if (is_due) next_refresh_time_ = context_.now + kPinRefreshInterval;
  if (!is_due && new_peers.empty()) return;
  for (const WorkerName& peer : overlay_.ListNeighbors()) {
    if (is_due || new_peers.contains(peer)) overlay_.Send(peer, PinUpdate{pins, held_stages_});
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

void PinReplicator::SynchronizeDisk(const WorkerRoster& roster) {
  const bool has_new_pins = stored_count_ < context_.pins.entries().size();
  SharedPins shared_pins{shared_count_, ListIncompleteSteps()};
  if (!shared_pins.incomplete_steps.empty() && ReachesAllDisks(roster))
    shared_pins.surveyed_count = current_count_;
  const bool is_newly_shared =
      (shared_count_ == current_count_ && shared_pins != stored_shared_pins_) ||
      shared_pins.surveyed_count != stored_shared_pins_.surveyed_count;
  if (!disk_.IsOpen() || is_busy_ || !disk_.IsRetryDue() ||
      !(needs_reload_ || has_new_pins || is_newly_shared)) {
    return;
  }
  is_busy_ = true;
  needs_reload_ = false;
  disk_.Submit(
      [this, new_pins = has_new_pins ? context_.pins.entries() : PinSet(), is_newly_shared,
       shared_pins](Store& store) {
        RetentionFiles files = store.GetRetentionFiles();
        files.AddPins(new_pins);
        if (is_newly_shared) files.WriteSharedPins(shared_pins);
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
  if (stored_count_ == current_count_ && disk_.GetError().empty()) {
    for (const Step step : ListIncompleteSteps())
      AddHeldStages(step, checkpoints_.ListStoredStages(step));
  }
  PublishPins();
  SynchronizeDisk(roster);
}

}  // namespace farpipe
