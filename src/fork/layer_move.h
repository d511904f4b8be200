#pragma once

// A fork with another model.layers_per_stage. A worker continues a stage from that stage's own
// checkpoint, so the copy of `fork --output` gets its origin with the layers moved already. Those
// states and their commit have other digests than the source's. They therefore belong to a run of
// their own, which has only that step (journal/moving-layers.md).

#include <functional>
#include <vector>

#include "config/run_definition.h"
#include "config/run_history.h"
#include "store/checkpoint_query.h"

namespace farpipe {

class LayerMove {
 public:
  using StateReader = std::function<SharedBytes(size_t stage)>;

  // `read_state` returns the states of `origin`. Throws Error if the run that computed it cannot
  // have `layers_per_stage`.
  LayerMove(const RunHistory& history, const RunCommit& origin, std::vector<int> layers_per_stage,
            StateReader read_state);

  // The run to append to the history.
  const RunRecord& run() const { return run_; }
  // These two hold at most three states at a time.
  CommitRecord ComputeCommit() const;
  SharedBytes ComputeState(size_t stage) const;

 private:
  Digest root_id_;
  CommitRecord origin_;
  StateReader read_state_;
  std::shared_ptr<const RunDefinition> source_;
  std::shared_ptr<const RunDefinition> moved_;
  RunRecord run_;
};

}  // namespace farpipe
