#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/random.h"
#include "kernels/sparse_rows.h"
#include "model/linear.h"
#include "model/norm.h"

namespace farpipe {

// Whether the gradient of the logits is a sparse estimate (journal/sampled-logits.md). With a small
// vocabulary, the dense products are faster.
inline bool HasSampledLogits(const StageShape& shape) {
  constexpr size_t kMinSampledVocabSize = 1024;
  return shape.is_backward_sampled && !shape.is_forward_only &&
         shape.vocab_size >= kMinSampledVocabSize;
}

// loss = sum over tokens of cross_entropy(lm_head(norm(hidden)), target)
// The gradient includes the z-loss, but the returned loss does not.
class OutputHead {
 public:
  // The logits exist only per token block, so the forward pass already backpropagates them.
  struct Activations {
    Norm::Activations norm;
    // Only one of these two is set.
    PackedFactor logit_gradient;
    SparseRows sampled_logit_gradient;
    std::vector<Matrix<float>> norm_output_gradients;  // Per token block.
  };

  OutputHead(const StageShape& shape, const StageParameters& parameters, ThreadPool& pool);

  // Returns the loss. Fills `activations` unless it is null.
  double RunForward(MatrixView<const float> hidden, std::span<const uint32_t> targets,
                    RandomStream sampling_stream, std::optional<Activations>* activations,
                    ThreadPool& pool) const;
  // Sets `gradient` to that of loss_scale * loss.
  void RunBackward(Activations activations, float loss_scale, MatrixView<float> gradient,
                   DeferredGradients& deferred, ThreadPool& pool) const;

  void ComputeLogits(MatrixView<const float> hidden, MatrixView<float> logits,
                     ThreadPool& pool) const;

 private:
  // Both overwrite the block's `logits`, and set its `losses` and its part of `kept`.
  void BackpropagateExactly(TokenBlock block, MatrixView<float> logits,
                            std::span<const uint32_t> targets, std::span<double> losses,
                            Activations* kept, ThreadPool& pool) const;
  void BackpropagateSamples(TokenBlock block, MatrixView<float> logits,
                            std::span<const uint32_t> targets, RandomStream random,
                            std::span<double> losses, Activations& kept) const;

  Norm norm_;
  Linear projection_;  // Forward only, with sampled logits.
  double z_loss_;
  std::optional<Matrix<Bf16>> weight_rows_;  // Only with sampled logits.
};

}  // namespace farpipe
