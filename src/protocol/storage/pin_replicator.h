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

  // Runs on the disk thread, in the job that opens `store`. ReplicatePins repeats a failed read.
  Completion LoadPins(Store& store);
  void OnSessionOpened(const WorkerName& peer);
  void OnUpdate(const WorkerName& peer, const PinUpdate& update);
  void ReplicatePins();

  // Whether every neighbour has sent its pins, which include those made while this worker was away.
  // Only the workers of a fork send an empty set.
  bool HasPinsOfNeighbors() const;
  // Whether the disk is being read, or is receiving pins.
  bool IsBusy() const { return is_busy_; }

 private:
  void PublishPins();
  void StorePins();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  bool is_busy_ = false;
  PinSet stored_pins_;
  size_t published_count_ = 0;  // Pins are only added, so their count identifies a version.
  std::set<WorkerName> new_peers_;
  std::set<WorkerName> reporting_peers_;  // Those that have sent their pins in their last session.
  Time next_check_time_ = Time::min();    // Of the files of `stored_pins_`.
  Time next_refresh_time_ = Time::min();
};

}  // namespace farpipe
