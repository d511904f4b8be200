#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/storage/disk.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// The checkpoints on this worker's disk, of any stage: saves, loads and retention.
class Archive {
 public:
  Archive(Context& context, Disk& disk, const Ledger& ledger)
      : context_(context), disk_(disk), ledger_(ledger) {}

  void OnStoreOpened(const std::vector<CheckpointEntry>& checkpoints);

  // Saves a valid state of this epoch, unless it is saved. Call it for as long as the state is
  // needed: a request holds until the next Advance.
  void Save(const StateInfo& info, const SharedBytes& bytes);
  // Returns the checkpoint's bytes once they are loaded. They stay cached while calls continue.
  SharedBytes Load(Digest digest);
  void SetRetentionLimits(const RetentionLimits& limits) { limits_ = limits; }
  // Starts the most urgent disk job, unless one is running.
  void Advance();

  bool HasFile(Digest digest) const { return entries_.contains(digest); }
  bool IsSaved(const StateInfo& info) const;
  bool IsBusy() const { return is_busy_; }
  // Returns the receipts: the valid checkpoints of `stage`.
  std::vector<CheckpointEntry> ListValid(Stage stage) const;
  // Every stage of which this process has held a checkpoint.
  const std::set<Stage>& ListStages() const { return stages_; }

 private:
  struct SaveRequest {
    CheckpointEntry entry;
    SharedBytes bytes;
  };

  bool IsExpired(const CheckpointEntry& entry) const;
  bool StartLoad();
  bool StartDelete();
  bool StartSave();
  void OnWriteError(const std::string& error);

  Context& context_;
  Disk& disk_;
  const Ledger& ledger_;
  bool is_store_open_ = false;
  bool is_busy_ = false;
  std::map<Digest, CheckpointEntry> entries_;
  std::set<Stage> stages_;
  RetentionLimits limits_;
  std::optional<SaveRequest> save_request_;
  std::set<Digest> load_requests_;
  std::map<Digest, SharedBytes> loaded_;
};

}  // namespace farpipe
