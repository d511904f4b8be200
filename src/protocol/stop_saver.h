#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "protocol/storage/ledger.h"

namespace farpipe {

// Delays a stop until the steps that were agreed on before it are committed. That takes the
// checkpoints of one more step. It does not wait for a run that cannot commit. Only the worker
// that was asked ends the run, so a request has no effect once that process is gone.
class StopSaver {
 public:
  StopSaver(Context& context, Overlay& overlay, const Ledger& ledger)
      : context_(context), overlay_(overlay), ledger_(ledger) {}

  // A second call ends the wait.
  void RequestStop();
  void OnRequest(const StopRequest& request);
  // Returns whether the run should stop now.
  bool SaveBeforeStop();
  bool HasRequest() const { return !requests_.empty(); }
  void OnShutdown(const WorkerName& peer) { stopped_peers_.insert(peer); }
  const std::set<WorkerName>& stopped_peers() const { return stopped_peers_; }

 private:
  bool HasAllStages() const;
  // Whether the last commit may be only in the log of a worker that is still opening its store.
  bool IsLogUnread() const;
  bool IsValid(const StopRequest& request) const;
  void MeasureSteps();
  // Returns whether `request`, which is this worker's own, has waited long enough.
  bool UpdateOwnRequest(StopRequest& request);

  Context& context_;
  Overlay& overlay_;
  const Ledger& ledger_;
  std::map<WorkerName, StopRequest> requests_;  // By requester.
  std::set<WorkerName> stopped_peers_;
  bool is_forced_ = false;
  bool has_final_step_ = false;  // The step of the own request no longer follows the log.
  std::optional<Time> request_time_;
  Time next_send_time_ = Time::min();
  Step agreed_step_;
  std::optional<Time> agreement_time_;   // When `agreed_step_` was reached.
  std::deque<Duration> step_durations_;  // The most recent ones.
};

}  // namespace farpipe
