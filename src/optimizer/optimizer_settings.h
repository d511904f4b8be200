#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace farpipe {

// The [optimizer] table.
struct OptimizerSettings {
  // "muon": Muon for the hidden matrices and AdamW for the rest. "adamw": AdamW for every tensor.
  std::string name = "muon";
  double learning_rate = 0.02;
  // Multiples of `learning_rate` for the tensors that AdamW updates beside Muon. With "adamw",
  // every tensor uses `learning_rate` itself.
  double embedding_rate_scale = 5;
  double head_rate_scale = 0.2;
  double gain_rate_scale = 0.5;

  int warmup_steps = 20;
  std::string decay = "linear";  // Or "cosine".
  double decay_fraction = 0.5;   // The final part of the run over which the rate decays.
  int decay_steps = 0;           // If positive, the length of that part instead.
  double final_rate_scale = 0;   // The multiple of `learning_rate` that the decay ends at.

  double momentum = 0.95;  // Muon's, with Nesterov's correction.
  // Muon's orthogonalization: 1 is optimizer/newton_schulz.h, which runs up to release 0.3.1 keep,
  // and 2 is optimizer/fast_newton_schulz.h.
  int newton_schulz_version = 2;
  double beta1 = 0.9;
  double beta2 = 0.95;
  double epsilon = 1e-10;
  double weight_decay = 0;  // Decoupled; applies to the hidden matrices and the head.
  // Extends the decay to the norms' gains. Without it they grow to undo the decay of the matrices,
  // and the loss of a long run creeps up (journal/loss-creep.md). Runs of release 0.1.0 keep false.
  bool decay_gains = true;
  // The gradient norm of each of a stage's groups is limited to clip_norm / sqrt(stages x groups).
  // 0 turns clipping off.
  double clip_norm = 1;
  // A group is a run of tensors with at least this many parameters, so it can be updated before the
  // sums of the others have arrived (journal/segmented-update.md). With 0, which runs up to release
  // 0.3.1 keep, a stage is one group.
  int clip_group_parameters = 8'000'000;
  // Each row of a microbatch's gradient is rounded to this many bits of the row's maximum, sign
  // included.
  int gradient_bits = 8;
};

// Returns the multiple of the peak learning rate for `step` in [1, step_count]: linear warm-up,
// a plateau, then the decay. It is positive at every step.
double ComputeScheduleFactor(const OptimizerSettings& settings, Step step, int64_t step_count);

}  // namespace farpipe
