#include "optimizer/fast_newton_schulz.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "kernels/convert.h"
#include "kernels/int8_gemm.h"
#include "kernels/transpose.h"
#include "optimizer/element_updates.h"
#include "optimizer/newton_schulz.h"

namespace farpipe {
namespace {

// Maps a singular value s to linear s + cubic s^3 + quintic s^5.
struct Polynomial {
  double linear;
  double cubic;
  double quintic;
};

// Together they map [0.003, 1] to [0.77, 1.23]. Each tolerates inputs 2% above the range of the one
// before. benchmarks/derive_newton_schulz.py prints them.
constexpr std::array<Polynomial, 4> kPolynomials = {{{7.2182, -19.5470, 13.7314},
                                                     {4.0559, -3.4678, 0.7691},
                                                     {3.7451, -3.0980, 0.6801},
                                                     {2.5342, -1.8145, 0.4094}}};
// Gives the result the norm of version 1, so that learning rates carry over.
constexpr double kOutputScale = 0.95;
constexpr double kMaxSquaredSingularValue = 1.6;
constexpr size_t kTaskRowCount = kPanelWidth;

// Both factors of every product are functions of the iterate, so their magnitudes agree.
Int8Panels PackFactor(const Operand& factor, ThreadPool& pool) {
  return {factor, pool, {.is_balanced = false}};
}

// Computes a product that is known to be symmetric: the blocks on and above the diagonal, and then
// their mirror images.
void MultiplySymmetric(const Operand& left, const Operand& right, MatrixView<float> output,
                       ThreadPool& pool) {
  // Larger blocks read the right factor less often, but compute more elements below the diagonal.
  const size_t size = output.row_count;
  const size_t block_size = size >= 1024 ? kMaxPanelProductRowCount : kPanelWidth;
  const Int8Panels panels = PackFactor(right, pool);
  pool.ParallelForRanges(size, block_size, [&](size_t begin, size_t end) {
    const MatrixView<float> rows = output.SliceRows(begin, end - begin);
    Int8Rows(left.SliceRows(begin, end - begin), {}, panels)
        .Multiply(panels, begin, rows.SliceColumns(begin, size), OutputMode::kOverwrite);
    if (end == size) return;
    TransposeMatrix(rows.SliceColumns(end, size),
                    output.SliceRows(end, size).SliceColumns(begin, end - begin));
  });
}

double ComputeNorm(std::span<const float> values, ThreadPool& pool) {
  std::vector<double> sums(DivideRoundingUp(values.size(), kElementRangeSize));
  pool.ParallelForRanges(values.size(), kElementRangeSize, [&](size_t begin, size_t end) {
    sums[begin / kElementRangeSize] = ComputeSquareSum(values.subspan(begin, end - begin));
  });
  return std::sqrt(std::accumulate(sums.begin(), sums.end(), 0.0));
}

// destination = scale * source, which is transposed if the shapes differ. `destination` is
// contiguous.
void CopyScaled(ConstMatrixView<float> source, double scale, MatrixView<float> destination,
                ThreadPool& pool) {
  pool.ParallelForRanges(destination.row_count, kTaskRowCount, [&](size_t begin, size_t end) {
    const MatrixView<float> rows = destination.SliceRows(begin, end - begin);
    if (source.row_count == destination.row_count) {
      CopyMatrix(source.SliceRows(begin, end - begin), rows);
    } else {
      TransposeMatrix(source.SliceColumns(begin, end - begin), rows);
    }
    ScaleValues({rows.data, rows.GetRow(rows.row_count)}, static_cast<float>(scale));
  });
}

// Iterates on a wide matrix of Frobenius norm 1. Returns the scale by which `iterate` must be
// multiplied: keeping that apart leaves the linear term in fp32, and saves a pass.
double RunIterations(Matrix<float>& iterate, ThreadPool& pool) {
  const size_t size = iterate.row_count();
  Matrix<float> gram(size, size);
  Matrix<float> correction(size, size);
  double scale = 1;
  for (const Polynomial& polynomial : kPolynomials) {
    MultiplySymmetric(iterate, Transpose(iterate), gram.view(), pool);
    MultiplySymmetric(gram, gram, correction.view(), pool);
    if (&polynomial == kPolynomials.data()) {
      // The Schatten 8-norm is a tighter bound of the largest singular value.
      scale = 1 / std::sqrt(std::sqrt(ComputeNorm(correction.span(), pool)));
    }
    const double square = scale * scale;
    CombineValues(static_cast<float>(polynomial.cubic / polynomial.linear * square), gram.span(),
                  static_cast<float>(polynomial.quintic / polynomial.linear * square * square),
                  correction.span(), pool);
    MultiplyInt8(correction, PackFactor(iterate, pool), iterate.view(), pool,
                 OutputMode::kAccumulate);
    scale *= polynomial.linear;
  }
  return scale * kOutputScale;
}

// Returns false, and leaves `matrix` unchanged, if the iteration diverges.
bool TryOrthogonalize(MatrixView<float> matrix, ThreadPool& pool) {
  const double norm = ComputeNorm({matrix.data, matrix.GetRow(matrix.row_count)}, pool);
  if (norm == 0) return true;
  const auto [size, length] = std::minmax(matrix.row_count, matrix.column_count);
  Matrix<float> iterate(size, length);
  CopyScaled(matrix, 1 / norm, iterate.view(), pool);
  const double scale = RunIterations(iterate, pool);
  const bool has_converged = scale * ComputeNorm(iterate.span(), pool) <=
                             std::sqrt(kMaxSquaredSingularValue * static_cast<double>(size));
  if (!has_converged) return false;
  CopyScaled(iterate.view(), scale, matrix, pool);
  pool.ParallelForRanges(matrix.row_count, kTaskRowCount, [&](size_t begin, size_t end) {
    Buffer<Bf16> rounded(matrix.column_count);
    for (size_t row = begin; row < end; ++row) {
      RoundToBf16(matrix.GetRowSpan(row), rounded.span());
      ConvertToFloat(rounded.span(), matrix.GetRowSpan(row));
    }
  });
  return true;
}

}  // namespace

void OrthogonalizeMatrixFast(std::span<float> matrix, size_t row_count, size_t column_count,
                             ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  if (std::min(row_count, column_count) < kMinFastNewtonSchulzSize ||
      !TryOrthogonalize({matrix.data(), row_count, column_count}, pool)) {
    OrthogonalizeMatrix(matrix, row_count, column_count, pool);
  }
}

size_t ComputeNewtonSchulzBytes(size_t row_count, size_t column_count) {
  const auto [size, length] = std::minmax(row_count, column_count);
  return (size * length + 2 * size * size) * sizeof(float) +
         Int8Panels::ComputeSizeBytes(length, size, kMaxInt8BlockSize);
}

}  // namespace farpipe
