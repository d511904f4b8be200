#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace farpipe {

// The object of `farpipe status --json` (docs/monitoring.md). Clients of every release receive it
// from workers of every other, so a field is never removed or changed, and code that reads a new
// field must accept its absence.
using StatusDocument = nlohmann::ordered_json;

// A worker that has been unreachable for longer is not expected back.
inline constexpr int kMaxTemporaryAbsenceMinutes = 10;

// Derives `sites`, `alerts` and `health` from the other fields.
void AddDiagnosis(StatusDocument& status);

int64_t GetCommittedStep(const StatusDocument& status);

std::string FormatStatusJson(const StatusDocument& status);
// The output of `farpipe status`.
std::string FormatStatus(const StatusDocument& status);
// One element of `alerts`, with its advice.
std::string FormatAlert(const StatusDocument& alert);
// Names the workers that the request to stop may have missed.
std::string FormatStopResult(const StatusDocument& status);

}  // namespace farpipe
