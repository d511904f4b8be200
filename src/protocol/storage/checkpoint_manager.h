#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "kernels/buffer.h"
#include "protocol/storage/checkpoint_table.h"
#include "protocol/storage/disk.h"
#include "protocol/storage/ledger.h"
#include "protocol/storage/state_write.h"

namespace farpipe {

// One pass over a checkpoint's state. Retention keeps the checkpoint while a pass exists.
struct StateRead {
  std::shared_ptr<CheckpointReader> reader;
  uint64_t file_version = 0;
  bool is_busy = false;
  bool has_failed = false;

  const StateInfo& GetInfo() const { return reader->header().entry.info; }
  uint64_t GetStateSize() const { return reader->header().state_size_bytes; }
};

// The checkpoints on this worker's disk, of any stage: writes, reads and retention. States move in
// blocks, one per disk job.
class CheckpointManager {
 public:
  CheckpointManager(Context& context, Disk& disk, const Ledger& ledger)
      : context_(context), disk_(disk), ledger_(ledger) {}

  void OnStoreOpened(const std::vector<CheckpointHeader>& checkpoints);
  // The headers of these files are read again until that succeeds.
  void SetUnreadablePaths(std::vector<std::filesystem::path> paths);
  // Reads the header of a file that was written by other means. Its state counts as unverified.
  void AddFile(const std::filesystem::path& path);

  // Saves a resident state that IsNeeded. Call it for as long as the state is resident: a request
  // holds until the next StartNextChange, and a save that has begun completes.
  void Save(const StateInfo& info, const SharedBytes& bytes);
  // Saves a state whose bytes the caller appends as they arrive, if they have `info.digest`.
  std::shared_ptr<StateWrite> BeginCopy(const StateInfo& info, uint64_t state_size_bytes);

  // Returns null if there is no such file, or if its retry after an I/O error is not due.
  std::shared_ptr<StateRead> BeginRead(Digest digest);
  // Reads `output`, a part of `buffer`, from `offset` of the state, and then calls `on_read`. After
  // a failure the checkpoint is unavailable instead. Requires that `read` is not busy.
  void ReadBlock(const std::shared_ptr<StateRead>& read, uint64_t offset,
                 std::shared_ptr<Buffer<uint8_t>> buffer, std::span<uint8_t> output,
                 std::function<void()> on_read);

  void SetRetentionLimits(const RetentionLimits& limits);
  // Starts the most urgent change to the disk, unless one is running.
  void StartNextChange();

  bool HasFile(Digest digest) const;
  // Whether a state of this epoch is valid and retained, and has no valid file.
  bool IsNeeded(const StateInfo& info) const;
  // Whether an I/O error keeps a file that may be retained out of ListValid.
  bool HasUnreadableFile() const;
  bool IsBusy() const { return is_writing_ || read_job_count_ > 0; }
  // Whether an expired checkpoint is being deleted, or waits for the change in progress.
  bool IsDeleting() const;
  // Returns the receipts: the valid checkpoints of `stage`. A commit relies only on verified ones.
  std::vector<CheckpointEntry> ListValid(Stage stage) const;
  // The retained files of `step` whose state has been neither written nor read since the process
  // started, or since an I/O error.
  std::vector<const StateInfo*> ListUnverified(Step step) const;
  // Returns the file of the highest step among those, and the snapshots and pins that have not been
  // read back, or null.
  const StateInfo* FindNewestUnverified() const;
  // See Inventory::unconfirmed_steps.
  std::vector<Step> ListUnconfirmedSteps(Stage stage) const;
  // The number of stages that have a valid checkpoint of `step`.
  int CountFiles(Step step) const;
  // Whether a checkpoint of the run at `run_index` must stay although the run no longer needs it.
  bool IsDeletionDeferred(int run_index, Step step) const;
  // Its `mirrored_step` is the newest that this process has seen.
  const RetentionLimits& limits() const { return limits_; }
  // Reserves the disk's space for the snapshots of `stage`, and returns whether it has that space.
  bool ReserveSnapshotSpace(Stage stage);
  // The stages for which ReserveSnapshotSpace has returned false.
  const std::set<Stage>& refused_stages() const { return refused_stages_; }
  // Every stage of which this process has held a checkpoint.
  const std::set<Stage>& ListStages() const { return stages_; }
  // The stages of which it holds one now.
  std::set<Stage> ListCurrentStages() const;

 private:
  using Entry = StoredCheckpoint;

  // The arguments of ReadBlock.
  struct BlockRead {
    std::weak_ptr<StateRead> read;
    uint64_t offset = 0;
    std::shared_ptr<Buffer<uint8_t>> buffer;
    std::span<uint8_t> output;
    std::function<void()> on_read;
  };

  bool IsValid(const CheckpointEntry& entry) const;
  bool IsExpired(const CheckpointEntry& entry) const;
  bool IsDeletionDeferred(const CheckpointEntry& entry) const;
  bool IsDeletionDue(const Entry& entry) const;
  bool IsVerificationDue(const Entry& entry) const;
  // Whether `step` is a snapshot or is pinned.
  bool NeedsMirror(Step step) const;
  bool IsKeptSinceStart(const StateInfo& info) const;
  // A disk error, or a file that has disappeared, voids the verification of committed states.
  void CheckFiles();
  // Lower ranks are written first.
  std::pair<bool, Step> GetWriteRank(const StateInfo& info) const;
  void AddEntry(const CheckpointHeader& header, bool is_written);
  // Makes the file unavailable. After a delay it is verified, or deleted if it has expired.
  void SuspendEntry(Entry entry);
  // Returns null if the file has been deleted or written again since `read` began.
  Entry* FindEntry(const StateRead& read);
  void RereadHeaders();
  void StartReads();
  void SubmitRead(const BlockRead& block);
  void OnReadFailed(StateRead& read, const std::string& error, bool is_damaged);

  void SubmitRemoval(std::function<void(Store&)> remove_file, std::optional<Entry> entry);
  void OnRemovalFailed(const std::optional<Entry>& entry, const std::string& error);
  bool StartDiscard();
  bool StartDelete();
  bool StartWrite();
  void OnWriteEnded(StateWrite& write, StateWrite::Status status);

  Context& context_;
  Disk& disk_;
  const Ledger& ledger_;
  CheckpointTable table_;
  std::map<Digest, Entry> damaged_;  // Files to delete.
  std::vector<std::filesystem::path> unreadable_paths_;
  int reread_count_ = 0;
  Time reread_time_ = Time::min();
  std::set<Stage> stages_;
  RetentionLimits limits_;
  std::set<Digest> startup_digests_;  // See IsKeptSinceStart.
  std::set<Stage> snapshot_stages_;   // See ReserveSnapshotSpace.
  std::set<Stage> refused_stages_;
  bool had_disk_error_ = false;
  Time next_check_time_ = Time::min();
  Time next_expiry_scan_time_ = Time::min();
  int overtake_count_ = 0;  // The blocks that were written while an agreed state's was waiting.
  std::set<Step> ordered_steps_;  // RetentionLimits::checkpoint_steps of all hosted stages.
  std::optional<std::pair<StateInfo, SharedBytes>> save_request_;
  std::shared_ptr<StateWrite> resident_write_;
  std::vector<std::shared_ptr<StateWrite>> copies_;
  uint64_t file_count_ = 0;
  bool is_writing_ = false;
  bool is_deleting_ = false;  // That change is the deletion of an expired checkpoint.
  std::deque<BlockRead> waiting_reads_;
  int read_job_count_ = 0;
};

}  // namespace farpipe
