#include "optimizer/newton_schulz.h"

#include <algorithm>
#include <cmath>

#include "kernels/gemm.h"
#include "kernels/transpose.h"
#include "optimizer/element_updates.h"

namespace farpipe {
namespace {

// Each iteration maps a singular value s to a s + b s^3 + c s^5. The coefficients are Muon's: they
// maximize the slope at zero instead of converging to exactly 1.
constexpr int kIterationCount = 5;
constexpr float kLinearCoefficient = 3.4445F;
constexpr float kCubicCoefficient = -4.7750F;
constexpr float kQuinticCoefficient = 2.0315F;

// Computes a product that is known to be symmetric: the tiles on and above the diagonal, and then
// their mirror images. The bits equal those of the full product.
void MultiplySymmetric(const Operand& left, const Operand& right, MatrixView<float> output,
                       ThreadPool& pool, OutputMode mode) {
  constexpr size_t kTileSize = 64;
  const size_t strip_count = DivideRoundingUp(output.row_count, kTileSize);
  pool.ParallelFor(strip_count, [&](size_t index) {
    const size_t first = (strip_count - 1 - index) * kTileSize;  // The longest strips start first.
    const size_t end = std::min(first + kTileSize, output.row_count);
    MultiplyBf16(left.SliceRows(0, end), right.SliceColumns(first, end - first),
                 output.SliceRows(0, end).SliceColumns(first, end - first), pool, mode);
    TransposeMatrix(output.SliceRows(0, first).SliceColumns(first, end - first),
                    output.SliceRows(first, end - first).SliceColumns(0, first));
  });
}

}  // namespace

void OrthogonalizeMatrix(std::span<float> matrix, size_t row_count, size_t column_count,
                         ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  const double norm = std::sqrt(ComputeSquareSum(matrix));
  if (norm == 0) return;

  // The Gram matrix is that of the shorter side.
  const bool is_wide = row_count <= column_count;
  const size_t size = std::min(row_count, column_count);
  const MatrixView<float> output{matrix.data(), row_count, column_count};
  Matrix<Bf16> iterate(row_count, column_count);
  Matrix<Bf16> gram(size, size);
  Matrix<float> polynomial(size, size);
  const Operand wide = is_wide ? Operand(iterate) : Transpose(iterate);

  ScaleValues(matrix, static_cast<float>(1 / norm));
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    // X' = a X + c (b/c G + G G) X, with G = X X^T. Both sums start from the first term, in fp32.
    RoundAndScaleValues(matrix, iterate.span(), kLinearCoefficient, pool);
    MultiplySymmetric(wide, Transpose(wide), polynomial.view(), pool, OutputMode::kOverwrite);
    RoundAndScaleValues(polynomial.span(), gram.span(), kCubicCoefficient / kQuinticCoefficient,
                        pool);
    MultiplySymmetric(gram, gram, polynomial.view(), pool, OutputMode::kAccumulate);
    ScaleValues(polynomial.span(), kQuinticCoefficient);
    if (is_wide) {
      MultiplyBf16(polynomial, iterate, output, pool, OutputMode::kAccumulate);
    } else {
      MultiplyBf16(iterate, polynomial, output, pool, OutputMode::kAccumulate);
    }
  }

  // Below this norm, flushed squares can make it so much too small that the iteration diverges.
  // Only a diverged result is replaced, so that all others keep their bits.
  constexpr double kMinAccurateNorm = 1e-12;
  constexpr double kMaxSquaredSingularValue = 2;
  if (norm >= kMinAccurateNorm || std::isnan(norm)) return;
  const bool has_converged =
      ComputeSquareSum(matrix) <= kMaxSquaredSingularValue * static_cast<double>(size);
  if (!has_converged) std::ranges::fill(matrix, 0.0F);
}

}  // namespace farpipe
