#pragma once

#include <filesystem>
#include <vector>

#include "store/store_reader.h"

namespace farpipe {

// Up to release 0.3.1, a fork began a new event log, whose lines name no run. A migration writes
// the index of the top-level log's run to this file, as a decimal number.
inline constexpr const char* kLegacyEventRunName = "legacy_event_run";
inline constexpr int kUnknownRunIndex = -1;

struct EventLogSource {
  std::filesystem::path directory;
  int unnamed_run_index = 0;  // Of the lines that name no run. May be kUnknownRunIndex.
};

// Returns the event logs of all runs in a state directory of any release, oldest first.
std::vector<EventLogSource> ListEventLogs(const StoreReader& reader);

}  // namespace farpipe
