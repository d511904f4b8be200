#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "store/event.h"

namespace farpipe {

// Derives from the events which results of a task have entered a step.
class ResultUsage {
 public:
  // A gradient has no message kind, and a codec version has no microbatch.
  using TaskKey = std::tuple<Step, Stage, std::optional<Microbatch>, std::optional<MessageKind>>;

  // Each worker's events come in order, and have the fields of their kind.
  void AddEvent(const std::string& worker, const Event& event);

  // Returns the worker whose result of `task` is the only one that differs, if the step did not use
  // it. Returns nothing if the step used a result of an excluded worker.
  std::optional<std::string> FindUnusedDissenter(
      const TaskKey& task, Digest epoch,
      const std::function<bool(const std::string&)>& is_excluded) const;

 private:
  struct Result {
    size_t process_index = 0;
    EventKind kind = EventKind::kAdd;
    Digest digest;
  };

  bool MayBeUsed(const TaskKey& task, Digest epoch, const Result& result) const;
  // Returns the digest of the gradient of `task` that the updates have applied, if their totals
  // show it.
  std::optional<Digest> FindAppliedGradient(const TaskKey& task, Digest epoch) const;
  // Returns the sum of the digests of the step's gradients, taking one of the process at
  // `omitted_index` only if no other has added it. Returns nothing if the others disagree.
  std::optional<Digest> SumGradients(Step step, Stage stage, Digest epoch,
                                     size_t omitted_index) const;

  std::vector<std::string> process_workers_;       // By process index.
  std::map<std::string, size_t> process_indices_;  // Of each worker's last process.
  std::map<std::pair<TaskKey, Digest>, std::vector<Result>> results_;         // By epoch.
  std::map<std::tuple<Step, Stage, Digest>, std::set<MicrobatchSet>> parts_;  // By epoch.
  // The details of the update events, by epoch and then by process index.
  std::map<std::tuple<Step, Stage, Digest>, std::map<size_t, std::string>> totals_;
};

}  // namespace farpipe
