#pragma once

#include <optional>
#include <vector>

#include "launcher/fault_schedule.h"

namespace farpipe {

// The combined effect of one worker's faults that have started and not ended. `start_count` is
// LocalWorker's: a pause or a kill does not apply to a later process.
class ActiveFaults {
 public:
  // `fault` must outlive this object.
  void Add(const Fault& fault, int start_count);
  void Remove(const Fault& fault);

  bool IsDown(int start_count) const;
  bool IsPaused(int start_count) const;
  bool IsDiskFull() const;
  // Of the latest kSetSpeed.
  std::optional<double> GetSpeed() const;
  // Of a kHangDisk, or else of the latest kSlowDisk.
  double GetDiskDelaySeconds() const;

 private:
  struct Entry {
    const Fault* fault;
    int start_count;
  };

  const Entry* FindLatest(FaultAction action) const;

  std::vector<Entry> entries_;  // In the order of their starts.
};

}  // namespace farpipe
