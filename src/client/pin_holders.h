#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "archive/archive_status.h"
#include "client/retention_lease.h"
#include "store/pin_inventory.h"

namespace farpipe {

// What `farpipe pin` names: addresses, or output directories and state directories.
struct PinTargets {
  std::vector<std::string> targets;
  // If it is empty, a directory supplies the file that its worker was given.
  std::filesystem::path secret_file;
};

// Returns what the named directories hold, or else all workers that answer. Changes nothing.
// Appends PinHolders::errors to `errors`.
PinInventory ReadPinTargets(const PinTargets& targets, std::vector<std::string>& errors);

// Everything that stores the pins of a run and can be reached: the running workers of the cluster,
// the named directories of stopped workers, and that of `train`. While this exists, none of them
// deletes a checkpoint of the leased steps.
class PinHolders {
 public:
  // It may outlive this object. A worker that does not answer is an `error` of the result.
  using ArchiveStatusFetcher = std::function<ArchiveStatus()>;

  // Throws Error if a target is invalid, or if a worker runs and none answers.
  PinHolders(const PinTargets& targets, const std::set<Step>& leased_steps);

  // Adds `pins`, which may be empty, to every holder. Returns the inventory of each one that has
  // them durably. One that fails is not asked again. Throws Error if all have failed, or
  // if they belong to different runs.
  std::vector<PinInventory> AddPins(const PinSet& pins);

  // Whether the run has no holder besides those that have answered.
  bool IsWholeRun() const { return is_whole_run_; }
  // Whether a cluster is running, and some of its workers may not have answered.
  bool MayMissRunningWorkers() const { return lease_ != nullptr && !is_whole_run_; }
  // Whether the run has several sites, and the holders that have never failed may all be in one.
  bool LacksSecondSite() const;
  // One for each holder that has failed, with its name.
  const std::vector<std::string>& errors() const { return errors_; }
  // Whether the run is one of `train`, and so has one disk only.
  bool IsLocalRun() const { return is_local_run_; }
  // Null unless a cluster is running.
  const ArchiveStatusFetcher& archive_status_fetcher() const { return archive_status_fetcher_; }

 private:
  struct Holder {
    std::string name;
    std::string site;  // Empty if it is unknown.
    std::function<PinInventory(const PinSet&)> add_pins;
  };

  void AddDirectories(const PinTargets& targets, const std::set<Step>& leased_steps);
  void AddCluster(const std::string& addresses, const std::filesystem::path& secret_file,
                  const std::set<Step>& leased_steps);

  std::vector<Holder> holders_;
  std::vector<std::string> errors_;
  std::set<std::string> known_sites_;
  size_t known_worker_count_ = 0;
  RunHistory named_history_;  // Of the named directories, and of the answers so far.
  std::unique_ptr<RetentionLease> lease_;
  std::vector<std::unique_ptr<DirectoryLock>> trainer_locks_;
  ArchiveStatusFetcher archive_status_fetcher_;
  bool is_whole_run_ = false;
  bool is_local_run_ = false;
};

// Throws Error if the inventories belong to different runs.
PinInventory MergePinInventories(const std::vector<PinInventory>& inventories);

}  // namespace farpipe
