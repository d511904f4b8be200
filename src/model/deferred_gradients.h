#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "kernels/gemm.h"
#include "model/gradient_sink.h"

namespace farpipe {

// What the input-gradient pass leaves for the weight-gradient pass. Adding is not thread-safe;
// returned references stay valid.
class DeferredGradients {
 public:
  // Takes ownership of a factor [tokens, features], which the caller may still fill with PackRows.
  PackedMatrix& AddFactor(PackedMatrix factor) { return factors_.emplace_back(std::move(factor)); }

  // Declares that a tensor's gradient is scale * transpose(output_gradient) * input.
  void AddProduct(size_t tensor_index, const PackedMatrix& output_gradient,
                  const PackedMatrix& input, float scale = 1);

  // Declares that a tensor's gradient is the sum of the rows of `output_gradient`.
  void AddColumnSums(size_t tensor_index, const PackedMatrix& output_gradient);

  // Returns storage for one row per token block. The tensor's gradient is the sum of the rows.
  MatrixView<float> AddPartialSums(size_t tensor_index, size_t token_count, size_t column_count);

  void EmitGradients(GradientSink sink, ThreadPool& pool) const;

 private:
  // Consecutive rows of one product: one task.
  struct ProductRows {
    size_t tensor_index;
    const PackedMatrix* output_gradient;
    const PackedMatrix* input;
    float scale;
    size_t first_row;
    size_t row_count;
  };
  struct PartialSums {
    size_t tensor_index;
    Matrix<float> rows;
  };

  static void EmitProductRows(const ProductRows& product, GradientSink sink);
  static void EmitTotal(const PartialSums& sums, GradientSink sink);

  std::deque<PackedMatrix> factors_;
  const PackedMatrix* ones_ = nullptr;  // A factor [tokens, 1], once AddColumnSums has needed it.
  std::vector<ProductRows> products_;
  std::vector<PartialSums> partial_sums_;
};

}  // namespace farpipe
