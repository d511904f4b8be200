#include "fork/layer_move.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "config/method_description.h"
#include "stage/stage_state.h"
#include "stage/state_conversion.h"
#include "stage/state_sizes.h"

namespace farpipe {
namespace {

void CheckMove(const RunDefinition& source, const RunDefinition& moved, Step step) {
  if (moved.GetStageCount() != source.GetStageCount() ||
      moved.model.GetLayerCount() != source.model.GetLayerCount()) {
    throw Error(
        "a fork keeps the {} layers in {} stages, but model.layers_per_stage is [{}]. For another "
        "number of stages, export the run and start another with data.initial_weights",
        source.model.GetLayerCount(), source.GetStageCount(),
        fmt::join(moved.model.layers_per_stage, ", "));
  }
  ValidateDefinition(moved);
  if (IsSubspaceModel(source)) {
    throw Error(
        "a fork cannot change model.layers_per_stage of a subspace model, whose boundaries are "
        "part "
        "of the model");
  }
  if (step < Step(2)) throw Error("a fork can change model.layers_per_stage only from step 2 on");
}

// Makes `definition` a fork of itself at the step before `origin`, with the same data order.
void SetForkPoint(const CommitRecord& origin, RunDefinition& definition) {
  const Step step = origin.step - 1;
  ForkPoint fork = definition.origin.fork;
  fork.step = step.value();
  fork.commit_digest = origin.parent_digest.ToHex();
  fork.token_count = definition.CountTrainedTokens(step);
  fork.data_position = definition.GetDataPosition(step);
  const std::vector<uint64_t> sizes = ListStateSizes(definition);
  fork.state_sizes_bytes.assign(sizes.begin(), sizes.end());
  definition.origin.fork = std::move(fork);
}

}  // namespace

LayerMove::LayerMove(const RunHistory& history, const RunCommit& origin,
                     std::vector<int> layers_per_stage, StateReader read_state)
    : root_id_(history.front().run_id),
      origin_(origin.record),
      read_state_(std::move(read_state)),
      run_(history.at(origin.run_index)) {
  source_ = std::make_shared<const RunDefinition>(ParseDefinition(run_.definition));
  RunDefinition moved = *source_;
  moved.model.layers_per_stage = std::move(layers_per_stage);
  CheckMove(*source_, moved, origin_.step);
  if (!run_.data_digest) {
    throw Error("step {} has no record of its data; name data.train in the fork", origin_.step);
  }
  // If the origin is the first step of a fork, this run takes the place of that one.
  if (run_.fork_step < origin_.step - 1) {
    SetForkPoint(origin_, moved);
    run_.parent_index = origin.run_index;
    run_.fork_step = origin_.step - 1;
  }
  FARPIPE_CHECK(moved.GetDataPosition(origin_.step) == source_->GetDataPosition(origin_.step));
  run_.definition = ListDefinition(moved);
  run_.run_id = ComputeRunId(run_.definition, *run_.data_digest);
  run_.is_side_branch = true;
  moved_ = std::make_shared<const RunDefinition>(std::move(moved));
}

CommitRecord LayerMove::ComputeCommit() const {
  CommitRecord record = origin_;
  for (size_t stage = 0; stage < record.state_digests.size(); ++stage) {
    record.state_digests[stage] = ComputeDigest(ComputeState(stage).span());
  }
  return record;
}

// Each boundary keeps its codec, which then follows the activations of its new layer.
SharedBytes LayerMove::ComputeState(size_t stage) const {
  ThreadPool pool;
  const StageContext context(moved_, root_id_, Stage(static_cast<int>(stage)));
  const StatePtr own_state =
      DecodeStageState(StageContext(source_, root_id_, context.stage), read_state_(stage), pool);
  StateBuilder builder(context, own_state->codec_state, own_state->feedback.span());
  size_t copied_count = 0;
  for (Stage index; index < Stage(source_->GetStageCount()); ++index) {
    const StageContext source(source_, root_id_, index);
    StatePtr state = index == context.stage ? own_state : nullptr;
    for (const Parameter& parameter : context.parameters) {
      const auto match = std::ranges::find(source.parameters, parameter.name, &Parameter::name);
      if (match == source.parameters.end()) continue;
      if (!state) state = DecodeStageState(source, read_state_(index.value()), pool);
      CopyParameter(parameter, *match, state->bytes.span(), builder);
      ++copied_count;
    }
  }
  FARPIPE_CHECK(copied_count == context.parameters.size());
  return std::move(builder).Finish(own_state->info)->bytes;
}

}  // namespace farpipe
