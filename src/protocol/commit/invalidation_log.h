#pragma once

#include <set>
#include <string>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// The run fails at this dispute of one step.
inline constexpr int kMaxDisputeCount = 6;
// The last Suspicion::version, which no audit ends.
inline constexpr uint32_t kExcludedVersion = UINT32_MAX;

// Returns the results of GetMachineKey for the machines on which `worker` became a suspect.
std::set<MachineId> ListMachineKeys(const WorkerName& worker, const Suspicion& suspicion);

// What audits have found, which is the same on all workers that reach each other: the set of
// invalidations, which only grows and whose digest is the epoch, and the suspicions.
class InvalidationLog {
 public:
  explicit InvalidationLog(Context& context) : context_(context) {}

  void Merge(const std::set<Invalidation>& invalidations);
  void MergeSuspicions(const Suspicions& suspicions);
  // The invalidations of one name alternate: an even index excludes it, and an odd one readmits it.
  void ExcludeWorker(const WorkerName& worker);
  // Ends the exclusion of a name that a replacement has taken. The name remains a suspect.
  void ReadmitWorker(const WorkerName& worker);

  // How long a dispute of `step` must last before RepeatWork. It doubles up to three times, so
  // that another stage's audit, which may find the cause, can complete.
  Duration GetDisputeTimeout(Step step) const;
  // Has the uncommitted work repeated. Fails the run at every kMaxDisputeCount-th dispute of
  // `step`.
  void RepeatWork(Step step, const std::string& reason);
  // `workers` disagree with each other, or with a worker that is not known.
  void AddSuspects(const std::set<WorkerName>& workers, Stage stage, Step step,
                   const std::map<WorkerName, MachineId>& machines = {});
  // A machine has rebooted, so the suspicions of its earlier ID apply to its current one too.
  void ExtendSuspicions(MachineId earlier_id, MachineId current_id);
  // `worker` has passed an audit in `stage`. A fault may affect only some computations, so it
  // remains a suspect in the other stages of its disputes.
  void ClearSuspect(const WorkerName& worker, Stage stage);
  // Keeps the machine of an excluded worker under suspicion.
  void RecordExcludedWorker(const WorkerInfo& worker);

  const std::set<Invalidation>& List() const { return invalidations_; }
  const Suspicions& suspicions() const { return suspicions_; }
  std::set<WorkerName> ListExcluded() const;
  // With the first step whose audit clears each. An exclusion explains the disputes of the excluded
  // worker and of its opponents. It shows neither that they are healthy, nor that its machine's
  // other workers are.
  std::map<WorkerName, Step> ListSuspects(Stage stage, bool includes_explained = false) const;
  // Returns the earliest step of `stage` whose dispute has made a suspect in this epoch.
  std::optional<Step> FindDisputedStep(Stage stage) const;

 private:
  // Returns `invalidation` with the first index that is not in the log.
  Invalidation AssignNextIndex(Invalidation invalidation) const;

  Context& context_;
  std::set<Invalidation> invalidations_;
  Suspicions suspicions_;
  std::set<WorkerName> unrecorded_exclusions_;  // This worker has decided them.
};

}  // namespace farpipe
