#pragma once

#include <cstddef>
#include <span>

namespace farpipe {

class ThreadPool;

// Replaces the row-major `matrix` by an approximation of its orthogonal polar factor: five quintic
// Newton-Schulz iterations on bf16 operands bring the singular values to about [0.7, 1.2]. This is
// a search direction, not a retraction. A zero matrix stays zero, and one whose squares underflow
// may become zero.
void OrthogonalizeMatrix(std::span<float> matrix, size_t row_count, size_t column_count,
                         ThreadPool& pool);

}  // namespace farpipe
