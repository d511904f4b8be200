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

// The computing role of a worker: it follows its leader's latest orders, and chooses the next job.
// Orders only say where work is done; no order can change a result.
class Replica {
 public:
  Replica(Context& context, ObjectReceiver& receiver, StateFetcher& fetcher, const Ledger& ledger);

  void SetOrders(const Orders& orders) { orders_ = orders; }
  // Call first: drops the work of an old epoch. Until that is possible it returns false, and no
  // other method may be called.
  bool EnterEpoch();
  bool CanStartTask() const { return runner_.CanStartTask(); }
  bool IsIdle() const { return !runner_.IsBusy(); }

  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key);
  void Discard(const ObjectKey& key);

  // Maintains Inventory::solo_commit_step.
  void ObserveReplicaCount(size_t replica_count);
  // Starts the next jobs and adds the objects that it lacks to `requests`.
  void Advance(const std::set<ObjectKey>& demand, Archive& archive, ObjectSources& requests);

  void AddToInventory(Inventory& inventory) const;
  Progress GetProgress() const;
  const StateInfo* FindNewestStateInfo() const;

 private:
  struct StepWork {
    StepTasks training;
    ValidationTasks validation;
  };

  void DropUnneeded();
  void ApplyOrders(const std::set<ObjectKey>& demand);
  void AddRequests(ObjectSources& requests) const;
  void StartJobs(const std::set<ObjectKey>& demand);
  std::optional<ComputeJob> CreateLoadJob();
  std::optional<ComputeJob> CreateReductionJob(const std::set<ObjectKey>& demand);
  std::optional<ComputeJob> CreateTaskJob();

  ReplicaContext context_;
  StateFetcher& fetcher_;
  const Ledger& ledger_;
  int activation_slot_count_;
  Digest epoch_;
  // The last commit when it first had the committed state in this epoch.
  std::optional<Step> first_commit_step_;
  std::optional<Step> solo_commit_step_;
  Orders orders_;
  JobRunner runner_;
  StateChain states_;
  CodecCache codecs_;
  std::map<Step, StepWork> steps_;
  std::map<Step, Reduction> reductions_;
};

}  // namespace farpipe
