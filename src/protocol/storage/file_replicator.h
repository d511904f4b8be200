#pragma once

#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"
#include "protocol/storage/state_fetcher.h"

namespace farpipe {

// Copies the run's inputs to every worker, and mirrors the pins that a rollback has abandoned. Each
// worker derives from WorkerInfo::shared_files what it must fetch. A file travels as a checkpoint's
// copy does: StateFetcher asks for its digest, and ObjectSender serves it.
class FileReplicator {
 public:
  FileReplicator(Context& context, Overlay& overlay, Disk& disk)
      : context_(context), overlay_(overlay), disk_(disk) {}

  // Whether it is known which files the disk has, or that it has failed.
  bool IsReady() const { return !files_ || list_ || !disk_.GetError().empty(); }
  // Whether this worker's record lists its files of all the pins that it knows.
  bool IsListCurrent() const;
  // Lists and verifies the disk's files, and selects the next one to fetch.
  void ReplicateFiles(Step agreed_step);
  // Call before each StateFetcher::AddRequests.
  void ContinueCopy(StateFetcher& fetcher);
  // Returns null unless `object` names a file on this disk.
  ObjectReader OpenFile(const ObjectKey& object);

 private:
  struct Copy {
    SharedFileKey key;
    StateSource source;
  };

  // Null until the other workers have had time to name the inputs that they have recorded.
  std::shared_ptr<const Dataset> FindDatasetToRecord(Step agreed_step) const;
  // Pins are only added, so their count identifies a version. Only a fork has abandoned ones.
  size_t GetPinVersion() const {
    return context_.options.history.size() > 1 ? context_.pins.entries().size() : 0;
  }
  void RefreshList();
  void RequestRefresh() { next_refresh_time_ = Time::min(); }
  bool IsUnverified(const SharedFileKey& key) const;
  void PublishList();
  void VerifyNextBlock();
  // Calls `on_end` with whether the read succeeded.
  void ReadBlock(const SharedFileKey& key, uint64_t offset,
                 const std::shared_ptr<Buffer<uint8_t>>& buffer,
                 const std::function<void(bool)>& on_end);
  void WriteBlock(const SharedFileKey& key, const std::shared_ptr<StateWrite>& write);
  // Returns the copies that this worker should make, the inputs first.
  std::vector<Copy> ListNeededCopies() const;
  void SelectCopy();
  // Selects the next copy, or requests the listing that precedes that.
  void OnFileReceived(const SharedFileKey& key);

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  const std::shared_ptr<SharedFiles> files_ = context_.options.shared_files;
  SharedFileList disk_list_;
  std::optional<SharedFileList> list_;  // The published one, without the keys of `retry_times_`.
  std::set<InputReference> peer_inputs_;
  std::shared_ptr<const Dataset> recorded_dataset_;
  std::optional<Copy> copy_;
  std::vector<Copy> needed_copies_;  // The last ListNeededCopies, without those received since.
  std::set<SharedFileKey> received_keys_;    // Since the last listing.
  std::set<SharedFileKey> unverified_keys_;  // Of `disk_list_`.
  size_t listed_pin_version_ = 0;
  bool is_listing_ = false;
  bool is_writing_ = false;
  bool is_verifying_ = false;
  bool has_partial_file_ = false;
  std::map<SharedFileKey, uint64_t> verified_bytes_;  // Of the pinned states.
  std::map<SharedFileKey, Time> retry_times_;  // Of the pinned states whose last read failed.
  std::set<SharedFileKey> unread_keys_;        // The received ones, until they have been read back.
  uint64_t membership_version_ = 0;
  Time next_scan_time_ = Time::min();  // Of the members' files.
  Time next_refresh_time_ = Time::min();
};

}  // namespace farpipe
