#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

struct RosterEntry {
  WorkerName name;
  Stage stage;
  std::string site;
  std::string address;
  std::vector<Stage> hosted_stages;  // Not stored, because they change often.
  int64_t absence_ms = 0;            // At least; the time between two processes does not count.
  FARPIPE_MESSAGE(RosterEntry, name, stage, site, address, hosted_stages, absence_ms)
};

// The workers that belong to the run, for its status. Peers send only the records of reachable
// workers, so a restarted worker knows the others from its disk alone.
class WorkerRoster {
 public:
  WorkerRoster(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  void RestoreEntries(const std::vector<RosterEntry>& entries);
  std::vector<RosterEntry> ListEntriesToStore() const;
  void UpdateAbsences();
  // Omits the workers that have been replaced or retired, unless their stage has no replica.
  std::vector<RosterEntry> ListAbsentWorkers() const;

 private:
  const Context& context_;
  const Membership& membership_;
  std::vector<RosterEntry> restored_entries_;  // Those of which the membership has no record.
  std::map<WorkerName, Time> loss_times_;
};

}  // namespace farpipe
