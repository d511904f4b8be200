#pragma once

// Version 2 of optimizer.newton_schulz_version. See journal/newton-schulz.md.

#include <cstddef>
#include <span>

namespace farpipe {

class ThreadPool;

// Below this size of the shorter side, a product has too few terms to average out the rounding to
// int8, and takes little time in bf16.
inline constexpr size_t kMinFastNewtonSchulzSize = 256;

// Has the purpose and about the singular values of OrthogonalizeMatrix, from four iterations on
// int8 factors. The result is rounded to bf16, so that it takes half the bytes to send. Calls that
// function instead, without rounding, for a small matrix or if the iteration diverges.
void OrthogonalizeMatrixFast(std::span<float> matrix, size_t row_count, size_t column_count,
                             ThreadPool& pool);

// An upper bound of the temporary memory of either function.
size_t ComputeNewtonSchulzBytes(size_t row_count, size_t column_count);

}  // namespace farpipe
