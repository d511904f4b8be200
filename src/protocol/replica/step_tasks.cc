#include "protocol/replica/step_tasks.h"

#include "protocol/commit/provenance.h"

namespace farpipe {

// When its forward tasks have run out, a replica takes one gradient per backward task. It never
// waits for one if the microbatches in flight cover a round trip through the later stages.
double ComputeInFlightTarget(Duration round_trip, const TaskCosts& costs) {
  constexpr double kRoundTripMargin = 1.25;
  return kRoundTripMargin * static_cast<double>(round_trip.count()) /
         static_cast<double>(std::max<int64_t>(costs.backward_us, 1));
}

void StepTasks::SetOrders(const TaskOrders& orders, bool has_total,
                          const std::set<ObjectKey>& demand) {
  const bool contributes = orders.contribute && !has_total;
  if (has_total && !HasRunningTask()) sum_.reset();
  is_restart_pending_ = false;
  has_stopped_ = !contributes && !orders.routes.empty();
  assigned_ = {};
  duties_.clear();
  for (const Route& route : orders.routes) assigned_.Insert(route.microbatch);
  if (contributes) AddSubtractions(orders);
  for (const Route& route : orders.routes) {
    const Microbatch microbatch = route.microbatch;
    const Work& work = work_[microbatch];
    if (contributes && !summed_.Contains(microbatch)) {
      duties_.push_back({route, Goal::kAdd});
    } else if (work.input_gradient.empty() &&
               demand.contains(
                   GetKey(ObjectKind::kGradient, context_.GetInputBoundary(), microbatch))) {
      duties_.push_back({route, Goal::kBackward});
    } else if (work.output.empty() &&
               demand.contains(
                   GetKey(ObjectKind::kActivation, context_.GetOutputBoundary(), microbatch))) {
      duties_.push_back({route, Goal::kForward});
    }
  }
  MicrobatchSet active;
  for (const Duty& duty : duties_) active.Insert(duty.route.microbatch);
  for (const Route& route : orders.audits) {
    if (results_.contains(route.microbatch) || active.Contains(route.microbatch)) continue;
    work_.try_emplace(route.microbatch);
    active.Insert(route.microbatch);
    duties_.push_back({route, Goal::kAudit});
  }
  for (auto& [microbatch, work] : work_) {
    if (!active.Contains(microbatch)) work.activations.reset();
  }
  // While a cluster starts, a replica may own thousands of microbatches for a moment.
  std::erase_if(work_, [&](const auto& entry) {
    const auto& [microbatch, work] = entry;
    return !assigned_.Contains(microbatch) && !active.Contains(microbatch) &&
           !summed_.Contains(microbatch) && !work.running_task && work.input.empty() &&
           work.output.empty() && work.output_gradient.empty() && work.input_gradient.empty();
  });
}

// Subtracting a microbatch recomputes it from the kept inputs. Starting again is cheaper if most of
// the sum must go.
void StepTasks::AddSubtractions(const TaskOrders& orders) {
  bool has_inputs = true;
  for (const Microbatch microbatch : orders.subtract.ListMembers()) {
    if (!summed_.Contains(microbatch)) continue;
    has_inputs = has_inputs && HasInput(work_.at(microbatch)) && HasGradient(work_.at(microbatch));
    duties_.push_back({{microbatch}, Goal::kSubtract});
  }
  const bool was_released = sum_ == nullptr && !summed_.empty();
  if (has_inputs && !was_released && 2 * static_cast<int>(duties_.size()) <= summed_.size()) return;
  is_restart_pending_ = HasRunningTask();
  if (is_restart_pending_) return;
  for (const Microbatch microbatch : summed_.ListMembers()) {
    context_.node.RecordEvent({.kind = EventKind::kSubtract,
                               .stage = context_.node.options.stage,
                               .step = step_,
                               .microbatch = microbatch});
  }
  duties_.clear();
  sum_.reset();
  summed_ = {};
  gradients_digest_ = {};
}

bool StepTasks::HasRunningTask() const {
  return std::any_of(work_.begin(), work_.end(),
                     [](const auto& entry) { return entry.second.running_task.has_value(); });
}

bool StepTasks::HasInput(const Work& work) const {
  return context_.node.IsFirstStage() || !work.input.empty();
}

bool StepTasks::HasGradient(const Work& work) const {
  return context_.node.IsLastStage() || !work.output_gradient.empty();
}

void StepTasks::AddRequests(ObjectSources& requests) const {
  for (const auto& [route, goal] : duties_) {
    const Work& work = work_.at(route.microbatch);
    if (!HasInput(work)) {
      AddRequest(requests,
                 GetKey(ObjectKind::kActivation, context_.GetInputBoundary(), route.microbatch),
                 route.upstream);
    }
    if (goal != Goal::kForward && !HasGradient(work)) {
      AddRequest(requests,
                 GetKey(ObjectKind::kGradient, context_.GetOutputBoundary(), route.microbatch),
                 route.downstream);
    }
  }
}

SharedBytes& StepTasks::GetMessage(const ObjectKey& key) {
  Work& work = work_.at(key.microbatch);
  const bool is_output_boundary = key.stage == context_.GetOutputBoundary();
  if (key.kind == ObjectKind::kActivation) return is_output_boundary ? work.output : work.input;
  return is_output_boundary ? work.output_gradient : work.input_gradient;
}

void StepTasks::OnObject(const ReceivedObject& object) {
  const Work* work = FindOrNull(work_, object.key.microbatch);
  if (work == nullptr) return;
  GetMessage(object.key) = object.bytes;
  if (object.key.kind == ObjectKind::kGradient && work->start_time && !round_trip_) {
    round_trip_ = context_.node.now - *work->start_time;
  }
}

SharedBytes StepTasks::FindObject(const ObjectKey& key) {
  return work_.contains(key.microbatch) ? GetMessage(key) : SharedBytes();
}

void StepTasks::Discard(const ObjectKey& key) {
  const bool is_produced_here =
      (key.kind == ObjectKind::kActivation) == (key.stage == context_.GetOutputBoundary());
  // An input that this replica has decoded itself is sound, and an auditor will ask for it again.
  if (FindObject(key).empty() || (!is_produced_here && sample_ == key.microbatch)) return;
  GetMessage(key) = {};
  work_.at(key.microbatch).activations.reset();
}

int StepTasks::CountStoredActivations() const {
  return static_cast<int>(std::count_if(work_.begin(), work_.end(), [](const auto& entry) {
    return entry.second.activations != nullptr || entry.second.running_task;
  }));
}

bool StepTasks::NeedsMoreInFlight(const TaskCosts& costs) const {
  if (!round_trip_) return false;
  int in_flight_count = 0;
  bool has_waiting_input = false;
  for (const auto& [route, goal] : duties_) {
    const Work& work = work_.at(route.microbatch);
    if (goal == Goal::kAudit) continue;
    const bool is_started = work.activations != nullptr || work.running_task;
    in_flight_count += is_started && !work.backward_done ? 1 : 0;
    has_waiting_input = has_waiting_input || (!is_started && HasInput(work));
  }
  return has_waiting_input && in_flight_count < ComputeInFlightTarget(*round_trip_, costs);
}

// Beyond the budget, a forward task is repeated later. That pays only while the later stages do not
// have enough microbatches in flight.
bool StepTasks::IsFilling() const {
  const auto in_flight_count = std::count_if(duties_.begin(), duties_.end(), [&](const Duty& duty) {
    const Work& work = work_.at(duty.route.microbatch);
    return !work.output.empty() && !HasGradient(work);
  });
  return in_flight_count <
         2 * (Stage(context_.node.GetStageCount() - 1) - context_.node.options.stage);
}

// A stored microbatch waits only for later stages, and the last stage waits for none, so a full
// budget cannot deadlock.
StepTasks::Rank StepTasks::GetRank(const Duty& duty, const Work& work,
                                   const RankInputs& inputs) const {
  if (duty.goal == Goal::kAudit) {
    return HasInput(work) && HasGradient(work) ? Rank::kAudit : Rank::kBlocked;
  }
  if (work.activations != nullptr && duty.goal != Goal::kForward) {
    if (!work.backward_done) return HasGradient(work) ? Rank::kBackward : Rank::kBlocked;
    const bool blocks_forward = inputs.needs_more_in_flight && !inputs.has_free_slot;
    return blocks_forward ? Rank::kFeedsPipeline : Rank::kWeightGradient;
  }
  if (!HasInput(work)) return Rank::kBlocked;
  if (inputs.has_free_slot || duty.goal == Goal::kForward) {
    return inputs.needs_more_in_flight ? Rank::kFeedsPipeline : Rank::kForward;
  }
  if (HasGradient(work)) return Rank::kForwardOverBudget;
  return work.output.empty() && inputs.is_filling ? Rank::kForwardUnstored : Rank::kBlocked;
}

std::optional<ComputeJob> StepTasks::CreateJob(const StatePtr& state, int free_slot_count,
                                               const TaskCosts& costs) {
  const std::optional<CodecPtr> codec = codecs_.Find(step_);
  if (!codec || is_restart_pending_) return std::nullopt;
  const RankInputs inputs{.has_free_slot = free_slot_count > 0,
                          .is_filling = IsFilling(),
                          .needs_more_in_flight = NeedsMoreInFlight(costs)};
  // Concurrent tasks never add to the one microbatch by which the budget may be exceeded.
  const bool may_allocate = inputs.has_free_slot || !HasRunningTask();

  const Duty* best = nullptr;
  Rank best_rank = Rank::kBlocked;
  for (const Duty& duty : duties_) {
    const Work& work = work_.at(duty.route.microbatch);
    if (work.running_task || (work.activations == nullptr && !may_allocate)) continue;
    const Rank rank = GetRank(duty, work, inputs);
    if (rank < best_rank) {
      best = &duty;
      best_rank = rank;
    }
  }
  if (best == nullptr) return std::nullopt;
  const Microbatch microbatch = best->route.microbatch;
  const Work& work = work_.at(microbatch);
  if (work.activations == nullptr || best->goal == Goal::kForward) {
    return CreateForwardJob(state, *codec, microbatch,
                            best->goal != Goal::kForward && best_rank != Rank::kForwardUnstored);
  }
  if (!work.backward_done) return CreateBackwardJob(microbatch);
  return CreateWeightGradientJob(microbatch, best->goal);
}

// Sets the microbatch's `running_task` until `job` completes or fails.
ComputeJob StepTasks::MarkRunning(ComputeJob job) {
  Work& work = work_.at(job.label.microbatch);
  work.running_task = job.task;
  job.run = [&work, run = std::move(job.run)](ThreadPool& pool) -> Completion {
    return [&work, completion = run(pool)] {
      work.running_task.reset();
      completion();
    };
  };
  job.on_failure = [&work, on_failure = std::move(job.on_failure)](bool was_refused) {
    work.running_task.reset();
    on_failure(was_refused);
  };
  return job;
}

ComputeJob StepTasks::CreateForwardJob(const StatePtr& state, const CodecPtr& codec,
                                       Microbatch microbatch, bool stores) {
  std::optional<Time>& start_time = work_.at(microbatch).start_time;
  if (!start_time) start_time = context_.node.now;
  const ObjectKey input_key =
      GetKey(ObjectKind::kActivation, context_.GetInputBoundary(), microbatch);
  const auto run =
      [this, engine = context_.engine, state, input_key, microbatch, stores,
       input = StageInput{codec, work_.at(microbatch).input}](ThreadPool& pool) -> Completion {
    ForwardResult result = engine->RunForward(state, input_key.step, microbatch, input, pool);
    if (!stores) result.activations.reset();
    return [this, input_key, microbatch, result, decoded = TraceInput(input),
            encoded = TraceMessage(result.message)] {
      Work& work = work_.at(microbatch);
      work.output = result.message;
      work.activations = result.activations;
      work.backward_done = false;
      work.output_codec_digest = encoded ? encoded->codec_digest : Digest();
      work.inputs_digest = decoded ? decoded->digest : Digest();
      RecordMessageEvent(context_.node, EventKind::kDecode, input_key, decoded);
      RecordMessageEvent(context_.node, EventKind::kEncode,
                         GetKey(ObjectKind::kActivation, context_.GetOutputBoundary(), microbatch),
                         encoded);
    };
  };
  const auto on_failure = [this, input_key](bool was_refused) {
    if (!was_refused) return;
    GetMessage(input_key) = {};
    context_.receiver.MarkRefused(input_key);
    codecs_.Discard(step_);
  };
  return MarkRunning({{"forward", step_, microbatch}, TaskKind::kForward, run, on_failure});
}

ComputeJob StepTasks::CreateBackwardJob(Microbatch microbatch) {
  const Work& current = work_.at(microbatch);
  const ObjectKey input_key =
      GetKey(ObjectKind::kGradient, context_.GetOutputBoundary(), microbatch);
  const auto run = [this, engine = context_.engine, input_key, microbatch,
                    activations = current.activations, gradient = current.output_gradient,
                    pinned_codec = current.output_codec_digest](ThreadPool& pool) -> Completion {
    const SharedBytes message = engine->RunBackward(*activations, gradient, pool);
    std::optional<MessageTrace> decoded = TraceMessage(gradient);
    if (decoded) decoded->codec_digest = pinned_codec;
    return [this, input_key, microbatch, message, decoded, encoded = TraceMessage(message)] {
      Work& work = work_.at(microbatch);
      work.input_gradient = message;
      work.backward_done = true;
      if (decoded) work.inputs_digest = work.inputs_digest + decoded->digest;
      RecordMessageEvent(context_.node, EventKind::kDecode, input_key, decoded);
      RecordMessageEvent(context_.node, EventKind::kEncode,
                         GetKey(ObjectKind::kGradient, context_.GetInputBoundary(), microbatch),
                         encoded);
    };
  };
  const auto on_failure = [this, input_key](bool was_refused) {
    if (was_refused) {
      GetMessage(input_key) = {};
      context_.receiver.MarkRefused(input_key);
    } else {
      work_.at(input_key.microbatch).activations.reset();
    }
  };
  return MarkRunning({{"backward", step_, microbatch}, TaskKind::kBackward, run, on_failure});
}

ComputeJob StepTasks::CreateWeightGradientJob(Microbatch microbatch, Goal goal) {
  if (goal == Goal::kAdd && sum_ == nullptr) sum_ = context_.engine->CreateSum(step_);
  const bool changes_sum = goal == Goal::kAdd || goal == Goal::kSubtract;
  const auto run = [this, engine = context_.engine, microbatch, goal,
                    activations = work_.at(microbatch).activations,
                    sum = changes_sum ? sum_ : nullptr](ThreadPool& pool) -> Completion {
    const Digest digest =
        engine->RunWeightGradient(*activations, sum.get(), goal == Goal::kSubtract ? -1 : 1, pool);
    return [this, microbatch, goal, digest] { OnWeightGradient(microbatch, goal, digest); };
  };
  const auto on_failure = [this, microbatch](bool) { work_.at(microbatch).activations.reset(); };
  return MarkRunning(
      {{"weight_gradient", step_, microbatch}, TaskKind::kWeightGradient, run, on_failure});
}

void StepTasks::OnWeightGradient(Microbatch microbatch, Goal goal, Digest digest) {
  work_.at(microbatch).activations.reset();
  if (goal == Goal::kAdd && !sample_) sample_ = microbatch;
  if (goal == Goal::kAudit || sample_ == microbatch) {
    results_.try_emplace(microbatch, TaskResult{work_.at(microbatch).inputs_digest, digest});
  }
  if (goal == Goal::kAdd) {
    summed_.Insert(microbatch);
    gradients_digest_ = gradients_digest_ + digest;
  } else if (goal == Goal::kSubtract) {
    summed_.Erase(microbatch);
    gradients_digest_ = gradients_digest_ - digest;
  } else {
    return;
  }
  context_.node.RecordEvent({.kind = goal == Goal::kAdd ? EventKind::kAdd : EventKind::kSubtract,
                             .stage = context_.node.options.stage,
                             .step = step_,
                             .microbatch = microbatch,
                             .digest = digest});
}

std::optional<OwnSum> StepTasks::FindSum(const MicrobatchSet& microbatches) const {
  if (summed_ != microbatches || sum_ == nullptr || !sample_) return std::nullopt;
  return OwnSum{
      sum_, {{*sample_}, ComputeSampleDigest(*sample_, results_.at(*sample_)), gradients_digest_}};
}

StepProgress StepTasks::GetProgress() const {
  StepProgress progress{.assigned = assigned_,
                        .summed = summed_,
                        .sample = sample_,
                        .results = results_,
                        .has_stopped = has_stopped_};
  for (const auto& [microbatch, work] : work_) {
    const bool is_running_forward = work.running_task == TaskKind::kForward;
    if (is_running_forward) progress.forward_started.Insert(microbatch);
    if (!work.input.empty()) progress.inputs.Insert(microbatch);
    if (!work.output_gradient.empty()) progress.gradients.Insert(microbatch);
    if (!work.output.empty() || is_running_forward) progress.outputs.Insert(microbatch);
    if (!work.input_gradient.empty()) progress.input_gradients.Insert(microbatch);
    if (work.activations == nullptr) continue;
    progress.forward_started.Insert(microbatch);
    if (work.backward_done) progress.backward_started.Insert(microbatch);
  }
  return progress;
}

}  // namespace farpipe
