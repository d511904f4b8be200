#pragma once

#include <string>
#include <vector>

#include "base/serialize.h"
#include "protocol/host.h"

namespace farpipe {

struct KnownWorker {
  WorkerName name;
  std::string address;          // Empty if the reporter's state directory is a copy, or has moved.
  bool was_met = false;         // It has been reachable since the reporter's start.
  bool has_left = false;        // See RosterEntry::has_left.
  bool is_second_hand = false;  // See RosterEntry::is_second_hand.
  FARPIPE_FIELDS(name, address, was_met, has_left, is_second_hand)
};

// What one worker knows about the members of its run. See ForkQuorum.
struct RosterReport {
  std::vector<KnownWorker> workers;  // Without the reporter.
  bool is_restored = false;          // `workers` includes the roster of its state directory.
  bool has_stored_roster = false;    // That roster was not empty at its start.
  bool is_running = false;           // It has joined its run, and is not paused.
  bool is_advancing = false;         // Its side has every stage, and no commit is overdue.
  bool is_lost = false;              // `workers` may be incomplete. See WorkerRoster::GetLossAge.
  bool has_commit = false;
  FARPIPE_FIELDS(workers, is_restored, has_stored_roster, is_running, is_advancing, is_lost,
                 has_commit)
};

}  // namespace farpipe
