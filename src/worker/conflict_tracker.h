#pragma once

#include <map>
#include <optional>

#include "status/status_report.h"
#include "transport/handshake.h"

namespace farpipe {

// Remembers the workers with this worker's secret whose runs can never merge with its own: another
// fork of it, or a run that was started separately. Does no I/O.
class ConflictTracker {
 public:
  // `own` is the hello that this worker would send. Returns the conflict if it is new.
  std::optional<ConflictingRun> OnHello(const Hello& own, const Hello& peer, Time now);
  std::map<WorkerName, ConflictingRun> ListConflicts(Time now) const;

 private:
  std::map<WorkerName, std::pair<ConflictingRun, Time>> conflicts_;  // With their expiry times.
};

}  // namespace farpipe
