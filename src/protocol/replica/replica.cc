#include "protocol/replica/replica.h"

#include <climits>

#include <limits>

#include "protocol/durability/second_site.h"

namespace farpipe {
namespace {

constexpr Duration kMaxUpdateDeferral = seconds(30);
// A job's operations grow with the state's bytes times the rows of its matrix products. The slowest
// machine processes this many of those per microsecond.
constexpr int64_t kMinByteRowsPerUs = 4000;

}  // namespace

Replica::Replica(Context& context, Stage stage, ObjectReceiver& receiver, StateFetcher& fetcher,
                 const Ledger& ledger, const JobRunner& runner)
    : context_{context, receiver,
               std::make_shared<StageEngine>(context.options.definition, context.options.run_id,
                                             stage, context.options.dataset),
               stage},
      fetcher_(fetcher),
      ledger_(ledger),
      runner_(runner),
      sizes_(context.options.modeled_sizes
                 ? context.options.modeled_sizes->at(stage.value())
                 : ComputeMemorySizes(*context_.engine, context.options.max_concurrent_jobs)),
      states_(context_),
      codecs_(context_) {}

void Replica::EnterEpoch() {
  std::optional<StateSource> load =
      std::exchange(assignment_, {.base_step = assignment_.base_step}).load;
  // An agreed state stays valid, so its transfer continues.
  if (load && ledger_.FindStateDigest(load->info.step, context_.stage) == load->info.digest) {
    assignment_.load = std::move(load);
  }
  first_agreed_step_ = solo_agreed_step_ = std::nullopt;
  steps_.clear();
  reductions_.clear();
  divided_updates_.Clear();
  segmented_update_.Drop();
  codecs_.DropThrough(Step(std::numeric_limits<int64_t>::max()));
  states_.DropUncommitted(ledger_);
}

void Replica::OnObject(const ReceivedObject& object) {
  const ObjectKey& key = object.key;
  if (key.kind == ObjectKind::kCodec) {
    codecs_.OnObject(object);
  } else if (key.kind == ObjectKind::kDirection) {
    divided_updates_.OnObject(object);
  } else if (key.kind == ObjectKind::kSum || key.kind == ObjectKind::kFeedback) {
    if (Reduction* reduction = FindOrNull(reductions_, key.step)) reduction->OnObject(object);
  } else if (StepWork* work = FindOrNull(steps_, key.step)) {
    if (key.kind == ObjectKind::kValidation) {
      work->validation.OnObject(object);
    } else {
      work->training.OnObject(object);
    }
  }
}

SharedBytes Replica::FindObject(const ObjectKey& key) {
  const bool is_own = key.stage == context_.GetOutputBoundary();
  if (key.step < Step(0) || key.stage < Stage(0)) return {};
  if (!is_own && key.stage != context_.GetInputBoundary()) return {};
  StepWork* work = FindOrNull(steps_, key.step);
  const Reduction* reduction = is_own ? FindOrNull(reductions_, key.step) : nullptr;
  switch (key.kind) {
    case ObjectKind::kActivation:
    case ObjectKind::kGradient:
      return work != nullptr ? work->training.FindObject(key) : SharedBytes();
    case ObjectKind::kValidation:
      return work != nullptr ? work->validation.FindObject(key) : SharedBytes();
    case ObjectKind::kCodec:
      if (!is_own) return codecs_.FindBytes(key.step);
      if (const StatePtr state = states_.FindForTasks(key.step)) {
        if (!context_.IsLastStage()) return GetCodecBytes(state, key.step);
      }
      return {};
    case ObjectKind::kFeedback:
      if (const StatePtr state = states_.Find(key.step - 1); state != nullptr && !is_own) {
        return GetFeedbackBytes(state);
      }
      [[fallthrough]];
    case ObjectKind::kSum:
      return reduction != nullptr ? reduction->FindObject(key) : SharedBytes();
    case ObjectKind::kDirection:
      return is_own ? divided_updates_.FindObject(key) : SharedBytes();
    case ObjectKind::kState:
      if (const StatePtr state = states_.Find(key.step)) {
        if (GetStateInfo(*state).digest == key.digest) return GetStateBytes(state);
      }
  }
  return {};
}

void Replica::Discard(const ObjectKey& key) {
  if (key.kind == ObjectKind::kCodec && key.stage == context_.GetInputBoundary()) {
    codecs_.Discard(key.step);
  } else if (key.kind == ObjectKind::kSum && key.stage == context_.stage) {
    if (Reduction* reduction = FindOrNull(reductions_, key.step)) reduction->OnRefusal(key);
  } else if (StepWork* work = FindOrNull(steps_, key.step)) {
    if (key.kind == ObjectKind::kValidation) work->validation.Discard(key);
    if (key.kind == ObjectKind::kActivation || key.kind == ObjectKind::kGradient) {
      work->training.Discard(key);
    }
  }
}

// See CatchUpPlanner::kMaxExtendedLagSteps.
void Replica::DropExcessTotals() {
  const Step last_step = assignment_.base_step - kMaxLagSteps;
  size_t size_bytes = 0;
  for (auto end = reductions_.upper_bound(last_step); end != reductions_.begin(); --end) {
    for (const auto& [key, bytes] : std::prev(end)->second.GetTotal()) size_bytes += bytes.size();
    if (size_bytes <= context_.engine->GetStateSizeBytes()) continue;
    reductions_.erase(reductions_.begin(), end);
    return;
  }
}

// Runs only between jobs, because a job's completion refers to the objects that created it.
void Replica::DropUnneeded() {
  const Step base_step = assignment_.base_step;
  const Step last_step = base_step + 2 * (kMaxUncommittedSteps + 1);
  std::erase_if(steps_, [&](const auto& entry) {
    return entry.first <= base_step || entry.first > last_step;
  });
  std::erase_if(reductions_, [&](const auto& entry) {
    return entry.first < assignment_.oldest_needed_total || entry.first > last_step;
  });
  // These steps have no plan, and remain only for replicas that are catching up.
  for (auto& [step, reduction] : reductions_) {
    if (step < base_step) reduction.DropPartialSums();
  }
  DropExcessTotals();
  codecs_.DropThrough(base_step);
  // While a promoted standby's report is missing, the stages seem to have no step in common.
  const RetentionLimits& limits = assignment_.retention;
  const bool may_need_parent =
      base_step > Step(1) &&
      (limits.takeover.standby_step == base_step - 1 || limits.common_step < base_step);
  states_.DropUnneeded(base_step, may_need_parent && memory_.may_run_ahead);
}

void Replica::ApplyAssignment(const std::set<ObjectKey>& demand) {
  for (const auto& [step, assignment] : assignment_.reductions) {
    reductions_.try_emplace(step, context_, step).first->second.SetAssignment(assignment);
  }
  for (auto& [step, reduction] : reductions_) reduction.ObserveDemand(demand);
  divided_updates_.SetAssignments(assignment_.updates, assignment_.base_step,
                                  memory_.may_run_ahead);
  for (const auto& entry : assignment_.tasks) {
    const Step step = entry.first;
    if (!steps_.contains(step)) {
      steps_.emplace(step, StepWork{{context_, codecs_, step}, {context_, codecs_, step}});
    }
  }
  const TaskAssignment no_assignment;
  for (auto& [step, work] : steps_) {
    const TaskAssignment* found = FindOrNull(assignment_.tasks, step);
    const TaskAssignment& assignment = found != nullptr ? *found : no_assignment;
    const Reduction* reduction = FindOrNull(reductions_, step);
    work.training.SetAssignment(assignment, reduction != nullptr && reduction->IsComplete(), demand,
                                CountStorableMessages() / 4);
    work.validation.SetAssignment(assignment, demand);
  }
}

void Replica::AddRequests(ObjectSources& requests) const {
  divided_updates_.AddRequests(requests);
  for (const auto& [step, assignment] : assignment_.tasks) {
    codecs_.AddRequests(step, assignment.codec_source, requests);
  }
  for (const auto& [step, work] : steps_) {
    work.training.AddRequests(requests);
    work.validation.AddRequests(requests);
  }
  for (const auto& [step, assignment] : assignment_.reductions) {
    if (step > admitted_step_ && !memory_.may_run_ahead) break;
    reductions_.at(step).AddRequests(states_.FindForTasks(step) != nullptr, requests);
  }
}

bool Replica::NeedsLoad() const {
  return assignment_.load && states_.NeedsLoad(assignment_.load->info.step, assignment_.base_step);
}

std::optional<ComputeJob> Replica::CreateLoadJob() {
  if (!NeedsLoad() || !is_load_admitted_) return std::nullopt;
  const Step step = assignment_.load->info.step;
  if (step == Step(0)) return states_.CreateLoadJob({}, step);
  const SharedBytes bytes = fetcher_.Fetch(*assignment_.load, context_.engine->GetStateSizeBytes());
  if (bytes.empty()) return std::nullopt;
  return states_.CreateLoadJob(bytes, step);
}

std::optional<ComputeJob> Replica::CreateReductionJob(const std::set<ObjectKey>& demand) {
  for (auto& [step, reduction] : reductions_) {
    const StepWork* work = FindOrNull(steps_, step);
    const auto own_sum =
        work != nullptr ? work->training.FindSum(reduction.GetOwnMicrobatches()) : std::nullopt;
    if (std::optional<ComputeJob> job = reduction.CreateJob(own_sum, demand)) {
      job->priority = {Step(0), JobRank::kSum, context_.stage.value()};
      return job;
    }
  }
  return CreateUpdateJob();
}

// A segmented update holds a further state while it waits, so it begins only with spare memory.
std::optional<ComputeJob> Replica::SelectUpdateJob(Step step, Reduction& reduction,
                                                   bool is_standby) {
  const bool is_complete = reduction.IsComplete();
  if (!segmented_update_.IsInProgress() && divided_updates_.IsDivided(step)) {
    return is_complete ? std::optional(divided_updates_.CreateUpdateJob(reduction)) : std::nullopt;
  }
  const bool may_begin = memory_.may_run_ahead && (is_standby || !is_complete);
  if (segmented_update_.IsInProgress() || (may_begin && segmented_update_.IsApplicable())) {
    return segmented_update_.CreateJob(reduction, /*applies_one_segment=*/is_standby);
  }
  return is_complete ? std::optional(states_.CreateUpdateJob(reduction)) : std::nullopt;
}

std::optional<ComputeJob> Replica::CreateUpdateJob() {
  const std::optional<Step> newest_step = states_.GetNewestStep();
  if (!newest_step || *newest_step >= assignment_.base_step + kMaxUncommittedSteps)
    return std::nullopt;
  const Step step = *newest_step + 1;
  if (step > oldest_unfinished_step_ && !memory_.may_run_ahead &&
      !segmented_update_.IsInProgress()) {
    return std::nullopt;
  }
  Reduction* next = FindOrNull(reductions_, step);
  const bool is_standby = context_.node.standby_stages.contains(context_.stage);
  if (next == nullptr || runner_.FindFailedUpdate(context_.stage)) return std::nullopt;
  std::optional<ComputeJob> selected_job = SelectUpdateJob(step, *next, is_standby);
  if (!selected_job) return std::nullopt;
  ComputeJob& job = *selected_job;
  job.priority = {step, JobRank::kUpdate, context_.stage.value()};
  // A takeover needs only the total, so a standby uses idle time until its totals accumulate.
  if (is_standby) {
    const Reduction* later = FindOrNull(reductions_, step + 1);
    const bool is_late = later != nullptr && later->IsComplete();
    job.priority = {step + (is_late ? 0 : 2 * kMaxUncommittedSteps), JobRank::kAudit};
    job.is_preemptible = job.label.update_part != UpdatePart::kNone;
    return job;
  }
  // No stage waits for a replica without work, so it lets the next step's first microbatches pass.
  // A dispute does wait for it, while refusals can repeat those microbatches without end.
  if (deferred_step_ != step) {
    deferred_step_ = step;
    deferral_deadline_ = context_.node.now + kMaxUpdateDeferral;
  }
  if (const StepWork* work = FindOrNull(steps_, step + 1);
      work != nullptr && !work->training.IsNeeded() && context_.node.now < deferral_deadline_) {
    job.priority = {step + 1, JobRank::kForward, context_.node.GetTraining().microbatches / 8};
  }
  return job;
}

// An earlier step never waits for the slots that a later one occupies.
std::optional<ComputeJob> Replica::CreateTaskJob(size_t budget_bytes) {
  auto free_slot_count =
      static_cast<int>(std::clamp<size_t>(budget_bytes / sizes_.activation_bytes, 1, INT_MAX));
  for (auto& [step, work] : steps_) {
    free_slot_count -= work.training.CountStoredActivations();
    if (const StatePtr state = states_.Find(step)) {
      if (std::optional<ComputeJob> job = work.validation.CreateJob(state)) return job;
    }
    if (step > admitted_step_) break;
    if (const StatePtr state = states_.FindForTasks(step)) {
      if (std::optional<ComputeJob> job =
              work.training.CreateJob(state, states_.GetComputableEnd(step), free_slot_count,
                                      runner_.EstimateCosts(context_.stage))) {
        return job;
      }
    }
  }
  return std::nullopt;
}

// Every worker is alone until it has met its peers, so that counts only after a further commit.
void Replica::ObserveReplicaCount(size_t replica_count) {
  const Step agreed_step = ledger_.GetAgreedStep();
  if (states_.Find(agreed_step) == nullptr) return;
  if (!first_agreed_step_) first_agreed_step_ = agreed_step;
  if (replica_count == 1 && agreed_step > *first_agreed_step_) solo_agreed_step_ = agreed_step;
}

void Replica::UpdateReplica(const std::set<ObjectKey>& demand,
                            CheckpointManager& checkpoint_manager, const MemoryStatus& memory) {
  states_.SaveAll(checkpoint_manager);
  if (!runner_.IsBusy()) DropUnneeded();
  AdmitWork(memory);
  ApplyAssignment(demand);
  segmented_update_.DropIfStale(
      FindOrNull(reductions_, states_.GetNewestStep().value_or(Step(0)) + 1));
  load_job_ = CreateLoadJob();
}

std::optional<ComputeJob> Replica::CreateJob(const std::set<ObjectKey>& demand,
                                             size_t activation_budget_bytes) {
  std::optional<ComputeJob> job = load_job_;
  if (!job) {
    job = CreateReductionJob(demand);
    KeepMoreUrgentJob(codecs_.CreateJob(), job);
    if (!runner_.FindFailedUpdate(context_.stage)) {
      KeepMoreUrgentJob(divided_updates_.CreateAuditJob(), job);
    }
    KeepMoreUrgentJob(CreateTaskJob(activation_budget_bytes), job);
  }
  return PrepareJob(std::move(job));
}

std::optional<ComputeJob> Replica::PrepareJob(std::optional<ComputeJob> job) const {
  const std::optional<JobFailure>& failure = context_.node.job_failure;
  if (!job || (failure && failure->stage == context_.stage && job->label.step >= failure->step)) {
    return std::nullopt;
  }
  job->label.stage = context_.stage;
  job->memory_bytes = EstimateJobBytes(*job);
  const RunDefinition& definition = *context_.node.options.definition;
  job->max_duration =
      Duration(context_.engine->GetStateSizeBytes() / kMinByteRowsPerUs *
               (definition.GetTokensPerMicrobatch() + definition.model.hidden_size));
  return job;
}

bool Replica::LacksInitialWeights() const {
  const RunDefinition& definition = *context_.node.options.definition;
  return assignment_.load && assignment_.load->info.step == Step(0) &&
         definition.origin.fork.step == 0 && !definition.CanStartFrom(Step(0));
}

bool Replica::IsNeeded() const {
  return std::any_of(steps_.begin(), steps_.end(),
                     [](const auto& entry) { return entry.second.training.IsNeeded(); });
}

RemainingWork Replica::EstimateRemainingWork(Step step) const {
  const StepWork* work = FindOrNull(steps_, step);
  if (work == nullptr) return {};
  return work->training.EstimateRemainingWork(runner_.EstimateCosts(context_.stage));
}

void Replica::AddToInventory(Inventory& inventory) const {
  inventory.states = states_.ListHeld();
  for (HeldState& held : inventory.states) {
    held.is_audit_pending = divided_updates_.IsAuditPending(held.info.step);
  }
  inventory.solo_agreed_step = solo_agreed_step_;
  for (const auto& [step, reduction] : reductions_) {
    if (reduction.IsComplete()) inventory.totals[step] = reduction.GetPlanVersion();
    if (reduction.is_blocking_tree()) inventory.blocked_tree_steps.push_back(step);
  }
}

const StateInfo* Replica::FindNewestStateInfo() const {
  const std::optional<Step> step = states_.GetNewestStep();
  return step ? &GetStateInfo(*states_.Find(*step)) : nullptr;
}

Progress Replica::GetProgress() const {
  Progress progress{context_.node.epoch, runner_.EstimateCosts(context_.stage), {}, context_.stage};
  if (assignment_.agreed_step == ledger_.GetAgreedStep()) {
    progress.unavailability_ms = assignment_.unavailability_ms;
  }
  for (const auto& [step, work] : steps_) {
    StepProgress& step_progress = progress.steps[step] = work.training.GetProgress();
    work.validation.AddToProgress(step_progress);
  }
  progress.failed_update = runner_.FindFailedUpdate(context_.stage);
  return progress;
}

}  // namespace farpipe
