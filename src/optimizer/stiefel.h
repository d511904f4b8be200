#pragma once

// Optimization on the Stiefel manifold: matrices A with orthonormal columns, A^T A = I.

#include "base/random.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// The largest MeasureOrthogonalityError of a matrix that may be saved or used.
inline constexpr double kMaxOrthogonalityError = 1e-6;

// The QR retraction: replaces `matrix` by the factor Q whose R has a positive diagonal, computed in
// fp64. The result is orthonormal to fp32 rounding whatever the input's error, so error cannot
// accumulate over steps. Linearly dependent columns yield NaN.
void OrthonormalizeColumns(MatrixView<float> matrix, ThreadPool& pool);

// Returns max|A^T A - I|, computed in fp64, or infinity if `matrix` has a non-finite element.
double MeasureOrthogonalityError(ConstMatrixView<float> matrix, ThreadPool& pool);

// Requires column_count <= row_count.
Matrix<float> CreateRandomOrthonormal(size_t row_count, size_t column_count,
                                      const RandomStream& random, ThreadPool& pool);

// One step against `gradient`, with tangent(G) = G - A sym(A^T G):
//   M = 0.9 M + tangent(gradient)
//   A = qr(A - rate * OrthogonalizeMatrix(tangent(M)))
void UpdateStiefel(Matrix<float>& matrix, Matrix<float>& momentum, ConstMatrixView<float> gradient,
                   double rate, ThreadPool& pool);

}  // namespace farpipe
