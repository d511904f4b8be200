#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "kernels/factor.h"
#include "kernels/sparse_rows.h"
#include "model/gradient_sink.h"

namespace farpipe {

// What the input-gradient pass leaves for the weight-gradient pass. Adding is not thread-safe;
// returned references stay valid.
class DeferredGradients {
 public:
  explicit DeferredGradients(NumberFormat format) : format_(format) {}

  // Returns an unfilled factor for the `input` of AddProduct.
  PackedFactor& AddInputFactor(size_t token_count, size_t feature_count);
  // Takes ownership of a factor [tokens, features], which the caller may still fill with PackRows.
  PackedFactor& AddFactor(PackedFactor factor) { return factors_.emplace_back(std::move(factor)); }

  // Declares that a tensor's gradient is scale * transpose(output_gradient) * input.
  void AddProduct(size_t tensor_index, const PackedFactor& output_gradient,
                  const PackedFactor& input, float scale = 1);

  // Declares that a tensor's gradient is left * input, with each column multiplied by its `gain`.
  void AddSparseProduct(size_t tensor_index, SparseRows left, Matrix<Bf16> input,
                        std::span<const float> gain);

  // Declares that a tensor's gradient is the sum of the rows of `output_gradient`.
  void AddColumnSums(size_t tensor_index, const PackedFactor& output_gradient);

  // Returns storage for one row per token block. The tensor's gradient is the sum of the rows.
  MatrixView<float> AddPartialSums(size_t tensor_index, size_t token_count, size_t column_count);

  void EmitGradients(GradientSink sink, ThreadPool& pool) const;

 private:
  // Consecutive rows of one product: one task.
  struct ProductRows {
    size_t tensor_index;
    const PackedFactor* output_gradient;
    const PackedFactor* input;
    float scale;
    size_t first_row;
    size_t row_count;
  };
  struct SparseProduct {
    size_t tensor_index;
    SparseRows left;
    Matrix<Bf16> input;
    std::vector<float> gain;
  };
  struct ColumnSums {
    size_t tensor_index;
    const PackedFactor* output_gradient;
  };
  struct PartialSums {
    size_t tensor_index;
    Matrix<float> rows;
  };

  static void EmitProductRows(const ProductRows& product, GradientSink sink);
  static void EmitSparseProduct(const SparseProduct& product, GradientSink sink, ThreadPool& pool);
  void EmitColumnSums(const ColumnSums& sums, GradientSink sink) const;
  static void EmitTotal(const PartialSums& sums, GradientSink sink);

  NumberFormat format_;
  std::deque<PackedFactor> factors_;
  std::vector<ProductRows> products_;
  std::vector<SparseProduct> sparse_products_;
  std::vector<ColumnSums> column_sums_;
  std::vector<PartialSums> partial_sums_;
};

}  // namespace farpipe
