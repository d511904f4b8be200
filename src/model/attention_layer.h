#pragma once

#include <optional>
#include <vector>

#include "kernels/attention_sampler.h"
#include "kernels/rotary.h"
#include "model/head_projection.h"
#include "model/norm.h"
#include "model/segments.h"

namespace farpipe {

class FoldedInput;

// hidden += o_proj(attention(rotary(q_proj(x)), rotary(k_proj(x)), v_proj(x))), x = norm(hidden)
// Consecutive query heads may share one key and value head.
class AttentionLayer {
 public:
  struct Activations {
    size_t sequence_length;
    std::vector<Segment> segments;
    Norm::Activations norm;
    // `query` and `key` are rotated, and `query` is scaled.
    HeadProjection::Activations query;
    HeadProjection::Activations key;
    HeadProjection::Activations value;
    Matrix<Bf16> output;     // [tokens, heads * head_size]
    Matrix<float> log_sums;  // [heads, tokens]
    // [segments, heads], or empty for an exact backward pass.
    std::vector<AttentionSampler> samplers;
    FoldedInput* fold = nullptr;

    // See StageModel::MeasureAttentionScore.
    double MeasureScore() const;
  };

  // `rotary` must outlive the layer.
  AttentionLayer(const StageShape& shape, const RotaryTable& rotary,
                 const StageParameters& parameters, size_t layer, ThreadPool& pool);

  // With `sampling_stream`, RunBackward samples the scores. Unless `fold` is null, it supplies the
  // input instead of `hidden`, and must outlive the activations.
  Activations RunForward(size_t sequence_length, const std::vector<Segment>& segments,
                         std::optional<RandomStream> sampling_stream, FoldedInput* fold,
                         MatrixView<float> hidden, ThreadPool& pool) const;
  // For inference: RunForward of the tokens of one sequence from `first_token` on. `cache` holds
  // the earlier tokens, and has room for the new ones.
  void ExtendSequence(size_t first_token, MatrixView<float> hidden, Activations& cache,
                      ThreadPool& pool) const;
  Activations AllocateActivations(size_t sequence_length, size_t token_count) const;
  void RunBackward(Activations activations, MatrixView<float> gradient, DeferredGradients& deferred,
                   ThreadPool& pool) const;

 private:
  void RunTokens(size_t first_token, MatrixView<float> hidden, Activations& activations,
                 ThreadPool& pool) const;
  // Returns the gradient of `activations.output`.
  HeadMatrix BackpropagateOutputProjection(const Activations& activations,
                                           MatrixView<const float> gradient,
                                           DeferredGradients& deferred, ThreadPool& pool) const;
  // Replaces `query`, `key` and `value` by the gradients of their HeadProjections' outputs.
  void BackpropagateHeads(const HeadMatrix& output_gradient, Activations& activations,
                          ThreadPool& pool) const;
  void BackpropagateInputProjections(const Activations& activations, MatrixView<float> gradient,
                                     DeferredGradients& deferred, ThreadPool& pool) const;
  void BackpropagateFold(Activations& activations, MatrixView<float> gradient,
                         DeferredGradients& deferred, ThreadPool& pool) const;

  NumberFormat format_;  // For the attention kernels.
  size_t layer_;         // Within the stage.
  size_t head_count_;
  size_t group_size_;  // Query heads per key and value head.
  size_t head_size_;
  float score_scale_;  // 1 / sqrt(head_size)
  const RotaryTable* rotary_;
  Norm norm_;
  HeadProjection query_;
  HeadProjection key_;
  HeadProjection value_;
  Linear output_;
};

}  // namespace farpipe
