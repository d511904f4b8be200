#include "protocol/storage/pin_replicator.h"

#include "store/store.h"

namespace farpipe {
namespace {

// A worker ignores the sessions of the joiners that it refers to another.
constexpr Duration kPinRefreshInterval = seconds(30);

}  // namespace

void PinReplicator::OnUpdate(const PinUpdate& update) {
  context_.pins.Merge(update.pins);
  if (update.pins == context_.pins.entries()) shared_count_ = update.pins.size();
}

void PinReplicator::PublishPins() {
  const PinSet& pins = context_.pins.entries();
  const std::set<WorkerName> new_peers = std::exchange(new_peers_, {});
  if (pins.empty()) return;
  const bool is_due = std::exchange(published_count_, pins.size()) != pins.size() ||
                      context_.now >= next_refresh_time_;
  if (is_due) next_refresh_time_ = context_.now + kPinRefreshInterval;
  if (!is_due && new_peers.empty()) return;
  for (const WorkerName& peer : overlay_.ListNeighbors()) {
    if (is_due || new_peers.contains(peer)) overlay_.Send(peer, PinUpdate{pins});
  }
}

void PinReplicator::SynchronizeDisk() {
  const bool has_new_pins = stored_count_ < context_.pins.entries().size();
  const bool is_newly_shared = stored_shared_count_ < shared_count_;
  if (!disk_.IsOpen() || is_busy_ || !disk_.IsRetryDue() ||
      !(needs_reload_ || has_new_pins || is_newly_shared)) {
    return;
  }
  is_busy_ = true;
  needs_reload_ = false;
  disk_.Submit(
      [this, new_pins = has_new_pins ? context_.pins.entries() : PinSet(), is_newly_shared,
       shared_count = shared_count_](Store& store) {
        RetentionFiles files = store.GetRetentionFiles();
        files.AddPins(new_pins);
        if (is_newly_shared) files.WriteSharedPinCount(shared_count);
        return Completion([this, stored = files.ReadPins(), shared_count] {
          is_busy_ = false;
          stored_count_ = stored.size();
          stored_shared_count_ = shared_count;
          context_.pins.Merge(stored);
        });
      },
      [this](const std::string& error) {
        is_busy_ = false;
        needs_reload_ = true;
        disk_.ReportWriteError(error);
      });
}

void PinReplicator::ReplicatePins() {
  PublishPins();
  SynchronizeDisk();
}

}  // namespace farpipe
