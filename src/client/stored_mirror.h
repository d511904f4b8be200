#pragma once

// Judges the copies of a finished run from the workers' directories in an output directory of
// `launch`. It reads only the headers of checkpoints.

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "config/config.h"
#include "store/pin_inventory.h"
#include "store/retained_steps.h"

namespace farpipe {

class StoredMirror {
 public:
  // Throws Error if a directory cannot be read, or if two belong to different runs.
  StoredMirror(const Config& config, const std::filesystem::path& output_directory);

  bool IsRetained(int run_index, Step step) const {
    return retained_steps_.contains(IdentifyStep(all_sites_.history, run_index, step));
  }
  // Returns what the removal of one site of cluster.workers would lose, or an empty string.
  std::string DescribeMissingCopy() const;
  // Returns the steps that are retained for `reason`, and of which no directory has some stage.
  std::set<Step> ListLostSteps(RetentionReason reason) const;

 private:
  PinInventory all_sites_;
  std::map<std::string, PinInventory> inventories_by_site_;
  std::map<StepId, RetentionReason> retained_steps_;
};

}  // namespace farpipe
