#pragma once

#include <vector>

#include "model/deferred_gradients.h"
#include "model/norm.h"

namespace farpipe {

// QK-norm: an RMSNorm of each head of a projection's output, with one gain for all heads. The
// passes update one token block's rows, [tokens, heads * head_size], in place.
class HeadNorm {
 public:
  using Activations = Norm::Activations;  // One row per token and head.

  HeadNorm(const ModuleParameters& parameters, size_t head_count, double epsilon);

  Activations AllocateActivations(size_t token_count) const {
    return {token_count * head_count_, gain_.size()};
  }
  void RunForward(TokenBlock block, Matrix<float>& rows, Activations& activations) const;

  // Returns the storage for RunBackward's `gain_gradients`.
  MatrixView<float> DeferWeightGradient(size_t token_count, DeferredGradients& deferred) const {
    return deferred.AddPartialSums(tensor_index_, token_count, gain_.size());
  }
  // Replaces the output's gradient by the input's.
  void RunBackward(TokenBlock block, Matrix<Bf16>& gradient, const Activations& activations,
                   MatrixView<float> gain_gradients) const;

 private:
  size_t tensor_index_;
  std::vector<float> gain_;
  size_t head_count_;
  float epsilon_;
};

}  // namespace farpipe
