#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/replica/codec_cache.h"
#include "protocol/replica/divided_updates.h"
#include "protocol/replica/reduction.h"
#include "protocol/replica/segmented_update.h"
#include "protocol/replica/state_chain.h"
#include "protocol/replica/step_tasks.h"
#include "protocol/replica/validation_tasks.h"
#include "protocol/storage/state_fetcher.h"
#include "stage/memory_sizes.h"

namespace farpipe {

// What MemoryBudget allows a replica in one round.
struct MemoryStatus {
  int64_t free_bytes = 0;
  bool may_run_ahead = false;  // It may begin work beyond its oldest unfinished step.
  size_t max_message_bytes = 0;
};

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
  void UpdateReplica(const std::set<ObjectKey>& demand, CheckpointManager& checkpoint_manager,
                     const MemoryStatus& memory);
  // Adds the objects that it lacks.
  void AddRequests(ObjectSources& requests) const;
  // Returns its most urgent job. After a job has completed, UpdateReplica must be called first.
  std::optional<ComputeJob> CreateJob(const std::set<ObjectKey>& demand,
                                      size_t activation_budget_bytes);

  // For MemoryBudget, in replica_memory.cc.
  const MemorySizes& memory_sizes() const { return sizes_; }
  // What it would store if it deferred every weight gradient of a step.
  size_t EstimateActivationBytes() const;
  size_t GetStoredActivationBytes() const;
  size_t GetDroppableTotalBytes() const;
  bool HoldsSums(Step step) const { return reductions_.contains(step); }
  // What the work that it has begun will allocate outside of jobs and requests.
  size_t EstimatePendingBytes() const;
  // See NodeOptions::modeled_sizes.
  size_t ModelUsedBytes() const;
  // The most by which one further step grows it, without activations.
  size_t EstimateStepBytes() const;
  void EvictMessages();
  // Lets a load begin although its state does not fit.
  void AdmitLoad();
  // These require that no job is running. The last three return whether they have freed anything.
  std::optional<ComputeJob> CreateFinishingJob();
  bool EvictActivations();
  bool DropOldestTotal();
  bool DropSegmentedUpdate() { return segmented_update_.Drop(); }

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
  std::optional<ComputeJob> CreateUpdateJob();
  // Returns the next job of the update that `reduction` belongs to, without its priority.
  std::optional<ComputeJob> SelectUpdateJob(Step step, Reduction& reduction, bool is_standby);
  std::optional<ComputeJob> CreateTaskJob(size_t budget_bytes);
  // Returns `job` with the fields that all jobs share, unless an earlier one has failed for good.
  std::optional<ComputeJob> PrepareJob(std::optional<ComputeJob> job) const;
  bool NeedsLoad() const;
  // The work of this step never waits for memory.
  Step GetOldestUnfinishedStep() const;
  // The totals before this step may be dropped.
  Step GetOldestKeptTotal() const;
  void AdmitWork(const MemoryStatus& memory);
  // How many microbatches' messages fit in MemoryStatus::max_message_bytes.
  int CountStorableMessages() const;
  size_t EstimateJobBytes(const ComputeJob& job) const;

  ReplicaContext context_;
  StateFetcher& fetcher_;
  const Ledger& ledger_;
  const JobRunner& runner_;
  const MemorySizes sizes_;
  MemoryStatus memory_;
  Step oldest_unfinished_step_;
  Step admitted_step_;  // The last one whose tasks may run and whose sums are always requested.
  bool is_load_admitted_ = false;
  // The last commit when it first had the committed state in this epoch.
  std::optional<Step> first_agreed_step_;
  std::optional<Step> solo_agreed_step_;
  Assignment assignment_;
  std::optional<ComputeJob> load_job_;
  Step deferred_step_;  // Of the last update that was ready to run.
  Time deferral_deadline_{};
  StateChain states_;
  DividedUpdates divided_updates_{context_, states_, ledger_};
  SegmentedUpdate segmented_update_{context_, states_};
  CodecCache codecs_;
  std::map<Step, StepWork> steps_;
  std::map<Step, Reduction> reductions_;
};

}  // namespace farpipe
