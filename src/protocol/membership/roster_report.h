#pragma once

#include <set>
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
  bool has_left_concurrently = false;  // See RosterEntry::has_left_concurrently.
  FARPIPE_FIELDS(name, address, was_met, has_left, is_second_hand, has_left_concurrently)
};

// What one worker knows about the members of its run. See ForkQuorum.
struct RosterReport {
  std::vector<KnownWorker> workers;  // Without the reporter.
  bool is_restored = false;          // `workers` includes the roster of its state directory.
  bool has_stored_roster = false;    // That roster was not empty at its start.
  bool is_running = false;           // It has joined its run, and is not paused.
  bool is_advancing = false;         // Its side has every stage, and no commit is overdue.
  bool is_lost = false;              // See Context::has_lost_roster.
  std::set<WorkerName> lost_names;   // Of each RosterLoss that is not repaired.
  // The workers whose RosterLoss, if they have one, `workers` makes up for.
  std::set<WorkerName> covered_names;
  FARPIPE_FIELDS(workers, is_restored, has_stored_roster, is_running, is_advancing, is_lost,
                 lost_names, covered_names)
};

}  // namespace farpipe
