#pragma once

#include <optional>
#include <set>

#include "protocol/commit/invalidation_log.h"
#include "protocol/inbox.h"
#include "protocol/membership/worker_roster.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Assembles the run's status. Details cross the network only while someone asks for them.
class StatusService {
 public:
  StatusService(Context& context, Overlay& overlay, const Disk& disk, const Ledger& ledger,
                const InvalidationLog& invalidations, const StageInboxes& inboxes)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        invalidations_(invalidations),
        inboxes_(inboxes) {}

  void OnRequest(Stage stage, const WorkerName& requester) { requesters_[stage].insert(requester); }
  // Returns the workers that have asked about `stage` since the last call.
  std::set<WorkerName> TakeRequesters(Stage stage) { return std::exchange(requesters_[stage], {}); }

  // Polls the leaders while GetStatus is being called, and reports this worker's traffic.
  void ExchangeStatus();
  RunStatus GetStatus(bool polls_leaders);
  WorkerRoster& roster() { return roster_; }

  // Call it before Overlay::OnSessionClosed.
  void OnSessionClosed(const WorkerName& peer) {
    if (!overlay_.MayCloseAsIdle(peer)) close_times_[peer] = context_.now;
    asked_peers_.erase(peer);
    roster_requests_.erase(peer);
  }
  void OnRosterRequest(const WorkerName& peer, RosterRequest request) {
    roster_requests_[peer] = {request};
  }
  void OnRosterUpdate(const RosterUpdate& update);

 private:
  struct ReceivedRequest {
    RosterRequest request;
    bool is_answered = false;
  };

  void ExchangeRosters();
  bool AreHoldersUncertain() const;
  // Appends the stages without a leader to `missing_stages`. Returns the reply that explains what
  // the run is waiting for, or null.
  const StatusReply* AddStageReplies(RunStatus& status, bool polls_leaders,
                                     std::vector<Stage>& missing_stages) const;
  void DescribeEnd(const std::vector<Stage>& missing_stages, RunStatus& status) const;
  void AddSilentWorkers(RunStatus& status) const;

  Context& context_;
  Overlay& overlay_;
  const Disk& disk_;
  const Ledger& ledger_;
  const InvalidationLog& invalidations_;
  const StageInboxes& inboxes_;
  std::map<Stage, std::set<WorkerName>> requesters_;
  WorkerRoster roster_{context_, overlay_.membership()};
  std::set<WorkerName> asked_peers_;  // For their rosters, in the current sessions.
  std::map<WorkerName, ReceivedRequest> roster_requests_;
  std::set<RetentionChange> sent_changes_;
  uint64_t sent_loss_version_ = 0;
  Time next_tracking_time_ = Time::min();
  std::map<WorkerName, Time> close_times_;
  Time poll_until_ = Time::min();
  Time next_poll_time_ = Time::min();
  Statistics statistics_;
  Time next_sample_time_ = Time::min();
  Time next_statistics_time_ = Time::min();
};

}  // namespace farpipe
