#include "stage/state_info.h"

#include "base/serialize.h"

namespace farpipe {

Digest ComputeCommitDigest(const CommitRecord& record) { return ComputeDigest(Serialize(record)); }

CommitRecord AssembleCommitRecord(const CommitRecord* parent, const std::vector<StateInfo>& states,
                                  std::optional<double> validation_loss) {
  FARPIPE_CHECK(!states.empty());
  FARPIPE_CHECK(parent == nullptr || parent->state_digests.size() == states.size());
  CommitRecord record{.step = parent ? parent->step + 1 : Step(1),
                      .parent_digest = parent ? ComputeCommitDigest(*parent) : states[0].run_id,
                      .loss = states.back().loss,
                      .validation_loss = validation_loss};
  for (size_t index = 0; index < states.size(); ++index) {
    const StateInfo& state = states[index];
    FARPIPE_CHECK(state.stage == Stage(static_cast<int>(index)));
    if (state.step != record.step || state.run_id != states[0].run_id) {
      throw Error("cannot commit step {} of run {}: stage {} has step {} of run {}", record.step,
                  states[0].run_id.ToHex(), state.stage, state.step, state.run_id.ToHex());
    }
    if (parent != nullptr && state.parent_digest != parent->state_digests[index]) {
      throw Error("cannot commit step {}: stage {} descends from state {}, but {} was committed",
                  record.step, state.stage, state.parent_digest.ToHex(),
                  parent->state_digests[index].ToHex());
    }
    if (index > 0 && state.input_boundary_digest != states[index - 1].output_boundary_digest) {
      throw Error("cannot commit step {}: stage {} and stage {} exchanged different messages",
                  record.step, index - 1, index);
    }
    record.state_digests.push_back(state.digest);
  }
  return record;
}

}  // namespace farpipe
