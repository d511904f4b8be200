#include "protocol/storage/ledger.h"

#include "store/store.h"

namespace farpipe {
namespace {

constexpr size_t kMaxRecordsPerUpdate = 256;
// A short log is fetched one batch at a time, so that no burst delays a joiner's other messages.
constexpr int64_t kSerialBatchCount = 8;
constexpr int64_t kMaxWindowBatchCount = 16;
constexpr int kMaxAnnouncedRecords = 4;
constexpr Duration kRequestInterval = milliseconds(200);

}  // namespace

const CommitRecord* Ledger::FindRecord(Step step) const {
  if (records_.empty() || step < records_.front().step || step > GetAgreedStep()) return nullptr;
  return &records_[step - records_.front().step];
}

std::optional<Digest> Ledger::FindStateDigest(Step step, Stage stage) const {
  if (step < Step(1) || step > GetAgreedStep()) return std::nullopt;
  if (const CommitRecord* record = FindRecord(step)) return record->state_digests.at(stage.value());
  const int64_t index = GetEarlierDigestIndex(step) + stage.value();
  if (index < 0 || earlier_state_digests_.at(index) == Digest()) return std::nullopt;
  return earlier_state_digests_.at(index);
}

std::vector<CommitRecord> Ledger::ListRecordsAfter(Step step, size_t max_count) const {
  std::vector<CommitRecord> records;
  if (records_.empty()) return records;
  for (Step next = std::max(step + 1, records_.front().step);
       next <= GetAgreedStep() && records.size() < max_count; ++next) {
    records.push_back(*FindRecord(next));
  }
  return records;
}

std::vector<CommitRecord> Ledger::ListCommittedAfter(Step step) const {
  if (step >= committed_step_) return {};
  std::vector<CommitRecord> records = ListRecordsAfter(step, SIZE_MAX);
  std::erase_if(records, [&](const CommitRecord& record) { return record.step > committed_step_; });
  return records;
}

bool Ledger::IsValid(const StateInfo& info, Digest epoch) const {
  if (info.step > GetAgreedStep()) return epoch == context_.epoch;
  return FindStateDigest(info.step, info.stage).value_or(info.digest) == info.digest;
}

// The record of a state reaches a log only after the state has been counted, so a log may end at
// the commit before it. It may end a little earlier if the worker has the state of its last record.
std::vector<Step> Ledger::ListUnresumableSteps(
    const std::vector<CheckpointEntry>& checkpoints) const {
  const auto get_step = [](const CheckpointEntry& entry) { return entry.info.step; };
  const bool has_logged_state =
      durable_step_ == Step(0) || std::ranges::count(checkpoints, durable_step_, get_step) > 0;
  const int64_t unlogged_count = committed_step_ - durable_step_;
  Step last_step = durable_step_;
  if (has_logged_state &&
      unlogged_count <= kMaxUncommittedSteps * context_.retention.commit_every) {
    last_step = GetAgreedStep() + kMaxUncommittedSteps;
  } else if (unlogged_count == 0) {
    last_step = GetAgreedStep() + 1;
  }
  std::vector<Step> steps;
  for (const CheckpointEntry& entry : checkpoints) {
    if (entry.info.step > last_step) steps.push_back(entry.info.step);
  }
  return steps;
}

Digest Ledger::ComputeLastDigest() const {
  return records_.empty() ? context_.options.run_id : ComputeCommitDigest(records_.back());
}

bool Ledger::Learn(const CommitRecord& record) {
  if (record.state_digests.size() != static_cast<size_t>(context_.GetStageCount())) return false;
  if (record.step > GetAgreedStep() + 1) return false;
  bool conflicts = false;
  if (record.step <= GetAgreedStep()) {
    const CommitRecord* known = FindRecord(record.step);
    conflicts = known != nullptr && *known != record;
  } else {
    conflicts = record.parent_digest != ComputeLastDigest();
    if (!conflicts) records_.push_back(record);
  }
  if (conflicts) {
    has_conflict_ = true;
    context_.run_failure = RunFailure{fmt::format(
        "two workers hold different commit histories at step {}, which means faulty hardware or a "
        "bug; both are kept",
        record.step)};
  }
  return !conflicts;
}

int64_t Ledger::GetEarlierDigestIndex(Step step) const {
  return std::ssize(earlier_state_digests_) -
         (records_.front().step - step) * context_.GetStageCount();
}

void Ledger::RestoreStateDigests(const CommitRecord& record) {
  if (records_.empty() || record.step >= records_.front().step) return;
  const int64_t index = GetEarlierDigestIndex(record.step);
  if (index < 0 || std::ssize(record.state_digests) != context_.GetStageCount()) return;
  std::ranges::copy(record.state_digests, earlier_state_digests_.begin() + index);
  archive_.AddRecord(record);
}

void Ledger::EvictOldestRecord() {
  const std::vector<Digest>& digests = records_.front().state_digests;
  earlier_state_digests_.insert(earlier_state_digests_.end(), digests.begin(), digests.end());
  archive_.AddRecord(records_.front());
  records_.pop_front();
}

// A record counts only if the next one confirms its digest, or else is unknown.
std::vector<CommitRecord> Ledger::ListArchivedRecords(Step first_step) const {
  std::vector<CommitRecord> records;
  for (Step step = first_step;
       step < records_.front().step && records.size() < GetMaxRecordsPerUpdate(); ++step) {
    std::optional<CommitRecord> record = archive_.FindRecord(step);
    if (!record) break;
    for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
      const std::optional<Digest> digest = FindStateDigest(step, stage);
      if (!digest) return records;
      record->state_digests.push_back(*digest);
    }
    const std::optional<CommitRecord> next =
        step + 1 == records_.front().step ? records_.front() : archive_.FindRecord(step + 1);
    if (next && next->parent_digest != ComputeCommitDigest(*record)) break;
    records.push_back(*std::move(record));
  }
  return records;
}

void Ledger::SkipToRecord(const CommitRecord& record) {
  const int64_t missing_count = record.step - GetAgreedStep() - 1;
  if (missing_count <= 0 || record.step > context_.retention.final_step ||
      std::ssize(record.state_digests) != context_.GetStageCount()) {
    return;
  }
  std::ranges::copy(ListRecordsAfter(durable_step_, SIZE_MAX),
                    std::back_inserter(unlogged_records_));
  while (!records_.empty()) EvictOldestRecord();
  earlier_state_digests_.resize(earlier_state_digests_.size() +
                                missing_count * context_.GetStageCount());
  records_.push_back(record);
}

void Ledger::PrependRecords(const std::vector<CommitRecord>& records) {
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    if (record->step >= records_.front().step) continue;
    if (records_.size() >= kMaxRecordsInMemory ||
        ComputeCommitDigest(*record) != records_.front().parent_digest) {
      return;
    }
    records_.push_front(*record);
    earlier_state_digests_.resize(
        std::max<int64_t>(std::ssize(earlier_state_digests_) - context_.GetStageCount(), 0));
  }
}

void Ledger::OnStoreOpened(const std::vector<CommitRecord>& recent_commits,
                           const std::vector<Digest>& earlier_state_digests,
                           const std::vector<Step>& missing_steps, const CommitArchive& archive) {
  for (const Step step : missing_steps) repairer_.AddMissingStep(step);
  if (recent_commits.empty()) return;
  earlier_state_digests_.assign(earlier_state_digests.begin(), earlier_state_digests.end());
  archive_ = archive;
  // Records learned while the disk hung are kept only if they continue the log.
  const std::deque<CommitRecord> learned =
      std::exchange(records_, {recent_commits.begin(), recent_commits.end()});
  durable_step_ = GetAgreedStep();
  for (const CommitRecord& record : learned) Learn(record);
  committed_step_ = std::clamp(committed_step_, durable_step_, GetAgreedStep());
}

void Ledger::ApplyExclusions() {
  if (exclusions_digest_ == context_.exclusions_digest) return;
  exclusions_digest_ = context_.exclusions_digest;
  // The first record after a gap comes from a peer's log.
  const size_t min_count = earlier_state_digests_.empty() ? 0 : 1;
  while (GetAgreedStep() > committed_step_ && records_.size() > min_count) records_.pop_back();
  unaudited_steps_.RetractSteps(GetAgreedStep());
  announced_step_ = std::min(announced_step_, GetAgreedStep());
  proposal_.reset();
}

void Ledger::OnUpdate(const WorkerName& peer, const CommitUpdate& update) {
  ApplyExclusions();
  unaudited_steps_.MergeSteps(update.unaudited_steps);
  const Step previous_step = GetAgreedStep();
  // Gossip merges the exclusions, and then has the records requested again.
  if (update.records.empty() || update.exclusions_digest != exclusions_digest_) return;
  if (update.first_missing_step == previous_step + 1) SkipToRecord(update.records.front());
  for (const CommitRecord& record : update.records) {
    if (!Learn(record)) return RequestRecords(peer);
  }
  for (const auto& [machine, step] : update.pending_unaudited_steps) {
    if (step <= GetAgreedStep()) unaudited_steps_.AddPendingStep(machine, step);
  }
  repairer_.OnRecords(update.records);
  PrependRecords(update.records);
  // The log must not end within a commit interval, where a batch may end.
  Step step = std::min(update.committed_step, update.records.back().step);
  while (step > committed_step_ && step != update.committed_step &&
         !context_.retention.IsCheckpointStep(step)) {
    step = step - 1;
  }
  committed_step_ = std::max(committed_step_, step);
  unaudited_steps_.CommitSteps(committed_step_);
  if (GetAgreedStep() == previous_step) return;
  is_fetching_ = update.records.size() == GetMaxRecordsPerUpdate();
  if (is_fetching_ && disk_.IsReady()) return ContinueFetch(peer);
  if (is_fetching_) deferred_peer_ = peer;
  if (std::exchange(window_batch_count_, 0) > 1) next_request_time_ = context_.now;
}

void Ledger::ContinueFetch(const WorkerName& peer) {
  const auto batch_size = static_cast<int64_t>(GetMaxRecordsPerUpdate());
  const Step agreed_step = GetAgreedStep();
  requested_step_ = window_batch_count_ > 0 ? std::max(requested_step_, agreed_step) : agreed_step;
  window_batch_count_ = ++full_batch_count_ < kSerialBatchCount
                            ? 1
                            : std::clamp<int64_t>(window_batch_count_ + 1, 2, kMaxWindowBatchCount);
  const Step end_step =
      std::clamp(peer_step_, agreed_step + 1, agreed_step + window_batch_count_ * batch_size);
  for (; requested_step_ < end_step; requested_step_ = requested_step_ + batch_size) {
    overlay_.Send(peer, CommitRequest{requested_step_ + 1});
  }
  // A repeated request empties the window, so it waits for the replies that are sure to come.
  next_request_time_ =
      context_.now +
      (window_batch_count_ > 1 && peer_step_ > agreed_step ? kRefreshInterval : kRequestInterval);
}

// The state digests take at most half of a frame.
size_t Ledger::GetMaxRecordsPerUpdate() const {
  return std::min(kMaxRecordsPerUpdate,
                  kMaxFrameHeaderBytes / 2 / (sizeof(Digest) * context_.GetStageCount()));
}

size_t Ledger::CountMissingRecords() const {
  if (context_.now > peer_step_expiry_time_) return 0;
  return std::max<int64_t>(peer_step_ - GetAgreedStep(), 0);
}

bool Ledger::IsBehind() const {
  if (peer_step_expiry_time_ == Time::min())
    return records_.empty() && !overlay_.ListNeighbors().empty();
  return std::cmp_greater(CountMissingRecords(), was_current_ ? kMaxAnnouncedRecords : 0);
}

void Ledger::OnPeerAgreedStep(const WorkerName& peer, Step agreed_step) {
  was_current_ |= std::max(agreed_step, peer_step_) <= GetAgreedStep();
  if (agreed_step >= peer_step_ || context_.now > peer_step_expiry_time_) {
    peer_step_ = agreed_step;
    peer_step_expiry_time_ = context_.now + kMessageLifetime;
  }
  if (agreed_step > GetAgreedStep()) RequestRecords(peer);
  // Gossip does not show whether the peer has missed it.
  if (has_late_commit_ && agreed_step == GetAgreedStep()) {
    SendRecords(peer, ListRecordsAfter(agreed_step - 1, 1));
  }
}

void Ledger::RequestRecords(const WorkerName& peer) {
  // The local log may have the records, and the peer repeats its Gossip only after seconds.
  if (!disk_.IsReady()) {
    deferred_peer_ = peer;
    return;
  }
  if (context_.now < next_request_time_) return;
  next_request_time_ = context_.now + kRequestInterval;
  window_batch_count_ = 0;
  overlay_.Send(peer, CommitRequest{GetAgreedStep() + 1});
}

void Ledger::SendRecords(const WorkerName& peer, std::vector<CommitRecord> records,
                         Step first_missing_step) {
  CommitUpdate update{std::move(records), committed_step_, first_missing_step, exclusions_digest_};
  unaudited_steps_.FillUpdate(peer, update);
  overlay_.Send(peer, std::move(update));
}

void Ledger::OnRequest(const WorkerName& peer, const CommitRequest& request) {
  const Step first_step = request.first_step;
  if (first_step < Step(1) || first_step > GetAgreedStep()) return;
  const Step step = FindRecord(first_step) != nullptr ? first_step : repairer_.SkipGap(first_step);
  const Step missing_step = step == first_step ? Step(0) : first_step;
  const auto send_archived_records = [this, peer, step, missing_step] {
    if (records_.empty()) return;
    std::vector<CommitRecord> records = ListArchivedRecords(step);
    if (!records.empty()) SendRecords(peer, std::move(records), missing_step);
  };
  const auto send_recent_records = [this, peer, step, missing_step] {
    if (FindRecord(step) == nullptr) return false;
    SendRecords(peer, ListRecordsAfter(step - 1, GetMaxRecordsPerUpdate()), missing_step);
    return true;
  };
  const bool can_read = disk_.IsOpen() && !disk_.IsHung();
  // A peer drops a reply that overtakes an earlier one from the disk.
  if ((!can_read || !reading_peers_.contains(peer)) && send_recent_records()) return;
  if (can_read) {
    reading_peers_.insert(peer);
    disk_.Submit(
        [this, peer, step, missing_step, send_recent_records](Store& store) -> Completion {
          return [this, peer, step, missing_step, send_recent_records,
                  records = store.ReadCommits(step, GetMaxRecordsPerUpdate())] {
            reading_peers_.erase(reading_peers_.find(peer));
            if (send_recent_records()) return;
            // The peer repeats its request, and that reply skips the gap.
            if (records.empty() && !records_.empty()) {
              repairer_.DetectGap(step, std::min(records_.front().step, durable_step_));
            }
            SendRecords(peer, records, missing_step);
          };
        },
        [this, peer, send_recent_records, send_archived_records](const std::string& error) {
          reading_peers_.erase(reading_peers_.find(peer));
          context_.RecordWarning(error);
          if (!send_recent_records()) send_archived_records();
        });
  } else {
    send_archived_records();
  }
}

void Ledger::Propose(const CommitProposal& proposal) {
  const CommitRecord& record = proposal.record;
  const auto saves_agreed_step = [&] {
    if (!proposal.is_durable || record.step <= committed_step_) return false;
    const CommitRecord* agreed = FindRecord(record.step);
    return agreed != nullptr && *agreed == record;
  };
  if ((record.step == GetAgreedStep() + 1 && record.parent_digest == ComputeLastDigest()) ||
      saves_agreed_step()) {
    proposal_ = proposal;
  }
}

void Ledger::AddUnauditedMachines(const CommitProposal& proposal) {
  for (const MachineId machine : proposal.unaudited_machines) {
    unaudited_steps_.AddPendingStep(machine, proposal.record.step);
  }
}

void Ledger::AppendRecords() {
  std::vector<CommitRecord> records = ListCommittedAfter(durable_step_);
  if (proposal_ && proposal_->record.step == GetAgreedStep() + 1) {
    records = ListRecordsAfter(durable_step_, SIZE_MAX);
    records.push_back(proposal_->record);
    AddUnauditedMachines(*proposal_);
  } else if (proposal_ && proposal_->record.step > committed_step_) {
    records = ListRecordsAfter(durable_step_, proposal_->record.step - durable_step_);
  }
  if (records.empty()) return;
  unaudited_steps_.CommitSteps(records.back().step);
  if (!unaudited_steps_.IsSaved()) return;
  std::erase_if(unlogged_records_, [&](const CommitRecord& record) {
    return record.step <= durable_step_ || record.step >= records.front().step;
  });
  records.insert(records.begin(), unlogged_records_.begin(), unlogged_records_.end());
  is_appending_ = true;
  disk_.Submit(
      [this, records = std::move(records)](Store& store) -> Completion {
        store.AppendCommits(records, /*is_atomic=*/true);
        return [this, records] {
          is_appending_ = false;
          disk_.ReportAppendedCommits();
          for (const CommitRecord& record : records) {
            Learn(record);
            const bool follows_gap = record.step > durable_step_ + 1;
            while (++durable_step_ < record.step) repairer_.AddMissingStep(durable_step_);
            committed_step_ = std::max(committed_step_, record.step);
            context_.RecordEvent({.kind = EventKind::kCommit,
                                  .step = record.step,
                                  .digest = ComputeCommitDigest(record),
                                  .detail = follows_gap ? kAfterGapDetail : ""});
          }
        };
      },
      [this](const std::string& error) {
        is_appending_ = false;
        disk_.ReportLogError(error);
      });
}

void Ledger::UpdateLog() {
  ApplyExclusions();
  if (deferred_peer_) RequestRecords(*std::exchange(deferred_peer_, std::nullopt));
  if (proposal_ && !proposal_->is_durable) {
    if (Learn(proposal_->record)) AddUnauditedMachines(*proposal_);
    proposal_.reset();
  }
  const bool has_new_commit =
      std::exchange(announced_committed_step_, committed_step_) < committed_step_;
  if (has_new_commit || announced_step_ < GetAgreedStep()) {
    has_late_commit_ = announced_step_ == GetAgreedStep();
    announced_step_ = std::min(announced_step_, GetAgreedStep() - 1);
  }
  const std::vector<CommitRecord> new_records = ListRecordsAfter(
      std::max(announced_step_, GetAgreedStep() - kMaxAnnouncedRecords), kMaxAnnouncedRecords);
  announced_step_ = GetAgreedStep();
  for (const WorkerName& peer : overlay_.ListFloodPeers()) {
    if (!new_records.empty() || unaudited_steps_.HasUpdateFor(peer)) SendRecords(peer, new_records);
  }
  // After a conflict, the known records may not continue the local log.
  if (disk_.IsOpen() && !is_appending_ && !has_conflict_ && disk_.IsRetryDue()) AppendRecords();
  // A proposal is repeated for as long as it holds; a kept one could outlive its epoch.
  proposal_.reset();
  while (records_.size() > kMaxRecordsInMemory && records_.front().step < durable_step_) {
    EvictOldestRecord();
  }
  if (!has_conflict_ && disk_.GetError().empty()) repairer_.RequestRecords();
}

}  // namespace farpipe
