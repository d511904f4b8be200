#pragma once

#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// Keeps Context::pins equal to the pins on this worker's disk and to those of its neighbours. So a
// pin outlasts every worker that it was given to.
class PinReplicator {
 public:
  PinReplicator(Context& context, Overlay& overlay, Disk& disk)
      : context_(context), overlay_(overlay), disk_(disk) {}

  void OnSessionOpened(const WorkerName& peer) { new_peers_.insert(peer); }
  void OnUpdate(const PinUpdate& update);
  // `farpipe pin` writes to the disk at any time.
  void Reload() { needs_reload_ = true; }
  void ReplicatePins();
  // Whether the disk is being read, or is receiving pins.
  bool IsBusy() const { return is_busy_; }

 private:
  void PublishPins();
  void SynchronizeDisk();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  bool needs_reload_ = true;
  bool is_busy_ = false;
  // Pins are only added, so their count identifies a version.
  size_t stored_count_ = 0;
  size_t published_count_ = 0;
  size_t shared_count_ = 0;  // A neighbour has reported this version.
  size_t stored_shared_count_ = 0;
  std::set<WorkerName> new_peers_;
  Time next_refresh_time_ = Time::min();
};

}  // namespace farpipe
