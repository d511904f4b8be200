#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/replica/job_runner.h"
#include "protocol/replica/reduction.h"
#include "protocol/replica/replica_context.h"
#include "protocol/storage/checkpoint_manager.h"

namespace farpipe {

// What an update is computed from.
struct UpdateSources {
  StatePtr parent;
  EncodedSums total;
  SharedBytes feedback;

  UpdateInputs DescribeInputs(const StageState& result) const;
};

// A replica's states in memory: consecutive steps, normally from the last commit onwards, so that
// it can recompute any task of any uncommitted step.
class StateChain {
 public:
  explicit StateChain(ReplicaContext& context) : context_(context) {}

  // Drops the states that work from `base_step` does not need, except the newest older one. With
  // `keeps_parent`, the state before the base step stays for a takeover, but only in the memory
  // that a later state is not using yet.
  void DropUnneeded(Step base_step, bool keeps_parent);
  // Drops all but the committed states, at the start of an epoch.
  void DropUncommitted(const Ledger& ledger);

  std::optional<Step> GetNewestStep() const;
  // The maximum of GetNewestStep so far.
  std::optional<Step> highest_step() const { return highest_step_; }
  // These return null if there is no such state.
  StatePtr Find(Step step) const;
  // A state that has the codecs of `step`, and the weights of its delayed microbatches.
  StatePtr FindForTasks(Step step) const;
  // The microbatches of `step` below the result can be computed from FindForTasks(step).
  Microbatch GetComputableEnd(Step step) const;

  bool NeedsLoad(Step step, Step base_step) const;
  // `bytes` is empty for state 0, which is computed.
  ComputeJob CreateLoadJob(const SharedBytes& bytes, Step step);
  // `reduction` is complete, and belongs to the step after the newest state.
  ComputeJob CreateUpdateJob(Reduction& reduction);
  UpdateSources GetUpdateSources(const Reduction& reduction) const;
  // `inputs` is empty if a part of the update is another worker's result.
  void AddUpdatedState(const StatePtr& state, const UpdateSources& sources,
                       std::optional<UpdateInputs> inputs);
  // This replica has now computed all of the update that gave `state`, with `own_result`.
  void SetOwnResult(const StatePtr& state, const StateInfo& own_result, const UpdateInputs& inputs);

  void SaveAll(CheckpointManager& checkpoint_manager) const;
  std::vector<HeldState> ListHeld() const;

 private:
  struct Entry {
    StatePtr state;
    // See HeldState.
    std::optional<UpdateInputs> inputs;
    std::optional<StateInfo> own_result;
  };

  void Add(const StatePtr& state, std::optional<UpdateInputs> inputs);

  ReplicaContext& context_;
  std::map<Step, Entry> states_;
  std::optional<Step> highest_step_;
};

}  // namespace farpipe
