#include "model/deferred_gradients.h"

#include <algorithm>

#include "model/token_block.h"

namespace farpipe {
namespace {

constexpr size_t kTaskRowCount = 128;

}  // namespace

void DeferredGradients::AddProduct(size_t tensor_index, const PackedMatrix& output_gradient,
                                   const PackedMatrix& input, float scale) {
  const size_t row_count = output_gradient.column_count();
  for (size_t row = 0; row < row_count; row += kTaskRowCount) {
    products_.push_back({tensor_index, &output_gradient, &input, scale, row,
                         std::min(kTaskRowCount, row_count - row)});
  }
}

void DeferredGradients::AddColumnSums(size_t tensor_index, const PackedMatrix& output_gradient) {
  if (ones_ == nullptr) {
    const std::vector<float> values(output_gradient.row_count(), 1);
    PackedMatrix& ones = AddFactor({values.size(), 1});
    ones.PackRows(0, MatrixView<const float>{values.data(), values.size(), 1});
    ones_ = &ones;
  }
  AddProduct(tensor_index, *ones_, output_gradient);
}

MatrixView<float> DeferredGradients::AddPartialSums(size_t tensor_index, size_t token_count,
                                                    size_t column_count) {
  partial_sums_.push_back({tensor_index, {CountTokenBlocks(token_count), column_count}});
  return partial_sums_.back().rows.view();
}

void DeferredGradients::EmitGradients(GradientSink sink, ThreadPool& pool) const {
  pool.ParallelFor(products_.size() + partial_sums_.size(), [&](size_t index) {
    index < products_.size() ? EmitProductRows(products_[index], sink)
                             : EmitTotal(partial_sums_[index - products_.size()], sink);
  });
}

void DeferredGradients::EmitProductRows(const ProductRows& product, GradientSink sink) {
  Matrix<float> rows(product.row_count, product.input->column_count());
  MultiplyTransposedRows(*product.output_gradient, *product.input, product.first_row, rows.view());
  if (const float scale = product.scale; scale != 1) {
    for (float& value : rows.span()) value *= scale;
  }
  sink(product.tensor_index, product.first_row, rows.view());
}

void DeferredGradients::EmitTotal(const PartialSums& sums, GradientSink sink) {
  std::vector<float> total(sums.rows.column_count());
  for (size_t row = 0; row < sums.rows.row_count(); ++row) {
    for (size_t i = 0; i < total.size(); ++i) total[i] += sums.rows(row, i);
  }
  sink(sums.tensor_index, 0, {total.data(), 1, total.size()});
}

}  // namespace farpipe
