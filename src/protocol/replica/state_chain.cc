#include "protocol/replica/state_chain.h"

namespace farpipe {

UpdateInputs UpdateSources::DescribeInputs(const StageState& result) const {
  return {MergeProvenances(total), ComputeDigest(feedback.span()),
          ComputeDigest(GetFeedbackBytes(parent).span()), GetTotalDigest(result)};
}

void StateChain::DropUnneeded(Step base_step, bool keeps_parent) {
  const Step first_step = keeps_parent && GetNewestStep() == base_step ? base_step - 1 : base_step;
  states_.erase(states_.upper_bound(base_step + kMaxUncommittedSteps), states_.end());
  while (states_.size() > 1 && states_.begin()->first < first_step) states_.erase(states_.begin());
}

void StateChain::DropUncommitted(const Ledger& ledger) {
  const auto first_void = std::find_if(states_.begin(), states_.end(), [&](const auto& entry) {
    const StateInfo& info = GetStateInfo(*entry.second.state);
    return ledger.FindStateDigest(info.step, info.stage) != info.digest;
  });
  states_.erase(first_void, states_.end());
}

std::optional<Step> StateChain::GetNewestStep() const {
  if (states_.empty()) return std::nullopt;
  return states_.rbegin()->first;
}

StatePtr StateChain::Find(Step step) const {
  const Entry* entry = FindOrNull(states_, step);
  return entry != nullptr ? entry->state : nullptr;
}

StatePtr StateChain::FindForTasks(Step step) const {
  const StatePtr parent = Find(step - 1);
  return parent != nullptr ? parent : Find(step - 1 - context_.node.GetTraining().GetMaxDelay());
}

Microbatch StateChain::GetComputableEnd(Step step) const {
  const RunDefinition& definition = *context_.node.options.definition;
  if (Find(step - 1) != nullptr) return Microbatch(definition.training.microbatches);
  if (FindForTasks(step) == nullptr) return Microbatch(0);
  return Microbatch(definition.CountDelayedMicrobatches(context_.stage));
}

bool StateChain::NeedsLoad(Step step, Step base_step) const {
  if (step > context_.node.GetFinalStep()) return false;  // It belongs to a later run.
  if (states_.contains(step) || !context_.node.options.definition->CanStartFrom(step)) return false;
  return states_.empty() || states_.begin()->first > base_step || states_.rbegin()->first < step;
}

void StateChain::Add(const StatePtr& state, std::optional<UpdateInputs> inputs) {
  const StateInfo& info = GetStateInfo(*state);
  if (GetNewestStep() != info.step - 1) states_.clear();
  states_[info.step] = {state, std::move(inputs)};
  highest_step_ = std::max(highest_step_, std::optional(info.step));
}

ComputeJob StateChain::CreateLoadJob(const SharedBytes& bytes, Step step) {
  const auto run = [this, engine = context_.engine, bytes](ThreadPool& pool) -> Completion {
    const bool is_initial = bytes.empty();
    const StatePtr state =
        is_initial ? engine->CreateInitialState(pool) : engine->DecodeState(bytes, pool);
    return [this, state, is_initial] {
      Add(state, is_initial ? std::optional(UpdateInputs()) : std::nullopt);
    };
  };
  return {.label = {"load", step}, .run = run};
}

UpdateSources StateChain::GetUpdateSources(const Reduction& reduction) const {
  return {states_.rbegin()->second.state, reduction.GetTotal(), reduction.GetFeedback()};
}

void StateChain::AddUpdatedState(const StatePtr& state, const UpdateSources& sources,
                                 std::optional<UpdateInputs> inputs) {
  const StateInfo& info = GetStateInfo(*state);
  Event event{
      .kind = EventKind::kUpdate, .stage = info.stage, .step = info.step, .digest = info.digest};
  for (const auto& [key, bytes] : sources.total) {
    if (key.shard.HasScalars()) event.parts.push_back(key.microbatches);
  }
  event.detail = MergeProvenances(sources.total).gradients_digest.ToHex();
  context_.node.RecordEvent(std::move(event));
  Add(state, std::move(inputs));
}

void StateChain::SetOwnResult(const StatePtr& state, const StateInfo& own_result,
                              const UpdateInputs& inputs) {
  Entry* entry = FindOrNull(states_, own_result.step);
  if (entry == nullptr || entry->state != state) return;
  entry->inputs = inputs;
  if (own_result.digest != GetStateInfo(*state).digest) entry->own_result = own_result;
}

ComputeJob StateChain::CreateUpdateJob(Reduction& reduction) {
  const auto run = [this, engine = context_.engine,
                    sources = GetUpdateSources(reduction)](ThreadPool& pool) -> Completion {
    const StatePtr state =
        engine->ApplyUpdate(sources.parent, ListSumBytes(sources.total), sources.feedback, pool);
    return [this, state, sources, inputs = sources.DescribeInputs(*state)] {
      AddUpdatedState(state, sources, inputs);
    };
  };
  const auto on_failure = [&reduction](bool was_refused) {
    if (was_refused) reduction.DiscardInputs();
  };
  return {{"update", states_.rbegin()->first + 1}, std::nullopt, run, on_failure};
}

void StateChain::SaveAll(CheckpointManager& checkpoint_manager) const {
  for (const auto& [step, entry] : states_) {
    checkpoint_manager.Save(GetStateInfo(*entry.state), GetStateBytes(entry.state));
  }
}

std::vector<HeldState> StateChain::ListHeld() const {
  std::vector<HeldState> held;
  held.reserve(states_.size());
  for (const auto& [step, entry] : states_) {
    held.push_back({.info = GetStateInfo(*entry.state),
                    .inputs = entry.inputs,
                    .own_result = entry.own_result});
  }
  return held;
}

}  // namespace farpipe
