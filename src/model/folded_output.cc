#include "model/folded_output.h"

#include "kernels/indexed_rows.h"

namespace farpipe {
namespace {

constexpr size_t kTaskRowCount = 128;  // Of the weight's gradient.

}  // namespace

OutputFold::OutputFold(const StageShape& shape, const StageParameters& parameters,
                       const OutputBases& bases, ThreadPool& pool)
    : format_(shape.GetCoarseFormat()),
      projection_(bases.projection),
      gradient_expansion_(bases.gradient_expansion) {
  const ParameterView& weight = parameters.GetModule(Module::kDown, shape.layer_count - 1).weight;
  tensor_index_ = weight.tensor_index;
  Matrix<float> folded(bases.encoder.column_count, shape.intermediate_size);
  MultiplyBf16(Transpose(bases.encoder), weight.values, folded.view(), pool);
  to_codes_ = {format_, Transpose(folded), pool};
  from_codes_ = {format_, folded, pool};
}

size_t OutputFold::ComputeSizeBytes(const StageShape& shape, size_t rank) {
  const auto compute_factor_size = [&](size_t row_count, size_t column_count) {
    return ComputeBlockSize(PackedFactor::ComputeSizeBytes(shape.GetCoarseFormat(), row_count,
                                                           column_count, kTokenBlockSize));
  };
  return compute_factor_size(rank, shape.intermediate_size) +
         compute_factor_size(shape.intermediate_size, rank);
}

FoldedOutput::FoldedOutput(const OutputFold& fold, std::span<const int32_t> row_to_distinct,
                           ConstMatrixView<float> offsets, RowSelection sample)
    : fold_(&fold),
      row_to_distinct_(row_to_distinct),
      offsets_(offsets),
      sample_(sample),
      swiglu_sample_(sample.count, fold.to_codes_.GetRowCount()),
      output_{{row_to_distinct.size(), fold.projection_->GetColumnCount()},
              {sample.count, fold.projection_->GetRowCount()}} {}

void FoldedOutput::ProjectBlock(TokenBlock block, MatrixView<const Bf16> swiglu,
                                MatrixView<float> hidden, ThreadPool& pool) {
  const size_t token = block.GetFirstToken();
  const MatrixView<float> rows = block.Slice(hidden);
  const MatrixView<float> codes = block.Slice(output_.codes.view());
  sample_.CopyFromBlock(token, swiglu, swiglu_sample_.view());
  fold_->to_codes_.MultiplyFromLeft(swiglu, codes, pool);
  AddIndexedRows(offsets_, row_to_distinct_.subspan(token), -1, rows);
  sample_.CopyFromBlock<float>(token, rows, output_.sample.view());
  fold_->projection_->MultiplyFromLeft(rows, codes, pool, OutputMode::kAccumulate);
}

void FoldedOutput::FinishForward(const Linear& down, ThreadPool& pool) {
  down.AddOutput(swiglu_sample_, output_.sample.view(), pool);
  swiglu_sample_ = {};
}

PackedFactor& FoldedOutput::DeferWeightGradient(const PackedFactor& swiglu_factor) {
  swiglu_factor_ = &swiglu_factor;
  gradient_factor_ = {fold_->format_, code_gradient_.row_count, code_gradient_.column_count,
                      kTokenBlockSize, FactorSide::kTransposedLeft};
  return gradient_factor_;
}

void FoldedOutput::EmitInputGradient(TokenBlock block, PanelSink sink, ThreadPool& pool) const {
  GainedRows rows(block.Slice(code_gradient_));
  fold_->from_codes_.MultiplyFromLeft(rows, sink, pool);
}

void FoldedOutput::ExpandGradient(TokenBlock block, MatrixView<float> gradient,
                                  ThreadPool& pool) const {
  fold_->gradient_expansion_->MultiplyFromLeft(block.Slice(code_gradient_), block.Slice(gradient),
                                               pool);
}

Matrix<float> FoldedOutput::ExpandRows(ConstMatrixView<float> codes, ThreadPool& pool) const {
  Matrix<float> rows(codes.row_count, fold_->projection_->GetRowCount());
  fold_->gradient_expansion_->MultiplyFromLeft(codes, rows.view(), pool);
  return rows;
}

void FoldedOutput::EmitGradients(GradientSink sink, ThreadPool& pool) const {
  pool.ParallelForRanges(
      gradient_factor_.GetColumnCount(), kTaskRowCount, [&](size_t begin, size_t end) {
        Matrix<float> rows(end - begin, swiglu_factor_->GetColumnCount());
        gradient_factor_.MultiplyTransposedRows(*swiglu_factor_, begin, rows.view());
        sink(fold_->tensor_index_, begin, rows.view());
      });
}

}  // namespace farpipe
