#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "config/config.h"
#include "launcher/network_topology.h"

namespace farpipe {

enum class FaultAction : uint8_t {
  kKill,
  kDrain,
  kRestart,
  kPause,
  kResume,
  kSetSpeed,
  kAdd,
  kRemove,
  kWipeDisk,
  kBackupDisk,
  kRestoreDisk,
  kCorruptDisk,
  kTruncateDisk,
  kFillDisk,
  kSlowDisk,
  kHangDisk,
  kWrongCodec,
  kPartition,
  kHeal,
};

// The value of `action` in a fault file.
std::string_view GetActionName(FaultAction action);
bool KillsTargets(FaultAction action);

// The moment `seconds` after `step` is committed. Step 0 is the start of the launch.
struct FaultTrigger {
  int64_t step = 0;
  double seconds = 0;
};

struct Fault {
  FaultAction action = FaultAction::kKill;
  FaultTrigger start;
  // When the fault is undone. A step that is already committed at `start` counts from then.
  std::optional<FaultTrigger> end;
  std::set<int> targets;     // Indices into FaultSchedule::workers.
  Partition partition;       // For kPartition.
  double speed = 1;          // For kSetSpeed.
  double delay_seconds = 0;  // Of each disk operation, for kSlowDisk and kHangDisk.
};

struct FaultSchedule {
  // The workers of the configuration, followed by the spare ones, which only kAdd starts.
  std::vector<WorkerConfig> workers;
  std::vector<Fault> faults;
};

// Parses the format of docs/launch.md; empty text is the empty schedule. Throws Error, naming the
// entry and the key, for an unknown key, worker or site, or a bad value.
FaultSchedule ParseFaultSchedule(std::string_view text, const Config& config);

}  // namespace farpipe
