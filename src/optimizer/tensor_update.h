#pragma once

#include <cstdint>

#include "base/ids.h"
#include "kernels/matrix.h"
#include "optimizer/element_updates.h"
#include "optimizer/optimizer_settings.h"

namespace farpipe {

enum class UpdateRule : uint8_t { kMuon, kAdamW };

// One optimizer step of one tensor.
struct TensorUpdate {
  UpdateRule rule;
  Step step;             // Counted from the moments' last reset.
  double learning_rate;  // With the schedule applied.
  double weight_decay;
  double gradient_scale;       // From clipping.
  float nesterov_weight = 1;   // See ComputeNesterovDirection.
  MatrixView<float> gradient;  // Contiguous. Overwritten.
  ArrayUpdate weights;
  ArrayUpdate first_moment;
  ArrayUpdate second_moment;  // AdamW only.
  // Only with a delayed update: the gradient is one step old, and the weights move by
  // 2 u[n] - u[n - 1] to anticipate the update that is still in flight.
  ArrayUpdate last_update;
};

void UpdateTensor(const OptimizerSettings& settings, const TensorUpdate& update, ThreadPool& pool);

// The three phases of UpdateTensor with Muon. Each passes its result on in TensorUpdate::gradient.
// The second depends on nothing else, so another machine can compute it.
void ComputeMuonInput(const OptimizerSettings& settings, const TensorUpdate& update,
                      ThreadPool& pool);
void OrthogonalizeDirection(const OptimizerSettings& settings, MatrixView<float> direction,
                            ThreadPool& pool);
void ApplyMuonDirection(const TensorUpdate& update, ThreadPool& pool);

}  // namespace farpipe
