#pragma once

// The last layer's down_proj, folded with the basis of the stage's output.
//
// The output is sent as the codes Z = (h + swiglu W^T - offsets) E, where h is the feed-forward
// layer's input. So down_proj adds swiglu (E^T W)^T to the codes, and all three of its products
// have the boundary's rank instead of the hidden size. journal/folded-bases.md has the costs.

#include "kernels/projected_rows.h"
#include "model/linear.h"
#include "model/token_block.h"

namespace farpipe {

struct OutputBases {
  ConstMatrixView<float> encoder;  // E: [hidden_size, rank]
  // E and E^T, which must outlive the OutputFold.
  const PackedFactor* projection = nullptr;
  const PackedFactor* gradient_expansion = nullptr;
};

// The folded weight of one step. Immutable.
class OutputFold {
 public:
  OutputFold(const StageShape& shape, const StageParameters& parameters, const OutputBases& bases,
             ThreadPool& pool);

  // An upper bound on the memory of an OutputFold.
  static size_t ComputeSizeBytes(const StageShape& shape, size_t rank);

 private:
  friend class FoldedOutput;

  NumberFormat format_;
  size_t tensor_index_;
  const PackedFactor* projection_;
  const PackedFactor* gradient_expansion_;
  PackedFactor to_codes_, from_codes_;
};

// One microbatch's passes through an OutputFold, in the order of their declarations.
class FoldedOutput {
 public:
  // `fold` must outlive this object. Row i has the anchor offsets[row_to_distinct[i]]; both are
  // read only in the forward pass. `sample` selects the rows whose whole output is computed.
  FoldedOutput(const OutputFold& fold, std::span<const int32_t> row_to_distinct,
               ConstMatrixView<float> offsets, RowSelection sample);

  // `swiglu` holds only the block's rows. `hidden` is h, and its block is overwritten.
  void ProjectBlock(TokenBlock block, MatrixView<const Bf16> swiglu, MatrixView<float> hidden,
                    ThreadPool& pool);
  void FinishForward(const Linear& down, ThreadPool& pool);
  ProjectedRows TakeOutput() { return std::move(output_); }

  // `code_gradient` is dZ, and is read until the backward pass has ended.
  void SetCodeGradient(ConstMatrixView<float> code_gradient) { code_gradient_ = code_gradient; }
  ConstMatrixView<float> code_gradient() const { return code_gradient_; }
  // As in Linear, with dZ as the output gradient.
  PackedFactor& DeferWeightGradient(const PackedFactor& swiglu_factor);
  // Emits the block's gradient of swiglu.
  void EmitInputGradient(TokenBlock block, PanelSink sink, ThreadPool& pool) const;
  // Sets the block of `gradient` to dZ E^T.
  void ExpandGradient(TokenBlock block, MatrixView<float> gradient, ThreadPool& pool) const;
  // Returns codes * E^T.
  Matrix<float> ExpandRows(ConstMatrixView<float> codes, ThreadPool& pool) const;

  // Emits the gradient of E^T W as that of down_proj's weight. May be repeated.
  void EmitGradients(GradientSink sink, ThreadPool& pool) const;

 private:
  const OutputFold* fold_;
  std::span<const int32_t> row_to_distinct_;
  ConstMatrixView<float> offsets_;
  RowSelection sample_;
  Matrix<Bf16> swiglu_sample_;
  ProjectedRows output_;
  ConstMatrixView<float> code_gradient_;
  PackedFactor gradient_factor_;
  const PackedFactor* swiglu_factor_ = nullptr;
};

}  // namespace farpipe
