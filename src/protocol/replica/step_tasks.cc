#include "protocol/replica/step_tasks.h"

#include "protocol/commit/provenance.h"
#include "protocol/replica/memory_limits.h"

namespace farpipe {

// The window advances by half of its size at a time, because each change renews the subscriptions.
// It always holds the first unfinished microbatch, so the lowest of all stages can always proceed.
std::vector<Microbatch> StepTasks::ListWindow() const {
  const Context& node = context_.node;
  const int min_size = GetMinWindowSize(node.options.thresholds, node.GetStageCount());
  const int size = std::min(window_size_.GetSize(min_size), max_window_size_);
  std::vector<Microbatch> window = assigned_.ListMembersExcept(summed_, size);
  if (std::ssize(window) < size) return window;
  const int64_t stride =
      std::max<int64_t>(int64_t{size} / 2 * node.GetTraining().microbatches / assigned_count_, 1);
  const int64_t end = (window.front().value() / stride + 2) * stride;
  std::erase_if(window, [&](Microbatch microbatch) { return microbatch.value() >= end; });
  return window;
}

void StepTasks::AddWindowItems(const Routes& routes,
                               std::map<Microbatch, WorkItem>& previous_items) {
  for (const Microbatch microbatch : ListWindow()) {
    auto node = previous_items.extract(microbatch);
    WorkItem& item = (node ? items_.insert(items_.end(), std::move(node))
                           : items_.try_emplace(items_.end(), microbatch))
                         ->second;
    item.route = *FindRoute(routes, microbatch);
    item.goal = Goal::kAdd;
  }
}

// Another stage may ask for a message that was lost with its receiver, or refused. The previous
// stage's requests also extend the window to its own, which the last stage cannot measure. The
// lowest microbatch of each kind of message always gets an item, so a full window cannot deadlock.
void StepTasks::AddDemandedItems(const TaskAssignment& assignment,
                                 const std::set<ObjectKey>& demand) {
  int gradient_count = 0;
  int activation_count = 0;
  for (auto key = demand.lower_bound({step_}); key != demand.end() && key->step == step_; ++key) {
    const Microbatch microbatch = key->microbatch;
    const bool is_gradient =
        key->kind == ObjectKind::kGradient && key->stage == context_.GetInputBoundary();
    const bool is_activation =
        key->kind == ObjectKind::kActivation && key->stage == context_.GetOutputBoundary();
    const bool is_unfinished = contributes_ && !summed_.Contains(microbatch);
    if (!(is_gradient || (is_activation && !is_unfinished)) || !assigned_.Contains(microbatch) ||
        !FindObject(*key).empty() ||
        ++(is_gradient ? gradient_count : activation_count) > max_window_size_) {
      continue;
    }
    // Gradients sort first, and their goal includes the activation.
    const Goal goal = is_unfinished ? Goal::kAdd : is_gradient ? Goal::kBackward : Goal::kForward;
    items_.try_emplace(microbatch, WorkItem{*FindRoute(assignment.routes, microbatch), goal});
  }
}

void StepTasks::SetAssignment(const TaskAssignment& assignment, bool has_total,
                              const std::set<ObjectKey>& demand, int max_window_size) {
  const Context& node = context_.node;
  max_window_size_ =
      std::max(max_window_size, GetMinWindowSize(node.options.thresholds, node.GetStageCount()));
  contributes_ = assignment.contribute && !has_total;
  if (has_total && !HasRunningTask()) sum_.reset();
  is_restart_pending_ = false;
  assigned_ = {};
  for (const auto& entry : assignment.routes) assigned_.InsertAll(entry.second);
  assigned_count_ = assigned_.size();
  std::map<Microbatch, WorkItem> previous_items = std::exchange(items_, {});
  if (contributes_) {
    AddSubtractions(assignment);
    AddWindowItems(assignment.routes, previous_items);
  }
  AddDemandedItems(assignment, demand);
  for (const auto& [microbatch, route] : assignment.audits) {
    if (!results_.contains(microbatch))
      items_.try_emplace(microbatch, WorkItem{route, Goal::kAudit});
  }
  for (auto& [microbatch, item] : items_) {
    if (item.work == nullptr) item.work = &work_[microbatch];
  }
  for (const auto& [microbatch, item] : previous_items) {
    if (items_.contains(microbatch)) continue;
    if (item.work->start_time || !item.work->input.empty() || !item.work->output_gradient.empty()) {
      finished_.push_back(microbatch);
    } else {
      work_.erase(microbatch);
    }
  }
  std::erase_if(active_, [&](Microbatch microbatch) {
    Work& work = work_.at(microbatch);
    if (!items_.contains(microbatch)) work.activations.reset();
    return work.activations == nullptr && !work.running_task;
  });
}

// Subtracting a microbatch recomputes it from the kept inputs. Starting again is cheaper if most of
// the sum must go.
void StepTasks::AddSubtractions(const TaskAssignment& assignment) {
  bool has_inputs = true;
  for (const Microbatch microbatch : assignment.subtract.ListMembers()) {
    if (!summed_.Contains(microbatch)) continue;
    has_inputs = has_inputs && HasInput(work_.at(microbatch)) && HasGradient(work_.at(microbatch));
    items_[microbatch].goal = Goal::kSubtract;
  }
  const bool was_released = sum_ == nullptr && !summed_.empty();
  if (has_inputs && !was_released && 2 * std::ssize(items_) <= summed_.size()) return;
  is_restart_pending_ = HasRunningTask();
  if (is_restart_pending_) return;
  for (const Microbatch microbatch : summed_.ListMembers()) {
    context_.node.RecordEvent({.kind = EventKind::kSubtract,
                               .stage = context_.stage,
                               .step = step_,
                               .microbatch = microbatch});
  }
  items_.clear();
  sum_.reset();
  summed_ = {};
  gradients_digest_ = {};
}

bool StepTasks::HasRunningTask() const {
  return std::any_of(active_.begin(), active_.end(), [&](Microbatch microbatch) {
    return work_.at(microbatch).running_task.has_value();
  });
}

bool StepTasks::NeedsForward(const WorkItem& item) {
  return item.work->activations == nullptr || item.goal == Goal::kForward;
}

bool StepTasks::HasInput(const Work& work) const {
  return context_.IsFirstStage() || !work.input.empty();
}

bool StepTasks::HasGradient(const Work& work) const {
  return context_.IsLastStage() || !work.output_gradient.empty();
}

void StepTasks::AddRequests(ObjectSources& requests) const {
  for (const auto& [microbatch, item] : items_) {
    const auto& [route, goal, work] = item;
    if (!HasInput(*work)) {
      AddRequest(requests, GetKey(ObjectKind::kActivation, context_.GetInputBoundary(), microbatch),
                 route.upstream);
    }
    if (goal != Goal::kForward && !HasGradient(*work)) {
      AddRequest(requests, GetKey(ObjectKind::kGradient, context_.GetOutputBoundary(), microbatch),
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
  if (object.key.kind != ObjectKind::kGradient || !work->start_time) return;
  const Duration round_trip = context_.node.now - *work->start_time;
  if (!round_trip_) round_trip_ = round_trip;
  // With a partial delay, the first microbatches also wait for the later stages' updates.
  if (context_.node.options.definition->HasPartialDelay() && !work->output.empty()) {
    round_trip_ = std::min(*round_trip_, round_trip);
  }
  window_size_.OnGradient(*work->start_time, context_.node.now);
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
  Work& work = work_.at(key.microbatch);
  work.activations.reset();
  work.was_refused |= is_produced_here;
}

// When its forward tasks have run out, a replica takes one gradient per backward task. It does not
// wait for one if the microbatches in flight cover a round trip through the later stages. Further
// ones would have to be recomputed when they move.
bool StepTasks::NeedsMoreInFlight(Microbatch computable_end, const TaskCosts& costs) const {
  if (!round_trip_) return false;
  int in_flight_count = 0;
  bool has_waiting_input = false;
  for (const auto& [microbatch, item] : items_) {
    if (item.goal == Goal::kAudit) continue;
    const Work& work = *item.work;
    const bool is_started = work.activations != nullptr || work.running_task;
    in_flight_count += is_started && !work.backward_done ? 1 : 0;
    has_waiting_input =
        has_waiting_input || (!is_started && HasInput(work) && microbatch < computable_end);
  }
  return has_waiting_input && in_flight_count * costs.backward_us < round_trip_->count();
}

// Beyond the budget, a forward task is repeated later. That pays only while the later stages do not
// have enough microbatches in flight.
bool StepTasks::IsFilling() const {
  const auto in_flight_count = std::count_if(items_.begin(), items_.end(), [&](const auto& entry) {
    return !entry.second.work->output.empty() && !HasGradient(*entry.second.work);
  });
  return in_flight_count < 2 * (Stage(context_.node.GetStageCount() - 1) - context_.stage);
}

// A stored microbatch waits only for later stages, and the last stage waits for none, so a full
// budget cannot deadlock.
JobRank StepTasks::GetRank(const WorkItem& item, const RankInputs& inputs) const {
  const Work& work = *item.work;
  if (item.goal == Goal::kAudit) {
    return HasInput(work) && HasGradient(work) ? JobRank::kAudit : JobRank::kBlocked;
  }
  if (work.activations != nullptr && item.goal != Goal::kForward) {
    if (!work.backward_done) return HasGradient(work) ? JobRank::kBackward : JobRank::kBlocked;
    const bool blocks_forward = inputs.needs_more_in_flight && !inputs.has_free_slot;
    return blocks_forward ? JobRank::kFeedsPipeline : JobRank::kWeightGradient;
  }
  if (!HasInput(work)) return JobRank::kBlocked;
  if (inputs.has_free_slot || item.goal == Goal::kForward) {
    return inputs.needs_more_in_flight ? JobRank::kFeedsPipeline : JobRank::kForward;
  }
  if (HasGradient(work)) return JobRank::kForwardOverBudget;
  // A stored microbatch may lie beyond a later stage's window. That stage waits for the first
  // unfinished microbatch, or for any that is recomputed on demand.
  const auto first = std::find_if(items_.begin(), items_.end(), [](const auto& entry) {
    return entry.second.goal == Goal::kAdd;
  });
  const bool is_awaited =
      item.goal == Goal::kBackward || (first != items_.end() && &first->second == &item);
  return work.output.empty() && (inputs.is_filling || is_awaited) ? JobRank::kForwardUnstored
                                                                  : JobRank::kBlocked;
}

std::optional<ComputeJob> StepTasks::CreateJob(const StatePtr& state, Microbatch computable_end,
                                               int free_slot_count, const TaskCosts& costs) {
  const std::optional<CodecPtr> codec = codecs_.Find(step_);
  if (!codec || is_restart_pending_) return std::nullopt;
  const RankInputs inputs{.has_free_slot = free_slot_count > 0,
                          .is_filling = free_slot_count <= 0 && IsFilling(),
                          .needs_more_in_flight = NeedsMoreInFlight(computable_end, costs)};
  // Concurrent tasks never add to the one microbatch by which the budget may be exceeded.
  const bool may_allocate = inputs.has_free_slot || !HasRunningTask();
  Microbatch microbatch;
  JobRank rank = JobRank::kBlocked;
  for (const auto& [candidate, item] : items_) {
    if (item.work->running_task || (item.work->activations == nullptr && !may_allocate)) continue;
    if (candidate >= computable_end && NeedsForward(item)) continue;
    if (const JobRank candidate_rank = GetRank(item, inputs); candidate_rank < rank) {
      microbatch = candidate;
      rank = candidate_rank;
    }
  }
  if (rank == JobRank::kBlocked) return std::nullopt;
  return CreateTaskJob(microbatch, rank, state, *codec);
}

// Only a forward task needs `state` and `codec`.
ComputeJob StepTasks::CreateTaskJob(Microbatch microbatch, JobRank rank, const StatePtr& state,
                                    const CodecPtr& codec) {
  const auto& [route, goal, work] = items_.at(microbatch);
  ComputeJob job;
  if (NeedsForward(items_.at(microbatch))) {
    job = CreateForwardJob(state, codec, microbatch,
                           goal != Goal::kForward && rank != JobRank::kForwardUnstored);
  } else {
    job = work->backward_done ? CreateWeightGradientJob(microbatch, goal)
                              : CreateBackwardJob(microbatch);
  }
  // The next step needs the earliest stage's update first.
  job.priority = {step_, rank,
                  rank == JobRank::kWeightGradient ? context_.stage.value() : microbatch.value()};
  return job;
}

std::optional<ComputeJob> StepTasks::CreateFinishingJob() {
  if (is_restart_pending_) return std::nullopt;
  std::optional<Microbatch> selected;
  for (const Microbatch microbatch : active_) {
    const WorkItem* item = FindOrNull(items_, microbatch);
    if (item == nullptr || item->goal == Goal::kForward || item->work->activations == nullptr)
      continue;
    if (item->work->backward_done)
      return CreateTaskJob(microbatch, JobRank::kFeedsPipeline, {}, {});
    if (!selected && HasGradient(*item->work)) selected = microbatch;
  }
  if (!selected) return std::nullopt;
  return CreateTaskJob(*selected, JobRank::kBackward, {}, {});
}

bool StepTasks::EvictActivations() {
  const auto last = std::find_if(active_.rbegin(), active_.rend(), [&](Microbatch microbatch) {
    const Work& work = work_.at(microbatch);
    return !work.backward_done && !HasGradient(work);
  });
  if (last == active_.rend()) return false;
  work_.at(*last).activations.reset();
  active_.erase(std::prev(last.base()));
  return true;
}

// The neighbours subscribe before a message exists, so only a fault makes them ask again.
int StepTasks::EvictMessages(int max_count) {
  for (; std::ssize(finished_) > max_count; finished_.pop_front()) {
    const Microbatch microbatch = finished_.front();
    Work* work = FindOrNull(work_, microbatch);
    if (work == nullptr || items_.contains(microbatch) || results_.contains(microbatch)) continue;
    // A task that outlasts its item may still make it the sample, whose auditor needs its inputs.
    if (active_.contains(microbatch)) continue;
    work->input = work->output = work->output_gradient = work->input_gradient = {};
  }
  return static_cast<int>(finished_.size());
}

size_t StepTasks::ModelUsedBytes(const MemorySizes& sizes) const {
  const size_t stored_count = std::ranges::count_if(
      active_, [&](Microbatch microbatch) { return work_.at(microbatch).activations != nullptr; });
  return stored_count * sizes.activation_bytes + finished_.size() * sizes.message_bytes +
         (sum_ != nullptr ? sizes.sum_bytes : 0) +
         (sum_ != nullptr || !active_.empty() ? sizes.packed_weight_bytes : 0);
}

RemainingWork StepTasks::EstimateRemainingWork(const TaskCosts& costs) const {
  RemainingWork remaining;
  if (contributes_) remaining.own_us = CountUnfinished() * costs.GetTotal();
  for (const auto& [microbatch, item] : items_) {
    if (item.goal == Goal::kAudit) remaining.audit_us += costs.GetTotal();
    if (item.work->activations == nullptr || (item.goal != Goal::kAdd && item.goal != Goal::kAudit))
      continue;
    (item.goal == Goal::kAdd ? remaining.own_us : remaining.audit_us) -=
        costs.forward_us + (item.work->backward_done ? costs.backward_us : 0);
  }
  return remaining;
}

int StepTasks::CountUnfinished() const {
  return static_cast<int>(assigned_.ListMembersExcept(summed_, SIZE_MAX).size());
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
                        .has_stopped = !contributes_ && !assigned_.empty()};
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
