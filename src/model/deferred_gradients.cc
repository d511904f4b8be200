#include "model/deferred_gradients.h"

#include <algorithm>

#include "model/token_block.h"

namespace farpipe {
namespace {

constexpr size_t kTaskRowCount = 128;

}  // namespace

PackedFactor& DeferredGradients::AddInputFactor(size_t token_count, size_t feature_count) {
  return AddFactor({format_, token_count, feature_count, kTokenBlockSize, FactorSide::kRight});
}

void DeferredGradients::AddProduct(size_t tensor_index, const PackedFactor& output_gradient,
                                   const PackedFactor& input, float scale) {
  const size_t row_count = output_gradient.GetColumnCount();
  for (size_t row = 0; row < row_count; row += kTaskRowCount) {
    products_.push_back({tensor_index, &output_gradient, &input, scale, row,
                         std::min(kTaskRowCount, row_count - row)});
  }
}

void DeferredGradients::AddSparseProduct(size_t tensor_index, SparseRows left, Matrix<Bf16> input,
                                         std::span<const float> gain) {
  sparse_products_.push_back(
      {tensor_index, std::move(left), std::move(input), {gain.begin(), gain.end()}});
}

void DeferredGradients::AddColumnSums(size_t tensor_index, const PackedFactor& output_gradient) {
  column_sums_.push_back({tensor_index, &output_gradient});
}

MatrixView<float> DeferredGradients::AddPartialSums(size_t tensor_index, size_t token_count,
                                                    size_t column_count) {
  partial_sums_.push_back({tensor_index, {CountTokenBlocks(token_count), column_count}});
  return partial_sums_.back().rows.view();
}

void DeferredGradients::EmitGradients(GradientSink sink, ThreadPool& pool) const {
  for (const SparseProduct& product : sparse_products_) EmitSparseProduct(product, sink, pool);
  const size_t vector_count = column_sums_.size() + partial_sums_.size();
  pool.ParallelFor(products_.size() + vector_count, [&](size_t index) {
    if (index < products_.size()) return EmitProductRows(products_[index], sink);
    index -= products_.size();
    index < column_sums_.size() ? EmitColumnSums(column_sums_[index], sink)
                                : EmitTotal(partial_sums_[index - column_sums_.size()], sink);
  });
}

void DeferredGradients::EmitColumnSums(const ColumnSums& sums, GradientSink sink) const {
  const std::vector<float> values(sums.output_gradient->GetRowCount(), 1);
  PackedFactor ones(format_, values.size(), 1, kTokenBlockSize, FactorSide::kRight);
  ones.PackRows(0, MatrixView<const float>{values.data(), values.size(), 1});
  std::vector<float> total(sums.output_gradient->GetColumnCount());
  sums.output_gradient->MultiplyTransposedRows(ones, 0, {total.data(), total.size(), 1});
  sink(sums.tensor_index, 0, {total.data(), 1, total.size()});
}

void DeferredGradients::EmitProductRows(const ProductRows& product, GradientSink sink) {
  Matrix<float> rows(product.row_count, product.input->GetColumnCount());
  product.output_gradient->MultiplyTransposedRows(*product.input, product.first_row, rows.view());
  if (const float scale = product.scale; scale != 1) {
    for (float& value : rows.span()) value *= scale;
  }
  sink(product.tensor_index, product.first_row, rows.view());
}

void DeferredGradients::EmitSparseProduct(const SparseProduct& product, GradientSink sink,
                                          ThreadPool& pool) {
  const SparseRows& left = product.left;
  pool.ParallelForRanges(left.GetRowCount(), kTaskRowCount, [&](size_t begin, size_t end) {
    Matrix<float> sum(1, product.gain.size());
    for (size_t row = begin; row < end; ++row) {
      if (left.GetRow(row).empty()) continue;
      CombineRows(left.GetRow(row), product.input.view(), sum.span(),
                  left.GetRow(std::min(row + 1, end - 1)));
      ScaleColumns(sum.span(), product.gain);
      sink(product.tensor_index, row, sum.view());
    }
  });
}

void DeferredGradients::EmitTotal(const PartialSums& sums, GradientSink sink) {
  std::vector<float> total(sums.rows.column_count());
  for (size_t row = 0; row < sums.rows.row_count(); ++row) {
    for (size_t i = 0; i < total.size(); ++i) total[i] += sums.rows(row, i);
  }
  sink(sums.tensor_index, 0, {total.data(), 1, total.size()});
}

}  // namespace farpipe
