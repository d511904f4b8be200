#pragma once

#include <vector>

#include "kernels/factor.h"
#include "model/deferred_gradients.h"
#include "model/stage_parameters.h"
#include "model/token_block.h"

namespace farpipe {

// An RMSNorm layer. The passes take the whole microbatch's matrices and process one block of them.
class Norm {
 public:
  struct Activations {
    Activations(size_t token_count, size_t hidden_size)
        : normalized(token_count, hidden_size), inverse_rms(token_count) {}
    Matrix<Bf16> normalized;
    Buffer<float> inverse_rms;
  };

  // Storage in a DeferredGradients that RunBackward fills.
  struct Deferred {
    PackedFactor& output;  // For the weight gradients of the layers that read the output.
    MatrixView<float> gain_gradients;
  };

  Norm(const ModuleParameters& parameters, double epsilon);

  // Returns the block's output, which refers to `activations`.
  GainedRows RunForward(TokenBlock block, MatrixView<const float> hidden,
                        Activations& activations) const;
  // These two have the next products prefetch what the passes touch: see kernels/prefetch.h.
  static void PrefetchForward(TokenBlock block, MatrixView<const float> hidden,
                              const Activations& activations);
  static void PrefetchBackward(TokenBlock block, const Activations& activations,
                               const Deferred& deferred);

  Deferred DeferWeightGradient(size_t token_count, DeferredGradients& deferred) const;
  // `output_gradient` holds only the block's rows. Adds the input's gradient to `gradient`.
  void RunBackward(TokenBlock block, MatrixView<const float> output_gradient,
                   const Activations& activations, const Deferred& deferred,
                   MatrixView<float> gradient) const;
  // The same two, if no weight gradient reads the output as a factor.
  MatrixView<float> DeferGainGradient(size_t token_count, DeferredGradients& deferred) const;
  void RunBackward(TokenBlock block, MatrixView<const float> output_gradient,
                   const Activations& activations, MatrixView<float> gain_gradients,
                   MatrixView<float> gradient) const;

  std::span<const float> gain() const { return gain_; }

 private:
  size_t tensor_index_;
  std::vector<float> gain_;
  float epsilon_;
};

}  // namespace farpipe
