#include "protocol/storage/pin_replicator.h"

#include "store/store.h"

namespace farpipe {
namespace {

// A worker ignores the sessions of the joiners that it refers to another.
constexpr Duration kPinRefreshInterval = seconds(30);
// The file of a pin may be deleted while the worker runs.
constexpr Duration kPinCheckInterval = seconds(5);
// Each pin costs an fsync, and commits wait behind the job.
constexpr size_t kMaxPinsPerJob = 8;

}  // namespace

Completion PinReplicator::LoadPins(Store& store) try {
  return [this, pins = store.ReadPins()] {
    stored_pins_ = pins;
    next_check_time_ = context_.now + kPinCheckInterval;
    context_.pins.Merge(pins);
    context_.pins.MarkLoaded();
  };
} catch (const Error& error) {
  return [this, message = std::string(error.what())] { disk_.ReportWriteError(message); };
}

void PinReplicator::OnSessionOpened(const WorkerName& peer) {
  new_peers_.insert(peer);
  reporting_peers_.erase(peer);
}

void PinReplicator::OnUpdate(const WorkerName& peer, const PinUpdate& update) {
  context_.pins.Merge(update.pins);
  reporting_peers_.insert(peer);
}

bool PinReplicator::HasPinsOfNeighbors() const {
  return std::ranges::all_of(overlay_.ListNeighbors(), [this](const WorkerName& peer) {
    return reporting_peers_.contains(peer);
  });
}

void PinReplicator::PublishPins() {
  if (!disk_.IsReady()) return;
  const PinSet& pins = context_.pins.entries();
  const std::set<WorkerName> new_peers = std::exchange(new_peers_, {});
  if (pins.empty() && context_.options.history.empty()) return;
  const bool is_due = std::exchange(published_count_, pins.size()) != pins.size() ||
                      context_.now >= next_refresh_time_;
  if (is_due) next_refresh_time_ = context_.now + kPinRefreshInterval;
  if (!is_due && new_peers.empty()) return;
  for (const WorkerName& peer : overlay_.ListNeighbors()) {
    if (is_due || new_peers.contains(peer)) overlay_.Send(peer, PinUpdate{pins});
  }
}

void PinReplicator::StorePins() {
  const PinSet& pins = context_.pins.entries();
  const bool needs_load =
      !context_.pins.IsLoaded() || (!stored_pins_.empty() && context_.now >= next_check_time_);
  if (!disk_.IsOpen() || is_busy_ || !disk_.IsRetryDue() ||
      (!needs_load && stored_pins_.size() == pins.size())) {
    return;
  }
  PinSet new_pins;
  for (auto pin = pins.begin(); pin != pins.end() && new_pins.size() < kMaxPinsPerJob; ++pin) {
    if (!stored_pins_.contains(*pin)) new_pins.insert(*pin);
  }
  is_busy_ = true;
  disk_.Submit(
      [this, new_pins, needs_load](Store& store) -> Completion {
        store.GetRetentionFiles().AddPins(new_pins);
        return [this, new_pins, on_loaded = needs_load ? LoadPins(store) : Completion()] {
          is_busy_ = false;
          stored_pins_.insert(new_pins.begin(), new_pins.end());
          if (on_loaded) on_loaded();
        };
      },
      [this](const std::string& error) {
        is_busy_ = false;
        disk_.ReportWriteError(error);
      });
}

void PinReplicator::ReplicatePins() {
  PublishPins();
  StorePins();
}

}  // namespace farpipe
