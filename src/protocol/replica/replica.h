#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/replica/codec_cache.h"
#include "protocol/replica/reduction.h"
#include "protocol/replica/state_chain.h"
#include "protocol/replica/step_tasks.h"
#include "protocol/replica/validation_tasks.h"
#include "protocol/storage/state_fetcher.h"

namespace farpipe {

// One stage on one worker: it follows the latest assignments of the stage's leader, and proposes
// the next job. Assignments only say where work is done; none can change a result.
class Replica {
 public:
  Replica(Context& context, Stage stage, ObjectReceiver& receiver, StateFetcher& fetcher,
          const Ledger& ledger, const JobRunner& runner);

  void SetAssignment(const Assignment& assignment) { assignment_ = assignment; }
  // A leader that returns may have given such assignments before it left, or before it has caught
  // up. They would discard agreed states, which between checkpoints exist only in memory.
  bool AreOutdated(const Assignment& assignment) const {
    return assignment.agreed_step < std::min(assignment_.agreed_step, ledger_.GetAgreedStep());
  }
  // Drops the work of the previous epoch. Requires that no job is running.
  void EnterEpoch();

  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key);
  void Discard(const ObjectKey& key);

  // Maintains Inventory::solo_agreed_step.
  void ObserveReplicaCount(size_t replica_count);
  // Applies the assignments. `demand` holds the objects that subscribers are waiting for.
  void UpdateReplica(const std::set<ObjectKey>& demand, CheckpointManager& checkpoint_manager);
  // Adds the objects that it lacks.
  void AddRequests(ObjectSources& requests) const;
  // Returns its most urgent job. After a job has completed, UpdateReplica must be called first.
  std::optional<ComputeJob> CreateJob(const std::set<ObjectKey>& demand,
                                      size_t activation_budget_bytes);

  // What it would store if it deferred every weight gradient of a step.
  size_t EstimateActivationBytes() const;
  RemainingWork EstimateRemainingWork(Step step) const;
  // Whether an uncommitted step has work of this replica.
  bool IsNeeded() const;
  // See Context::lacks_initial_weights.
  bool LacksInitialWeights() const;
  void AddToInventory(Inventory& inventory) const;
  Progress GetProgress() const;
  const StateInfo* FindNewestStateInfo() const;
  std::optional<Step> highest_held_step() const { return states_.highest_step(); }

 private:
  struct StepWork {
    StepTasks training;
    ValidationTasks validation;
  };

  void DropUnneeded();
  void DropExcessTotals();
  void ApplyAssignment(const std::set<ObjectKey>& demand);
  std::optional<ComputeJob> CreateLoadJob();
  std::optional<ComputeJob> CreateReductionJob(const std::set<ObjectKey>& demand);
  std::optional<ComputeJob> CreateTaskJob(size_t budget_bytes);

  ReplicaContext context_;
  StateFetcher& fetcher_;
  const Ledger& ledger_;
  const JobRunner& runner_;
  const size_t activation_size_bytes_;
  // The last commit when it first had the committed state in this epoch.
  std::optional<Step> first_agreed_step_;
  std::optional<Step> solo_agreed_step_;
  Assignment assignment_;
  std::optional<ComputeJob> load_job_;
  Step deferred_step_;  // Of the last update that was ready to run.
  Time deferral_deadline_{};
  StateChain states_;
  CodecCache codecs_;
  std::map<Step, StepWork> steps_;
  std::map<Step, Reduction> reductions_;
};

}  // namespace farpipe
