#pragma once

// Row operations with one scale per row, for any number of columns. They run on the calling thread,
// which must have flush-to-zero set. `indices` and `scales` have at least one element per row.

#include <cstdint>
#include <span>

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

// rows[i] += scales[i] * table[indices[i]]
void AddIndexedRows(MatrixView<const Bf16> table, std::span<const int32_t> indices,
                    std::span<const float> scales, MatrixView<float> rows);
// rows[i] += scale * table[indices[i]]
void AddIndexedRows(MatrixView<const float> table, std::span<const int32_t> indices, float scale,
                    MatrixView<float> rows);
// destination[i] += scales[i] * source[i]
void AddScaledRows(MatrixView<const Bf16> source, std::span<const float> scales,
                   MatrixView<float> destination);

// destination[i] = scales[i] * source[i]
void ScaleRows(MatrixView<const float> source, std::span<const float> scales,
               MatrixView<Bf16> destination);
// dots[i] = left[i] . right[i]
void ComputeRowDots(MatrixView<const float> left, MatrixView<const Bf16> right,
                    std::span<float> dots);

// The backward pass of AddIndexedRows. In ascending order of i:
//   table_gradient[indices[i]] += scales[i] * gradient[i]
//   scale_gradients[i] = gradient[i] . table[indices[i]]
void BackpropagateIndexedRows(MatrixView<const Bf16> gradient, MatrixView<const Bf16> table,
                              std::span<const int32_t> indices, std::span<const float> scales,
                              MatrixView<float> table_gradient, std::span<float> scale_gradients);

}  // namespace farpipe
