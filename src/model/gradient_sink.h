#pragma once

#include <cstdint>
#include <span>

#include "kernels/function_ref.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// Receives complete rows [first_row, first_row + rows.row_count) of one tensor's gradient while
// they are in cache. Called from pool tasks, concurrently, with each row at most once; an omitted
// row is zero. How rows are grouped into calls is unspecified. `rows` is valid during the call.
using RowSink = FunctionRef<void(size_t first_row, MatrixView<const float> rows)>;
// The same for all tensors of a stage. `tensor_index` refers to ListTensors.
using GradientSink =
    FunctionRef<void(size_t tensor_index, size_t first_row, MatrixView<const float> rows)>;

// The gradient of a table lookup: for each distinct token, emits the sum of the rows of `gradient`
// at that token's positions, added in ascending position.
void EmitTableGradient(std::span<const uint32_t> tokens, MatrixView<const float> gradient,
                       RowSink sink, ThreadPool& pool);

}  // namespace farpipe
