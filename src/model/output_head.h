#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/linear.h"
#include "model/norm.h"

namespace farpipe {

// loss = sum over tokens of cross_entropy(lm_head(norm(hidden)), target)
// The gradient includes the z-loss, but the returned loss does not.
class OutputHead {
 public:
  // The logits exist only per token block, so the forward pass already backpropagates them.
  struct Activations {
    Norm::Activations norm;
    PackedFactor logit_gradient;
    std::vector<Matrix<float>> norm_output_gradients;  // Per token block.
  };

  OutputHead(const StageShape& shape, const StageParameters& parameters, ThreadPool& pool);

  // Returns the loss. Fills `activations` unless it is null.
  double RunForward(MatrixView<const float> hidden, std::span<const uint32_t> targets,
                    std::optional<Activations>* activations, ThreadPool& pool) const;
  // Sets `gradient` to that of loss_scale * loss.
  void RunBackward(Activations activations, float loss_scale, MatrixView<float> gradient,
                   DeferredGradients& deferred, ThreadPool& pool) const;

  void ComputeLogits(MatrixView<const float> hidden, MatrixView<float> logits,
                     ThreadPool& pool) const;

 private:
  Norm norm_;
  Linear projection_;
  double z_loss_;
};

}  // namespace farpipe
