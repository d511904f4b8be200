#pragma once

#include <string>
#include <string_view>

#include "store/event.h"

namespace farpipe {

// One line of events.jsonl.
struct LoggedEvent {
  // Counts the events of one process from 0, so a gap means that lines are missing.
  uint64_t sequence = 0;
  double unix_seconds = 0;  // For people; no check depends on it.
  Event event;
  // Lines before this one are known to be missing: the disk failed, or the file was rotated.
  bool follows_loss = false;
  // Of the run that the worker was in. Empty in the original run, and up to release 0.3.1.
  std::optional<int> run_index;
};

std::string_view GetEventKindName(EventKind kind);

// Returns one JSON object, without a line break.
std::string FormatEventLine(const LoggedEvent& logged);
// Throws DamageError, or IncompatibilityError for a newer format version.
LoggedEvent ParseEventLine(std::string_view line);

}  // namespace farpipe
