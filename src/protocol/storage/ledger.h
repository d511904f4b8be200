#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"
#include "protocol/storage/log_repairer.h"
#include "protocol/storage/unaudited_step_log.h"
#include "store/commit_archive.h"

namespace farpipe {

// This worker's copy of the records of all steps on which the stages have agreed. Work continues
// from the last of them. A step is committed once its record is in the commit log of any worker,
// which takes the durable states of that step or a later one. Known records are flooded, and the
// committed ones are appended to the local log in the background.
class Ledger {
 public:
  // Older records are read from the disk when a neighbour asks for them, unless it fails.
  static constexpr size_t kMaxRecordsInMemory = 2048;

  Ledger(Context& context, Overlay& overlay, Disk& disk)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        repairer_(context, overlay, disk, std::bind_front(&Ledger::RestoreStateDigests, this)) {}

  // See StoreContents.
  void OnStoreOpened(const std::vector<CommitRecord>& recent_commits,
                     const std::vector<Digest>& earlier_state_digests,
                     const std::vector<Step>& missing_steps = {},
                     const CommitArchive& archive = {});
  void OnUpdate(const WorkerName& peer, const CommitUpdate& update);
  void OnRequest(const WorkerName& peer, const CommitRequest& request);
  void OnPeerAgreedStep(const WorkerName& peer, Step agreed_step);
  // Announces the record of the next step; a durable one only after appending it to the log. A
  // durable proposal may also be that of an agreed step, which makes a late commit.
  void Propose(const CommitProposal& proposal);
  void WithdrawProposal() { proposal_.reset(); }
  // Retracts the uncommitted records if a worker has been excluded since the last call. They may
  // hold its unaudited results.
  void ApplyExclusions();
  void UpdateLog();

  Step GetAgreedStep() const { return records_.empty() ? Step(0) : records_.back().step; }
  Step GetCommittedStep() const { return committed_step_; }
  // The end of the local commit log.
  Step GetDurableStep() const { return durable_step_; }
  bool IsAppending() const { return is_appending_; }
  // Whether the newest known record ended a full batch, so that the peer may have later ones.
  bool IsFetching() const { return is_fetching_; }
  // By the neighbours' recent Gossip.
  size_t CountMissingRecords() const;
  // Whether this worker lacks more records than a flood in progress explains, or may.
  bool IsBehind() const;
  size_t GetMaxRecordsPerUpdate() const;
  // Returns null if `step` is uncommitted or too old.
  const CommitRecord* FindRecord(Step step) const;
  // Covers every agreed step whose record was not damaged, so that a replay of any length is
  // checked against the log.
  std::optional<Digest> FindStateDigest(Step step, Stage stage) const;
  std::vector<CommitRecord> ListRecordsAfter(Step step, size_t max_count) const;
  std::vector<CommitRecord> ListCommittedAfter(Step step) const;

  // Whether a state can be used: it is the committed one, or it is uncommitted and of this epoch.
  bool IsValid(const StateInfo& info, Digest epoch) const;
  // Returns the steps of those valid `checkpoints` of one stage from which this worker could not
  // resume alone, because the local log is too far behind them.
  std::vector<Step> ListUnresumableSteps(const std::vector<CheckpointEntry>& checkpoints) const;

  UnauditedStepLog& unaudited_steps() { return unaudited_steps_; }
  const UnauditedStepLog& unaudited_steps() const { return unaudited_steps_; }

 private:
  // The parent digest of the next record.
  Digest ComputeLastDigest() const;
  // Returns false if `record` does not continue the known records.
  bool Learn(const CommitRecord& record);
  // The index of stage 0 of `step` in `earlier_state_digests_`; negative if it is too old.
  int64_t GetEarlierDigestIndex(Step step) const;
  void RestoreStateDigests(const CommitRecord& record);
  void EvictOldestRecord();
  // Returns consecutive records from `first_step` that precede `records_`, without the disk.
  std::vector<CommitRecord> ListArchivedRecords(Step first_step) const;
  // Continues with `record`, although those before it are unknown.
  void SkipToRecord(const CommitRecord& record);
  // Keeps the records that fill a gap in memory too, so that they can be sent without the disk.
  void PrependRecords(const std::vector<CommitRecord>& records);
  void RequestRecords(const WorkerName& peer);
  // Follows a full batch. In a long log, the requests in flight double with each round trip.
  void ContinueFetch(const WorkerName& peer);
  void SendRecords(const WorkerName& peer, std::vector<CommitRecord> records,
                   Step first_missing_step = Step(0));
  void AddUnauditedMachines(const CommitProposal& proposal);
  void AppendRecords();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  LogRepairer repairer_;
  UnauditedStepLog unaudited_steps_{context_.run_index};
  std::deque<CommitRecord> records_;
  std::deque<Digest> earlier_state_digests_;  // Of the steps before `records_`, by step and stage.
  CommitArchive archive_;                     // The other fields of those steps.
  std::vector<CommitRecord> unlogged_records_;  // Those before a gap that the log still lacks.
  std::optional<CommitProposal> proposal_;
  bool is_appending_ = false;
  bool is_fetching_ = false;
  bool has_conflict_ = false;
  Digest exclusions_digest_;  // Of the exclusions that the uncommitted records postdate.
  Step committed_step_;
  Step durable_step_;
  Step announced_step_;
  Step announced_committed_step_;
  bool has_late_commit_ = false;  // No new record has been announced with `committed_step_`.
  Step peer_step_;                // The highest agreed step that a neighbour has recently reported.
  Time peer_step_expiry_time_ = Time::min();
  bool was_current_ = false;                 // It has had every record of a neighbour.
  std::optional<WorkerName> deferred_peer_;  // It was ahead before the disk was ready.
  Time next_request_time_ = Time::min();
  std::multiset<WorkerName> reading_peers_;  // One for each request that is with the disk.
  int64_t full_batch_count_ = 0;
  int64_t window_batch_count_ = 0;  // See ContinueFetch.
  Step requested_step_;             // The last step that those requests cover.
};

}  // namespace farpipe
