#pragma once

#include <optional>

#include "model/head_matrix.h"
#include "model/head_norm.h"
#include "model/linear.h"

namespace farpipe {

// q_proj, k_proj or v_proj, with its QK-norm if it has one.
class HeadProjection {
 public:
  struct Activations {
    // The caller stores the output here, and replaces it by the output's gradient.
    HeadMatrix heads;
    std::optional<HeadNorm::Activations> norm;
  };

  // Storage in a DeferredGradients that ComputeLinearGradient fills.
  struct Deferred {
    PackedFactor& output_gradient;
    MatrixView<float> gain_gradients;
  };

  // `norm_module` is ignored unless the shape has QK-norm.
  HeadProjection(const StageShape& shape, const StageParameters& parameters, size_t layer,
                 Module module, std::optional<Module> norm_module, ThreadPool& pool);

  const Linear& linear() const { return linear_; }

  Activations AllocateActivations(size_t token_count) const;
  // `input` and the result hold only the block's rows.
  Matrix<float> RunForward(TokenBlock block, GainedRows& input, Activations& activations,
                           ThreadPool& pool) const;
  // The same from the `product` of the input and the weight.
  Matrix<float> FinishForward(TokenBlock block, Matrix<float> product,
                              Activations& activations) const;

  // `input` is a factor in `deferred`.
  Deferred DeferWeightGradient(const PackedFactor& input, DeferredGradients& deferred) const;
  // Has the next products prefetch what ComputeLinearGradient touches.
  static void PrefetchBackward(TokenBlock block, const Activations& activations,
                               const Deferred& deferred);
  // Returns the block's gradient of the output of linear().
  Matrix<Bf16> ComputeLinearGradient(TokenBlock block, const Activations& activations,
                                     const Deferred& deferred) const;
  // Instead of the three above: turns `activations.heads` into the gradient of the output of
  // linear(), and leaves that module's gradients to the caller.
  void BackpropagateNorm(Activations& activations, DeferredGradients& deferred,
                         ThreadPool& pool) const;

 private:
  Linear linear_;
  size_t head_size_;
  size_t head_count_;
  std::optional<HeadNorm> norm_;
};

}  // namespace farpipe
