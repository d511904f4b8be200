#pragma once

// The first layer's q_proj, k_proj and v_proj, folded with the bases of the stage's input.
//
// The input is x = Z D^T + T[ids] P^T, with codes Z and an anchor table T. For a projection's
// W = weight * diag(gain), its output is (Z (W D)^T + (T (W P)^T)[ids]) / rms(x). So each token's
// products have the boundary's rank instead of the hidden size, and the anchors' products are
// computed once per distinct token. On the first stage Z has no columns, and P is the identity.
// journal/folded-bases.md has the costs.

#include <array>
#include <vector>

#include "kernels/projected_rows.h"
#include "model/head_matrix.h"
#include "model/linear.h"
#include "model/norm.h"

namespace farpipe {

inline constexpr size_t kFoldedProjectionCount = 3;
template <typename T>
using PerProjection = std::array<T, kFoldedProjectionCount>;
inline constexpr PerProjection<Module> kFoldedModules = {Module::kQuery, Module::kKey,
                                                         Module::kValue};

// Returns [D P].
Matrix<float> JoinBases(ConstMatrixView<float> decoder, ConstMatrixView<float> anchor_expansion);

// All empty on the first stage. The gradient is sent as dx B.
struct InputBases {
  ConstMatrixView<float> decoder;           // D: [hidden_size, rank]
  ConstMatrixView<float> rotation;          // R, with B = D R.
  ConstMatrixView<float> anchor_expansion;  // P: [hidden_size, anchor_rank]
  // D^T and B, which must outlive the InputFold.
  const PackedFactor* expansion = nullptr;
  const PackedFactor* gradient_projection = nullptr;
};

// The folded weights of one step. Immutable.
class InputFold {
 public:
  InputFold(const StageShape& shape, const StageParameters& parameters, const InputBases& bases,
            ThreadPool& pool);

  // An upper bound on the memory of an InputFold.
  static size_t ComputeSizeBytes(const StageShape& shape, size_t rank, size_t anchor_rank);

 private:
  friend class FoldedInput;

  struct Projection {
    size_t tensor_index = 0;
    PackedFactor from_codes, to_codes;
    PackedFactor from_anchors, to_anchors;

    size_t GetOutputSize() const { return from_anchors.GetColumnCount(); }
  };

  NumberFormat format_;
  size_t head_size_;
  size_t rank_;
  std::vector<float> gain_;
  PerProjection<Projection> projections_;
  // Unset on the first stage.
  const PackedFactor* expansion_;
  const PackedFactor* gradient_projection_;
  PackedFactor rotation_;
};

// The anchors of one microbatch, by distinct token. `row_to_distinct` is read until the backward
// pass has ended, and the matrices only in the forward pass.
struct TokenAnchors {
  std::span<const int32_t> row_to_distinct;
  ConstMatrixView<float> table_rows;  // T
  ConstMatrixView<float> offsets;     // T P^T
};

// One microbatch's passes through an InputFold, in the order of their declarations.
class FoldedInput {
 public:
  // `fold` must outlive this object. `sample` selects the rows whose whole gradient is computed.
  FoldedInput(const InputFold& fold, Matrix<float> codes, const TokenAnchors& anchors,
              RowSelection sample, ThreadPool& pool);

  // Sets the block of `hidden` to x, and runs `norm` on it. Returns the input of ProjectBlock.
  GainedRows ExpandBlock(TokenBlock block, MatrixView<float> hidden, const Norm& norm,
                         Norm::Activations& activations, ThreadPool& pool);
  // Returns the block's output of one projection, without its bias.
  Matrix<float> ProjectBlock(size_t projection, TokenBlock block, GainedRows& input,
                             const Norm::Activations& activations, ThreadPool& pool) const;
  void FinishForward() { codes_ = {}; }

  // Each of `output_gradients` is that of one of `linears`. On entry `gradient` is that of the
  // attention layer's output. On return it lacks the part that the projections send to the codes
  // and to the anchors, which the next two functions include.
  void RunBackward(const PerProjection<const Linear*>& linears,
                   const PerProjection<const HeadMatrix*>& output_gradients,
                   const Norm::Activations& norm, MatrixView<float> gradient,
                   DeferredGradients& deferred, ThreadPool& pool);
  // Returns dx B. Empty on the first stage.
  ProjectedRows TakeInputGradient() { return std::move(input_gradient_); }
  // Returns the projections' part of the gradient of TokenAnchors::table_rows.
  Matrix<float> TakeAnchorGradient() { return std::move(anchor_gradient_); }

  // Emits the gradient of each W [D P] as that of its weight, and none for the gain. May be
  // repeated.
  void EmitGradients(GradientSink sink, ThreadPool& pool) const;

  // Upper bounds on what a microbatch keeps in addition to the model's ComputeActivationSizes.
  static size_t ComputeForwardSizeBytes(const StageShape& shape, size_t rank, size_t anchor_rank,
                                        size_t token_count);
  static size_t ComputeBackwardSizeBytes(const StageShape& shape, size_t anchor_rank,
                                         size_t token_count);

 private:
  // Returns each head's dot products of its gradient with its table rows: [heads, tokens].
  Matrix<float> BackpropagateTables(const PerProjection<const HeadMatrix*>& output_gradients,
                                    std::span<const float> inverse_rms, ThreadPool& pool);
  // Returns the block's gradient of `normalized_codes_`, and fills its rows of `samples`.
  Matrix<float> BackpropagateCodes(TokenBlock block,
                                   const PerProjection<const HeadMatrix*>& output_gradients,
                                   const Norm::Activations& norm, MatrixView<float> gradient,
                                   PerProjection<Matrix<Bf16>>& samples, ThreadPool& pool);
  void CompleteSample(const PerProjection<const Linear*>& linears,
                      const PerProjection<Matrix<Bf16>>& samples,
                      std::span<const float> inverse_rms, ThreadPool& pool);

  const InputFold* fold_;
  TokenAnchors anchors_;
  RowSelection sample_;
  Matrix<float> codes_;                 // Until the forward pass has ended.
  Matrix<Bf16> normalized_codes_;       // Z / rms(x), until the backward pass has ended.
  PerProjection<Matrix<Bf16>> tables_;  // T (W P)^T, likewise.
  ProjectedRows input_gradient_;
  Matrix<float> anchor_gradient_;
  // The factors of the weights' gradients, by token and by distinct token.
  PackedFactor code_factor_, anchor_factor_;
  PerProjection<PackedFactor> token_gradients_, table_gradients_;
};

}  // namespace farpipe
