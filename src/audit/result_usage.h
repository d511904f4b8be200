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
  struct Dissent {
    std::string worker;
    Digest used_digest;  // Of the result that it contradicts.
  };

  // Each worker's events come in order, and have the fields of their kind.
  void AddEvent(const std::string& worker, const Event& event);

  // Returns the worker whose result of `task` is the only one that differs, if the step did not use
  // it. Returns nothing if the step used a result of an excluded worker.
  std::optional<Dissent> FindUnusedDissenter(
      const TaskKey& task, Digest epoch,
      const std::function<bool(const std::string&)>& is_excluded) const;

 private:
  struct Result {
    size_t process_index = 0;
    EventKind kind = EventKind::kAdd;
    Digest digest;
  };

  bool MayBeUsed(const TaskKey& task, Digest epoch, const Result& result) const;

  std::vector<std::string> process_workers_;       // By process index.
  std::map<std::string, size_t> process_indices_;  // Of each worker's last process.
  std::map<std::pair<TaskKey, Digest>, std::vector<Result>> results_;         // By epoch.
  std::map<std::tuple<Step, Stage, Digest>, std::set<MicrobatchSet>> parts_;  // By epoch.
};

}  // namespace farpipe
