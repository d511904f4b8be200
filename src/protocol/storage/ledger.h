#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// This worker's copy of the commit log. A record is known once it is durable on any worker; known
// records are flooded, and appended to the local log in the background.
class Ledger {
 public:
  // Older records are read from the disk when a neighbour asks for them.
  static constexpr size_t kMaxRecordsInMemory = 2048;

  Ledger(Context& context, Overlay& overlay, Disk& disk)
      : context_(context), overlay_(overlay), disk_(disk) {}

  void OnStoreOpened(const std::vector<CommitRecord>& recent_commits);
  void OnUpdate(const WorkerName& peer, const CommitUpdate& update);
  void OnRequest(const WorkerName& peer, const CommitRequest& request);
  void OnPeerCommitStep(const WorkerName& peer, Step commit_step);
  // Makes the complete record of the next step durable, and only then announces it.
  void Propose(const CommitRecord& record);
  void WithdrawProposal() { proposal_.reset(); }
  void Advance();

  Step GetCommitStep() const { return records_.empty() ? Step(0) : records_.back().step; }
  Step GetDurableStep() const { return durable_step_; }
  bool IsAppending() const { return is_appending_; }
  // Whether the newest known record ended a full batch, so that the peer may have later ones.
  bool IsFetching() const { return is_fetching_; }
  // Returns null if `step` is uncommitted or too old.
  const CommitRecord* FindRecord(Step step) const;
  std::vector<CommitRecord> ListRecordsAfter(Step step, size_t max_count) const;

  // Whether a state can be used: it is the committed one, or it is uncommitted and of this epoch.
  bool IsValid(const StateInfo& info, Digest epoch) const;

 private:
  // The parent digest of the next record.
  Digest ComputeLastDigest() const;
  // Returns false if `record` does not continue the known records.
  bool Learn(const CommitRecord& record);
  void RequestRecords(const WorkerName& peer);
  void AppendRecords();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  std::deque<CommitRecord> records_;
  std::optional<CommitRecord> proposal_;
  bool is_appending_ = false;
  bool is_fetching_ = false;
  bool has_conflict_ = false;
  Step durable_step_;
  Step announced_step_;
  Time next_request_time_ = Time::min();
};

}  // namespace farpipe
