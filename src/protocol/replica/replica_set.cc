#include "protocol/replica/replica_set.h"

#include "protocol/membership/withdrawal.h"
#include "protocol/storage/state_reader.h"

namespace farpipe {
namespace {

// A restarted worker looks this long for other replicas of its former guest stages.
constexpr Duration kResumeDelay = seconds(3);

bool IsMessage(const ObjectKey& key) {
  return key.kind == ObjectKind::kActivation || key.kind == ObjectKind::kGradient;
}

bool HostsHomeStage(const Context& context) {
  return context.options.has_home_stage && !context.is_withdrawn && !context.is_reserve;
}

// Returns 1 only if the stage has one replica, and no worker that has left it is to return. The
// loss of most replicas can make a reserve unreachable for a moment, so such a one counts too.
size_t CountExpectedReplicas(const Membership& membership, Stage stage) {
  const size_t replica_count = membership.ListReplicas(stage).size();
  if (replica_count != 1) return replica_count;
  const auto is_reserve = [&](const WorkerInfo* worker) {
    return worker->is_reserve && worker->stage == stage;
  };
  const auto is_returning = [&](const WorkerInfo* worker) {
    return (worker->is_reserve || worker->is_lagging) && worker->has_home_stage &&
           worker->stage == stage && !ContainsValue(worker->hosted_stages, stage);
  };
  return replica_count + std::ranges::count_if(membership.ListReachable(), is_returning) +
         std::ranges::count_if(membership.ListUnreachable(), is_reserve);
}

}  // namespace

ReplicaSet::ReplicaSet(Context& context, Overlay& overlay, const Disk& disk, Ledger& ledger,
                       CheckpointManager& checkpoint_manager, FileReplicator& shared_files,
                       const StageInboxes& inboxes)
    : context_(context),
      membership_(overlay.membership()),
      disk_(disk),
      ledger_(ledger),
      checkpoint_manager_(checkpoint_manager),
      shared_files_(shared_files),
      inboxes_(inboxes),
      sender_(context, overlay),
      loader_(context, ledger, checkpoint_manager),
      fetcher_(context, checkpoint_manager, loader_, disk),
      receiver_(context, overlay, fetcher_),
      runner_(context),
      hosting_assignment_(context, membership_) {
  if (context.options.has_home_stage) AddReplica(context.options.stage);
}

void ReplicaSet::AddReplica(Stage stage) {
  replicas_.try_emplace(stage, context_, stage, receiver_, fetcher_, ledger_, runner_);
  context_.hosted_stages.insert(stage);
  context_.standby_stages.erase(stage);
}

Replica* ReplicaSet::FindConsumer(const ObjectKey& key) {
  return FindOrNull(replicas_, key.GetConsumer());
}

// A void or refused object must be discarded before any is sent.
bool ReplicaSet::CanServe() const {
  return epoch_ == context_.epoch && !sender_.HasRefusedKeys() && disk_.IsReady();
}

bool ReplicaSet::IsTotal(const ObjectKey& key) const {
  return key.kind == ObjectKind::kSum &&
         key.microbatches.size() >= context_.GetTraining().microbatches;
}

bool ReplicaSet::OnSubscription(const Packet& packet, const Subscription& subscription) {
  sender_.OnSubscription(packet, subscription);
  if (!CanServe()) return true;
  const std::set<ObjectKey> missing =
      sender_.ServeSubscriber(packet.source, [&](const ObjectKey& key) { return OpenObject(key); });
  return !IsSaturated() && !missing.empty();
}

bool ReplicaSet::OnChunk(const WorkerName& source, const Chunk& chunk, const SharedBytes& payload) {
  const std::optional<ReceivedObject> object = receiver_.OnChunk(source, chunk, payload);
  if (!object) {
    const ObjectKey* incomplete_key = receiver_.FindKey(source, chunk);
    if (incomplete_key != nullptr && IsTotal(*incomplete_key) && CanServe()) {
      sender_.ServeObject(*incomplete_key, [&](const ObjectKey& key) { return OpenObject(key); });
    }
    return false;
  }
  if (Replica* consumer = FindConsumer(object->key)) consumer->OnObject(*object);
  if (const ObjectKey& key = object->key; key.kind == ObjectKind::kSum && !IsTotal(key)) {
    const WorkerInfo* sender = membership_.FindReachable(source);
    if (sender != nullptr && sender->site != context_.options.site) {
      exchange_timer_.OnPartialSum(key.stage, key.step, sender->site, context_.now);
    }
  }
  return runner_.CanStartTask() || !IsMessage(object->key);
}

const Assignment* ReplicaSet::FindAssignment(Stage stage) const {
  const WorkerInfo* leader = membership_.FindLeader(stage);
  const Assignment* assignment =
      leader != nullptr ? inboxes_[stage.value()].assignment.Find(leader->name) : nullptr;
  if (assignment == nullptr || assignment->epoch != context_.epoch) return nullptr;
  return replicas_.at(stage).AreOutdated(*assignment) ? nullptr : assignment;
}

bool ReplicaSet::CanDropReplica(Stage stage, bool abandons_work) const {
  const StateInfo* newest = replicas_.at(stage).FindNewestStateInfo();
  if (newest == nullptr || newest->step == Step(0)) return true;
  const Assignment* assignment = FindAssignment(stage);
  return assignment != nullptr && assignment->replaced_step >= newest->step &&
         (abandons_work ||
          std::all_of(assignment->tasks.begin(), assignment->tasks.end(),
                      [](const auto& entry) { return entry.second.routes.empty(); }));
}

// The flag moves the roles, and with them the measurements from which it is set. If it could change
// without end within one step, leaders could undo each other's assignments and block that step.
void ReplicaSet::UpdateSlowCpu(bool is_slow) {
  if (!context_.has_slow_cpu) slow_cpu_step_ = ledger_.GetAgreedStep();
  if (is_slow || ledger_.GetAgreedStep() > slow_cpu_step_) context_.has_slow_cpu = is_slow;
}

const HostingAssignment* ReplicaSet::FindHostingAssignment() {
  const WorkerInfo* coordinator = membership_.FindCoordinator();
  // Assignments can change who coordinates, so those of a coordinator that returns must not apply
  // again.
  if (coordinator != nullptr && coordinator->name != coordinator_name_) {
    hosting_assignment_.Erase(std::exchange(coordinator_name_, coordinator->name));
  }
  return coordinator != nullptr ? hosting_assignment_.Find(coordinator->name) : nullptr;
}

void ReplicaSet::HandleJobFailure() {
  if (!runner_.IsBusy()) dropped_replicas_.clear();
  if (failure_handler_.ObserveFailure()) hosting_assignment_.Erase(coordinator_name_);
  if (!context_.job_failure) {
    if (HostsHomeStage(context_)) AddReplica(context_.options.stage);
    return;
  }
  const HostingAssignment* assignment = FindHostingAssignment();
  for (const Stage stage :
       assignment != nullptr ? assignment->replaced_stages : std::set<Stage>()) {
    if (context_.hosted_stages.erase(stage) > 0)
      dropped_replicas_.push_back(replicas_.extract(stage));
  }
  failure_handler_.ResolveFailure(assignment != nullptr && assignment->is_irreplaceable,
                                  ledger_.GetAgreedStep());
}

// A restart need not wait for a takeover to bring back a stage that only this worker hosted.
void ReplicaSet::ResumeGuestStages() {
  const NodeOptions& options = context_.options;
  std::erase_if(context_.resumed_stages, [&](Stage stage) {
    return stage >= Stage(context_.GetStageCount()) ||
           std::ranges::any_of(membership_.ListReplicas(stage), [&](const WorkerInfo* replica) {
             return replica->name != options.name;
           });
  });
  if (context_.now < context_.start_time.value_or(context_.now) + kResumeDelay) return;
  for (const Stage stage : context_.resumed_stages) {
    if (std::ssize(replicas_) >= options.max_stage_count) break;
    if (stage > Stage(0) || options.dataset != nullptr) AddReplica(stage);
  }
}

// The checkpoints of a dropped stage stay, and count as copies until retention deletes them.
void ReplicaSet::ApplyHostingAssignment() {
  const HostingAssignment* assignment = FindHostingAssignment();
  leaving_stages_.clear();
  if (assignment != nullptr) {
    UpdateSlowCpu(assignment->has_slow_cpu);
    context_.is_reserve = assignment->is_reserve && context_.options.has_home_stage;
  }
  // A stage on one machine waits for its reserves, so they return without the coordinator.
  if (context_.is_reserve && !CanOthersAudit(context_, membership_, context_.options.stage)) {
    context_.is_reserve = false;
    if (HostsHomeStage(context_) && !context_.job_failure) AddReplica(context_.options.stage);
  }
  const HostingAssignment no_stages;
  if (context_.is_withdrawn) assignment = &no_stages;
  if (assignment == nullptr || (assignment->stages == context_.hosted_stages &&
                                assignment->standby_stages == context_.standby_stages)) {
    return;
  }
  NodeOptions& options = context_.options;
  const auto lacks_replica = [&](Stage stage) {
    return std::ranges::none_of(membership_.ListReplicas(stage), [&](const WorkerInfo* replica) {
      return replica->CanCompute(stage);
    });
  };
  // No microbatch finishes until the workers have made room for a stage that lacks a replica.
  bool is_run_stalled = false;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    is_run_stalled |= lacks_replica(stage);
  }
  for (const Stage stage : std::set(context_.hosted_stages)) {
    if (assignment->stages.contains(stage) || context_.resumed_stages.contains(stage) ||
        (stage == options.stage && HostsHomeStage(context_))) {
      continue;
    }
    // A job's completion refers to the replica that created it.
    if (runner_.IsBusy() || !CanDropReplica(stage, is_run_stalled)) {
      leaving_stages_.insert(stage);
      continue;
    }
    context_.hosted_stages.erase(stage);
    context_.standby_stages.insert(stage);
  }
  // A stage that is dropped passes through the standbys, where it stays if that is ordered.
  for (const Stage stage : std::set(context_.standby_stages)) {
    if (assignment->stages.contains(stage)) {
      AddReplica(stage);
    } else if (!assignment->standby_stages.contains(stage) && !runner_.IsBusy()) {
      replicas_.erase(stage);
      context_.standby_stages.erase(stage);
    }
  }
  // If the memory does not suffice for all, a stage without any replica comes first.
  std::vector<Stage> stages(assignment->stages.begin(), assignment->stages.end());
  std::stable_partition(stages.begin(), stages.end(), lacks_replica);
  for (const Stage stage : stages) {
    if (std::ssize(replicas_) >= options.max_stage_count) break;
    if (context_.job_failure && context_.job_failure->AffectsStage(stage)) continue;
    if (stage > Stage(0) || options.dataset != nullptr) AddReplica(stage);
  }
  for (const Stage stage : assignment->standby_stages) {
    if (std::ssize(replicas_) >= options.max_stage_count) break;
    if (replicas_.contains(stage) || (stage == Stage(0) && options.dataset == nullptr)) continue;
    replicas_.try_emplace(stage, context_, stage, receiver_, fetcher_, ledger_, runner_);
    context_.standby_stages.insert(stage);
  }
  const std::set<Stage>& hosted_stages = context_.hosted_stages;
  if (!options.has_home_stage && !hosted_stages.empty() && !hosted_stages.contains(options.stage)) {
    options.stage = *hosted_stages.begin();
  }
}

void ReplicaSet::ApplyAssignment(Stage stage, Replica& replica) {
  if (context_.hosted_stages.contains(stage)) {
    replica.ObserveReplicaCount(CountExpectedReplicas(membership_, stage));
  }
  const Assignment* assignment = FindAssignment(stage);
  if (assignment == nullptr) return;
  replica.SetAssignment(*assignment);
  if (assignment->tasks.empty() || assignment->tasks.rbegin()->second.is_secondary) {
    context_.secondary_stages.insert(stage);
  } else {
    context_.secondary_stages.erase(stage);
  }
  const RetentionLimits& limits = assignment->retention;
  checkpoint_manager_.SetRetentionLimits(limits);
  context_.mirroring_step = std::max(context_.mirroring_step, limits.mirroring_step);
  context_.takeover_mirroring_step =
      std::max(context_.takeover_mirroring_step, limits.takeover.mirroring_step);
  if (assignment->proposal) ledger_.Propose(*assignment->proposal);
}

// An auditor must get the very message that this worker has consumed. A codec version and feedback
// are the newest at their producer.
std::pair<SharedBytes, Stage> ReplicaSet::FindObject(const ObjectKey& key) {
  std::array stages{key.GetProducer(), key.GetConsumer()};
  if (IsMessage(key)) std::swap(stages[0], stages[1]);
  for (const Stage stage : stages) {
    Replica* replica = FindOrNull(replicas_, stage);
    if (replica == nullptr) continue;
    if (SharedBytes bytes = replica->FindObject(key); !bytes.empty()) return {bytes, stage};
  }
  return {};
}

OpenedObject ReplicaSet::OpenObject(const ObjectKey& key) {
  if (!key.digest) {
    const auto [bytes, stage] = FindObject(key);
    // A total descends its tree as it arrives. Each receiver verifies it when it is complete.
    if (bytes.empty() && IsTotal(key)) return {receiver_.CreateReader(key)};
    return {CreateMemoryReader(bytes), stage != key.GetProducer()};
  }
  if (ObjectReader reader = shared_files_.OpenFile(key)) return {std::move(reader)};
  return {CreateStateReader(context_, disk_, checkpoint_manager_, *key.digest,
                            [this, key] { return FindObject(key).first; })};
}

bool ReplicaSet::ServeLocalRequests(ObjectSources& requests, std::set<ObjectKey>& demand) {
  bool has_changed = false;
  local_demand_.clear();
  std::erase_if(requests, [&](const auto& entry) {
    const auto& [key, source] = entry;
    if (source != context_.GetName()) return false;
    Replica* producer = FindOrNull(replicas_, key.GetProducer());
    const SharedBytes bytes = producer != nullptr ? producer->FindObject(key) : SharedBytes();
    if (bytes.empty()) {
      local_demand_.insert(key);
      has_changed |= demand.insert(key).second;
    } else {
      FindConsumer(key)->OnObject({key, source, bytes});
      context_.message_counter.CountObject(key, context_.stage_counters);
      if (!key.IsSynchronization() || !context_.secondary_stages.contains(key.GetConsumer())) {
        context_.stage_counters[key.GetProducer()].sent_bytes[GetObjectKindName(key.kind)] +=
            bytes.size();
      }
    }
    return true;
  });
  return has_changed;
}

// A job that must run alone waits for the running tasks, and no further task overtakes it.
void ReplicaSet::StartJobs(const std::set<ObjectKey>& demand) {
  while (runner_.CanStartTask()) {
    std::optional<ComputeJob> job = memory_.SelectJob(demand);
    if (memory_.is_exhausted()) CloseStaleTransfers();
    if (!job || !runner_.CanStart(*job)) return;
    exchange_timer_.OnJobStarted(job->label, context_.now);
    runner_.Start(std::move(*job));
  }
}

// A transfer keeps its total or state in memory after the replica has dropped it, unless the disk
// has the state. Its receiver then starts again from a newer state. Shared files have step 0.
void ReplicaSet::CloseStaleTransfers() {
  sender_.CloseObjects([&](const ObjectKey& key) {
    if (key.kind == ObjectKind::kSum) {
      const Replica* replica = FindOrNull(replicas_, key.stage);
      return replica == nullptr || !replica->HoldsSums(key.step);
    }
    if (key.kind == ObjectKind::kDirection) return FindObject(key).first.empty();
    return key.digest && key.step > Step(0) && FindObject(key).first.empty() &&
           (!disk_.GetError().empty() || !checkpoint_manager_.HasFile(*key.digest));
  });
}

void ReplicaSet::SaveOrderedCopies() {
  for (const LeaderInboxes& inboxes : inboxes_) {
    inboxes.copy_assignment.ForEach([&](const WorkerInfo&, const CopyAssignment& copies) {
      if (copies.retention && replicas_.empty() && copies.epoch == context_.epoch) {
        checkpoint_manager_.SetRetentionLimits(*copies.retention);
      }
      // A leader's order may be from before this worker restarted.
      if (context_.options.is_paused) return;
      for (const StateSource& source : copies.states) {
        if (ContainsValue(copies.optional_steps, source.info.step) &&
            !checkpoint_manager_.ReserveSnapshotSpace(copies.stage)) {
          continue;
        }
        // A replica saves its resident states itself.
        if (copies.epoch == context_.epoch && FindObject(GetStateKey(source.info)).first.empty()) {
          fetcher_.Copy(source);
        }
      }
    });
  }
}

std::set<Stage> ReplicaSet::ListCopyStages() const {
  std::set<Stage> stages;
  for (const LeaderInboxes& inboxes : inboxes_) {
    inboxes.copy_assignment.ForEach([&](const WorkerInfo&, const CopyAssignment& copies) {
      if (!copies.states.empty()) stages.insert(copies.stage);
    });
  }
  return stages;
}

Progress ReplicaSet::GetProgress(Stage stage) const {
  Progress progress = replicas_.at(stage).GetProgress();
  progress.exchange = exchange_timer_.GetTimes(stage);
  progress.is_leaving = leaving_stages_.contains(stage);
  for (auto& [step, step_progress] : progress.steps) {
    for (const auto& [other_stage, replica] : replicas_) {
      const RemainingWork remaining = replica.EstimateRemainingWork(step);
      step_progress.other_work_us +=
          remaining.audit_us + (other_stage != stage ? remaining.own_us : 0);
    }
  }
  return progress;
}

bool ReplicaSet::UpdateReplicas() {
  // A process that never completes the transfer of its state starts no job. RecordCompletions
  // undoes this for a stable process.
  context_.is_first_microbatch_pending |= fetcher_.IsFetching();
  runner_.RecordCompletions();
  HandleJobFailure();
  if (epoch_ != context_.epoch) {
    if (runner_.IsBusy() && !replicas_.empty()) return false;
    epoch_ = context_.epoch;
    for (auto& [stage, replica] : replicas_) replica.EnterEpoch();
  }
  ResumeGuestStages();
  ApplyHostingAssignment();
  for (const ObjectKey& key : sender_.TakeRefusedKeys()) {
    // A codec version that its producer has served says nothing about this worker's cached copy.
    // Discarding that is a refusal too, which two workers would pass back and forth without end.
    if (key.kind == ObjectKind::kCodec && FindObject(key).second == key.GetProducer()) continue;
    for (const Stage stage : {key.GetProducer(), key.GetConsumer()}) {
      if (Replica* replica = FindOrNull(replicas_, stage)) replica->Discard(key);
    }
  }
  std::set<ObjectKey> demand = sender_.Serve([&](const ObjectKey& key) { return OpenObject(key); });
  demand.merge(local_demand_);
  ObjectSources requests;
  for (auto& [stage, replica] : replicas_) {
    ApplyAssignment(stage, replica);
    replica.UpdateReplica(demand, checkpoint_manager_, memory_.MeasureStatus());
    replica.AddRequests(requests);
  }
  context_.lacks_initial_weights = std::ranges::any_of(context_.hosted_stages, [&](Stage stage) {
    return replicas_.at(stage).LacksInitialWeights();
  });
  // New local demand reaches its producer in the next round.
  context_.has_completion |= ServeLocalRequests(requests, demand);
  memory_.EvictMessages();
  memory_.SetRequests(requests);
  StartJobs(demand);
  SaveOrderedCopies();
  shared_files_.ContinueCopy(fetcher_);
  loader_.StartLoads();
  fetcher_.AddRequests(receiver_, requests);
  receiver_.SetRequests(requests);
  return true;
}

}  // namespace farpipe
