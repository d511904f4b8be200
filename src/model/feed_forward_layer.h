#pragma once

#include "model/linear.h"
#include "model/norm.h"

namespace farpipe {

class FoldedOutput;

// hidden += down_proj(silu(gate_proj(x)) * up_proj(x)), x = norm(hidden)
class FeedForwardLayer {
 public:
  struct Activations {
    Norm::Activations norm;
    // [tokens, intermediate_size]. Each block of tokens is stored panel after panel.
    Matrix<Bf16> gate;
    Matrix<Bf16> up;
    FoldedOutput* fold = nullptr;
  };

  FeedForwardLayer(const StageShape& shape, const StageParameters& parameters, size_t layer,
                   ThreadPool& pool);

  // Unless `fold` is null, it receives the output instead of `hidden`, supplies the output's
  // gradient, and must outlive the activations.
  Activations RunForward(FoldedOutput* fold, MatrixView<float> hidden, ThreadPool& pool) const;
  void RunBackward(Activations activations, MatrixView<float> gradient, DeferredGradients& deferred,
                   ThreadPool& pool) const;

 private:
  Norm norm_;
  Linear gate_;
  Linear up_;
  Linear down_;
};

}  // namespace farpipe
