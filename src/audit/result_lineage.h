#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "audit/result_usage.h"
#include "stage/state_info.h"
#include "store/event.h"

namespace farpipe {

// Traces each message, gradient and state to its inputs, to tell the effects of an excluded worker
// from a contradiction of the commits.
//
// A result is refuted if it derives from an excluded worker, and the commit of its step derives
// from none. What that worker computed before it logged the commit counts as sound only if a later
// replay shows its fault. Missing events refute nothing.
class ResultLineage {
 public:
  using TaskKey = ResultUsage::TaskKey;  // A state has no microbatch and no message kind.
  struct Exclusions {
    std::function<bool(const std::string&)> is_excluded;
    // The events of an excluded worker are missing, so a result without an author counts as its.
    bool lacks_worker = false;
  };

  // Each worker's events come in order, and have the fields of their kind.
  void AddEvent(const std::string& worker, const Event& event);
  // Events of `worker` are missing before its next one.
  void AddGap(const std::string& worker) { held_results_.erase(worker); }

  // Call once, after the last event.
  void Evaluate(const std::vector<CommitRecord>& commits, const Exclusions& exclusions);

  bool IsRefuted(const TaskKey& task, Digest digest) const;
  size_t CountUnrefutedResults(const TaskKey& task) const;

 private:
  struct Result;
  struct Computation {
    const std::string* worker = nullptr;
    std::vector<const Result*> inputs;  // Null where the event is missing.
    bool is_replay = false;             // The worker had logged the commit of that step.
    // Of an update: the sum of the digests of its gradients, and their number.
    std::string gradients_digest;
    int microbatch_count = 0;
  };
  struct Result {
    TaskKey task;
    Digest digest;
    std::vector<Computation> computations;
    bool is_refuted = false;
  };
  class StepEvaluation;
  using HeldResults = std::map<TaskKey, const Result*>;

  Result& GetResult(const TaskKey& task, Digest digest);
  const Result* FindResult(const TaskKey& task, Digest digest) const;
  static std::vector<const Result*> ListInputs(const HeldResults& held, const TaskKey& task);

  std::map<TaskKey, std::map<Digest, Result>> results_;
  std::map<std::string, Step> log_ends_;  // By worker.
  // By worker: the last state or message of each task that its process has computed or received.
  std::map<std::string, HeldResults> held_results_;
};

}  // namespace farpipe
