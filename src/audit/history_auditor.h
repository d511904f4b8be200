#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "audit/findings.h"
#include "audit/result_lineage.h"
#include "audit/result_usage.h"
#include "stage/state_info.h"
#include "store/event.h"

namespace farpipe {

// How much of a run the events confirm. Logs are bounded and workers may be missing, so absent
// evidence is counted and is never a violation.
struct AuditCoverage {
  size_t saved_state_count = 0;    // Committed states with a save event.
  size_t updated_state_count = 0;  // Committed states with an update event.
  size_t matched_message_count = 0;
  size_t unmatched_message_count = 0;  // Decoded, with no encode event.
  size_t refusal_count = 0;
};

// Checks the events of a run's workers against each other and against the commit log. Workers may
// be interleaved in any way, so no clock is involved. Not thread-safe.
class HistoryAuditor {
 public:
  // Without `microbatch_count`, the first update event determines it.
  HistoryAuditor(VerificationFindings& findings, std::optional<int> microbatch_count)
      : findings_(findings), microbatch_count_(microbatch_count) {}

  // The run is a fork at `step`. Call it before adding events.
  void SetForkStep(Step step) { fork_step_ = step; }
  // Makes a note of a divergent result that no commit used. Call it before adding events.
  void AcceptUnusedResults() {
    usage_.emplace();
    lineage_.emplace();
  }
  // Sets the name by which invalidations refer to `worker`. A start event replaces it.
  void SetName(const std::string& worker, std::string name) { names_[worker] = std::move(name); }
  // Each worker's events come in order.
  void AddEvent(const std::string& worker, const Event& event);
  // Events of `worker` are missing before its next one.
  void AddGap(const std::string& worker);
  // Checks a state that `worker` holds, as if it had logged a save.
  void AddCheckpoint(const std::string& worker, const StateInfo& info);

  // Drops the commit events after `last_step`, and returns whether there were any.
  bool DiscardCommitsAfter(Step last_step);

  // `commits` is the run's log from step 1. Call once, last.
  AuditCoverage Finish(const std::vector<CommitRecord>& commits);

 private:
  using StateKey = std::tuple<Step, Stage, Digest>;
  using TaskKey = ResultUsage::TaskKey;
  struct Observation {
    std::string worker;
    Digest digest;
  };
  // Who reported a result, and under which set of invalidations.
  struct Origin {
    std::string worker;
    Digest epoch;
    auto operator<=>(const Origin&) const = default;
  };
  struct StateHistory {
    std::set<Origin> origins;
    bool is_saved = false;
    std::set<std::string> authors;  // They computed it. Other origins may hold a mere copy.
    std::string early_deleter;      // A worker that deleted it before logging a later commit.
  };
  struct MessageHistory {
    std::string worker;
    TaskKey task;
    Digest codec_digest;
    bool is_encoded = false;
    bool is_decoded = false;
  };

  void AddCommit(const std::string& worker, const Event& event);
  void AddStateEvent(const std::string& worker, const Event& event);
  void AddMessage(const std::string& worker, const Event& event);
  void CheckParts(const std::string& worker, const Event& event);
  // Records a divergence if `task` has been observed with another digest in `epoch`.
  void AddResult(const TaskKey& task, Digest epoch, const Observation& observation,
                 std::string_view description);
  // `event` produced a message or gradient that others may have used.
  void AddContribution(const std::string& worker, const Event& event);
  void AddEpoch(const std::string& worker, const Event& event);
  // Whether an invalidation ended `epoch`, and `step` was computed again in another.
  bool IsRepeated(Step step, Digest epoch) const;
  bool IsExcluded(const std::string& worker) const;
  // Returns a clause that names an excluded worker that contributed to `epoch` up to `step`, or "".
  std::string DescribeCause(Step step, Digest epoch) const;
  // Whether the events of an excluded worker are missing.
  bool LacksExcludedWorker() const;
  // Moves the conflicts that may have affected a commit to `divergences_`.
  void ResolveConflicts();
  void CheckDivergences(Step last_step);
  void CheckStates(const std::vector<CommitRecord>& commits, AuditCoverage& coverage);

  VerificationFindings& findings_;
  std::optional<int> microbatch_count_;
  Step fork_step_;
  std::map<std::string, Step> log_ends_;  // Of the workers for which it is known.
  std::map<Step, Observation> commits_;
  std::map<StateKey, StateHistory> states_;
  std::map<Digest, MessageHistory> messages_;
  std::map<std::pair<TaskKey, Digest>, Observation> results_;   // By epoch.
  std::map<std::pair<Step, Digest>, std::string> divergences_;  // The first of each step and epoch.
  std::optional<ResultUsage> usage_;
  std::optional<ResultLineage> lineage_;
  std::map<std::pair<TaskKey, Digest>, std::string> conflicts_;  // Those that these two decide.
  std::map<Step, std::set<Digest>> work_epochs_;
  std::map<Origin, Step> first_contribution_steps_;
  std::map<std::string, Digest> current_epochs_;  // By worker.
  std::set<Digest> ended_epochs_;
  std::map<std::string, std::string> names_;  // By worker.
  std::set<std::string> excluded_names_;
  size_t refusal_count_ = 0;
};

}  // namespace farpipe
