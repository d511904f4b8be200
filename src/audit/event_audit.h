#pragma once

#include <map>
#include <mutex>

#include "audit/history_auditor.h"
#include "store/run_events.h"

namespace farpipe {

// Passes the events of workers to one HistoryAuditor per run.
class EventAudit {
 public:
  // Returns the longest commit log of the run at the given index.
  using CommitSource = std::function<std::vector<CommitRecord>(int run_index, MessageList&)>;

  // `auditor` gets the events of the verified run, and reports to `findings`.
  EventAudit(HistoryAuditor& auditor, VerificationFindings& findings)
      : auditor_(auditor), findings_(findings) {}

  // `reader` reads `worker`, which is a state directory or the directory of one of its runs.
  // Thread-safe, while nothing else uses the auditor or the findings.
  void ReadEvents(const std::string& worker, const StoreReader& reader);
  // Adds the findings of the runs before the verified one.
  void FinishEarlierRuns(const CommitSource& read_commits);

  size_t event_count() const { return event_count_; }
  // Between two consecutive commits of the verified run in one worker's log.
  double max_commit_gap_seconds() const { return max_commit_gap_seconds_; }

 private:
  struct EarlierRun {
    VerificationFindings findings;
    HistoryAuditor auditor{findings, std::nullopt};
  };
  struct Selection;

  void ReadLog(const Selection& selection, const EventLogSource& source);

  HistoryAuditor& auditor_;
  VerificationFindings& findings_;
  std::mutex mutex_;
  std::map<int, EarlierRun> earlier_runs_;
  size_t event_count_ = 0;
  double max_commit_gap_seconds_ = 0;
};

}  // namespace farpipe
