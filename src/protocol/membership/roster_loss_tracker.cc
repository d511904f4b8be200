#include "protocol/membership/roster_loss_tracker.h"

#include <algorithm>
#include <utility>

namespace farpipe {

RosterLossTracker::LossState& RosterLossTracker::AddLoss(const RosterLoss& loss, bool was_known) {
  const Time loss_time = context_.now - milliseconds(loss.age_ms);
  auto [entry, is_new] = losses_.try_emplace(loss.name);
  LossState& state = entry->second;
  if (is_new || HasExpired(state)) {
    state = {.loss_time = loss_time, .was_known = was_known};
    ++version_;
  }
  state.loss_time = std::min(state.loss_time, loss_time);
  if (loss.is_repaired) MarkRepaired(state);
  return state;
}

void RosterLossTracker::MarkRepaired(LossState& state) {
  if (!std::exchange(state.is_repaired, true)) ++version_;
}

bool RosterLossTracker::WasKnown(const WorkerName& name) const {
  return name != context_.GetName() && is_known_(name);
}

void RosterLossTracker::RestoreLosses(const std::vector<RosterLoss>& losses) {
  for (const RosterLoss& loss : losses) AddLoss(loss, /*was_known=*/false);
}

void RosterLossTracker::RestoreOwnLoss(int64_t age_ms) {
  context_.has_lost_roster = true;
  AddLoss({context_.GetName(), age_ms}, /*was_known=*/false);
}

void RosterLossTracker::MergeLosses(const std::vector<RosterLoss>& losses) {
  for (const RosterLoss& loss : losses) {
    const uint64_t previous_version = version_;
    LossState& state = AddLoss(loss, WasKnown(loss.name));
    // A reachable worker may be an empty one that has taken the name since, so its record decides.
    if (version_ != previous_version && state.was_known &&
        membership_.FindReachable(loss.name) == nullptr) {
      MarkRepaired(state);
    }
  }
}

void RosterLossTracker::TrackRecords() {
  const auto track_record = [this](const WorkerInfo& worker) {
    if (!worker.GetDirectoryReport().has_lost_roster || worker.name == context_.GetName()) return;
    LossState& state = AddLoss({worker.name}, WasKnown(worker.name));
    if (state.was_known) MarkRepaired(state);
  };
  if (std::exchange(membership_version_, membership_.GetVersion()) != membership_.GetVersion()) {
    for (const WorkerInfo* worker : membership_.ListReachable()) track_record(*worker);
    for (const WorkerInfo* worker : membership_.ListUnreachable()) {
      if (!losses_.contains(worker->name)) track_record(*worker);  // It may outlast the loss.
    }
  }
  if (const LossState* own_loss = FindOrNull(losses_, context_.GetName())) {
    context_.has_lost_roster &= !own_loss->is_repaired && !HasExpired(*own_loss);
  } else if (context_.has_lost_roster) {
    RestoreOwnLoss(0);
  }
}

std::vector<RosterLoss> RosterLossTracker::ListLosses() const {
  std::vector<RosterLoss> losses;
  for (const auto& [name, state] : losses_) {
    if (HasExpired(state)) continue;
    losses.push_back({name, (context_.now - state.loss_time) / milliseconds(1), state.is_repaired});
  }
  return losses;
}

}  // namespace farpipe
