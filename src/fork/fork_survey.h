#pragma once

#include <vector>

#include "store/checkpoint_query.h"

namespace farpipe {

// What the workers of one run know about the step of a --fork-at. They exchange it in their
// handshakes, so that it reaches the forking worker over any path, and without a session.
struct ForkSurvey {
  Digest run_id;  // Of the current run. Zero if all workers have empty directories.
  Step fork_step;
  // The home and guest stages of the workers that answered. One without a home stage covers those
  // it stores.
  std::vector<Stage> covered_stages;
  // The states and commits of `fork_step`, and the last commits. It has no history.
  CheckpointInventory inventory;
  std::vector<Digest> tokenizer_digests;  // Those that the workers have recorded for the run.
  FARPIPE_FIELDS(run_id, fork_step, covered_stages, inventory, tokenizer_digests)

  // `home_stage` may be kNoHomeStage.
  void AddWorker(int home_stage, CheckpointInventory stored);
  // Ignores a survey of another run or step.
  void MergeSurvey(const ForkSurvey& other);
};

}  // namespace farpipe
