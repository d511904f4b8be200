#pragma once

#include <string>
#include <string_view>

#include "store/event.h"

namespace farpipe {

// One line of events.jsonl.
struct LoggedEvent {
  // Counts the events of one process from 0, so a gap means that lines were lost.
  uint64_t sequence = 0;
  double unix_seconds = 0;  // For people; no check depends on it.
  Event event;
};

std::string_view GetEventKindName(EventKind kind);

// Returns one JSON object, without a line break.
std::string FormatEventLine(const LoggedEvent& logged);
// Throws DamageError, or IncompatibilityError for a newer format version.
LoggedEvent ParseEventLine(std::string_view line);

}  // namespace farpipe
