#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/random.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"
#include "model/gradient_sink.h"
#include "model/shape.h"

namespace farpipe {

class FoldedInput;
class FoldedOutput;

// Whole sequences of equal length, concatenated. A token outside the vocabulary is an Error.
struct TokenBatch {
  size_t sequence_length = 0;         // At most StageShape::sequence_length.
  std::span<const uint32_t> inputs;   // Read only with the embedding or document masks.
  std::span<const uint32_t> targets;  // Read only if the stage has the head.
  // The random bits of a sampled backward pass, keyed by seed, step, microbatch and stage.
  RandomStream sampling_stream{0};
  // Unless null, these replace the stage's input and output, and emit the gradients of the tensors
  // that they fold. They need a layer, and must outlive the ModelActivations.
  FoldedInput* folded_input = nullptr;
  FoldedOutput* folded_output = nullptr;
};

// What one microbatch keeps between its three passes. Move-only.
class ModelActivations {
 public:
  ModelActivations();
  ModelActivations(ModelActivations&&) noexcept;
  ModelActivations& operator=(ModelActivations&&) noexcept;
  ~ModelActivations();

 private:
  friend class StageModel;
  struct Contents;
  std::unique_ptr<Contents> contents_;
};

// One stage's layers with one version of their weights, copied into the kernels' layouts. Immutable
// and thread-safe. Results depend on neither the pool nor the instruction set. Nothing here checks
// for NaN or infinity: they propagate to the outputs.
//
// `hidden` and `gradient` are the residual stream and its gradient, [tokens, hidden_size], and are
// updated in place.
class StageModel {
 public:
  // `parameters` holds the fp32 values of ListTensors(shape), which are not referenced afterwards.
  StageModel(const StageShape& shape, std::span<const std::span<const float>> parameters,
             ThreadPool& pool);
  ~StageModel();

  // On entry `hidden` is the stage's input (ignored with the embedding); on return it is the last
  // layer's output. Returns the sum of the tokens' cross-entropies, or 0 without the head. With
  // null `activations`, nothing is kept for a backward pass.
  double RunForward(const TokenBatch& batch, MatrixView<float> hidden,
                    ModelActivations* activations, ThreadPool& pool) const;

  // The mean magnitude of the queries' log-sum-exp, which is about their largest score, in the head
  // where that is largest. It is finite. Call it before RunInputGradient.
  static double MeasureAttentionScore(const ModelActivations& activations);

  // Runs once per forward pass, and frees what the weight gradient does not need. On entry
  // `gradient` is that of the stage's output; with the head it is ignored, and the gradient is that
  // of loss_scale * (the sum returned by RunForward). On return it is that of the stage's input.
  void RunInputGradient(ModelActivations& activations, float loss_scale, MatrixView<float> gradient,
                        ThreadPool& pool) const;

  // Emits every tensor's gradient, after RunInputGradient. May be repeated.
  void RunWeightGradient(const ModelActivations& activations, GradientSink sink,
                         ThreadPool& pool) const;

  // For inference: RunForward without the loss, of the tokens of one sequence from `first_token`
  // on. `cache` carries the keys and values of the earlier tokens between calls, and starts empty.
  // All tokens count as one document.
  void ExtendSequence(size_t first_token, std::span<const uint32_t> inputs,
                      MatrixView<float> hidden, ModelActivations& cache, ThreadPool& pool) const;
  // Applies the head to any rows of the last layer's output. `logits` is [rows, vocab_size].
  void ComputeLogits(MatrixView<const float> hidden, MatrixView<float> logits,
                     ThreadPool& pool) const;

 private:
  struct Weights;
  std::unique_ptr<const Weights> weights_;
};

// The size of the ModelActivations of `token_count` tokens.
struct ActivationSizes {
  size_t after_forward_bytes = 0;
  size_t after_input_gradient_bytes = 0;
};
ActivationSizes ComputeActivationSizes(const StageShape& shape, size_t token_count);

}  // namespace farpipe
