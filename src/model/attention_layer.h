#pragma once

#include "kernels/rotary.h"
#include "model/head_matrix.h"
#include "model/linear.h"
#include "model/norm.h"

namespace farpipe {

// hidden += o_proj(attention(rotary(q_proj(x)), rotary(k_proj(x)), v_proj(x))), x = norm(hidden)
class AttentionLayer {
 public:
  struct Activations {
    size_t sequence_length;
    Norm::Activations norm;
    // [tokens, hidden_size]. `query` and `key` are rotated, and `query` is scaled.
    HeadMatrix query;
    HeadMatrix key;
    HeadMatrix value;
    Matrix<Bf16> output;
    Matrix<float> log_sums;  // [heads, tokens]
  };

  // `rotary` must outlive the layer.
  AttentionLayer(const StageShape& shape, const RotaryTable& rotary, ParameterReader& parameters,
                 ThreadPool& pool);

  Activations RunForward(size_t sequence_length, MatrixView<float> hidden, ThreadPool& pool) const;
  // For inference: RunForward of the tokens of one sequence from `first_token` on. `cache` holds
  // the earlier tokens, and has room for the new ones.
  void ExtendSequence(size_t first_token, MatrixView<float> hidden, Activations& cache,
                      ThreadPool& pool) const;
  Activations AllocateActivations(size_t sequence_length, size_t token_count) const;
  void RunBackward(Activations activations, MatrixView<float> gradient, DeferredGradients& deferred,
                   ThreadPool& pool) const;

 private:
  // What the heads need of the output's gradient.
  struct OutputGradient {
    HeadMatrix values;
    Matrix<float> mean_weight_gradients;  // [heads, tokens]
  };

  void RunTokens(size_t first_token, MatrixView<float> hidden, Activations& activations,
                 ThreadPool& pool) const;
  OutputGradient BackpropagateOutputProjection(const Activations& activations,
                                               MatrixView<const float> gradient,
                                               DeferredGradients& deferred, ThreadPool& pool) const;
  // Replaces `query`, `key` and `value` by the gradients of their projections' outputs.
  void BackpropagateHeads(const OutputGradient& output_gradient, Activations& activations,
                          ThreadPool& pool) const;
  void BackpropagateInputProjections(const Activations& activations, MatrixView<float> gradient,
                                     DeferredGradients& deferred, ThreadPool& pool) const;

  size_t head_count_;
  size_t head_size_;
  float score_scale_;  // 1 / sqrt(head_size)
  const RotaryTable* rotary_;
  // In the order of ListTensors.
  Norm norm_;
  Linear query_;
  Linear key_;
  Linear value_;
  Linear output_;
};

}  // namespace farpipe
