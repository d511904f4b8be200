#include "optimizer/stiefel.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <vector>

#include "kernels/gemm.h"
#include "optimizer/newton_schulz.h"

#define HWY_TARGET_INCLUDE "optimizer/stiefel.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// Rows are padded with zeros to a multiple of this many logical lanes.
constexpr size_t kDotLaneCount = 32;

constexpr hn::ScalableTag<double> kTag;
constexpr size_t kWidth = kLaneCount / 2;

// load_right(index) returns one vector of the right factor.
template <typename LoadRight>
HWY_INLINE double ComputeDotWith(const double* left, const LoadRight& load_right, size_t size) {
  std::array<hn::Vec<decltype(kTag)>, kDotLaneCount / kWidth> sums;
  sums.fill(hn::Zero(kTag));
  for (size_t i = 0; i < size; i += kDotLaneCount) {
    for (size_t j = 0; j < sums.size(); ++j) {
      sums[j] =
          hn::MulAdd(hn::LoadU(kTag, left + i + j * kWidth), load_right(i + j * kWidth), sums[j]);
    }
  }
  for (size_t half = sums.size() / 2; half > 0; half /= 2) {
    for (size_t j = 0; j < half; ++j) sums[j] += sums[j + half];
  }
  std::array<double, kWidth> lanes;
  hn::StoreU(sums[0], kTag, lanes.data());
  for (size_t half = kWidth / 2; half > 0; half /= 2) {
    for (size_t j = 0; j < half; ++j) lanes[j] += lanes[j + half];
  }
  return lanes[0];
}

HWY_INLINE double ComputeDot(const double* left, const double* right, size_t size) {
  return ComputeDotWith(
      left, [&](size_t i) FARPIPE_KERNEL_LAMBDA { return hn::LoadU(kTag, right + i); }, size);
}

// Subtracts from each row of `vectors` its component along each row of `basis`, in order. One pass
// subtracts a component and computes the next, and several vectors take turns to hide its latency.
void RemoveComponents(ConstMatrixView<double> basis, MatrixView<double> vectors) {
  constexpr size_t kBatchSize = 4;
  const size_t size = basis.column_count;
  for (size_t first = 0; basis.row_count > 0 && first < vectors.row_count; first += kBatchSize) {
    const MatrixView<double> batch = vectors.SliceRows(first, kBatchSize);
    std::array<double, kBatchSize> components;
    for (size_t index = 0; index < batch.row_count; ++index) {
      components[index] = ComputeDot(basis.data, batch.GetRow(index), size);
    }
    for (size_t row = 0; row < basis.row_count; ++row) {
      const double* const axis = basis.GetRow(row);
      const double* const next_axis = basis.GetRow(std::min(row + 1, basis.row_count - 1));
      for (size_t index = 0; index < batch.row_count; ++index) {
        double* const vector = batch.GetRow(index);
        const auto component = hn::Set(kTag, components[index]);
        const auto subtract_component = [&](size_t i) FARPIPE_KERNEL_LAMBDA {
          const auto values =
              hn::NegMulAdd(component, hn::LoadU(kTag, axis + i), hn::LoadU(kTag, vector + i));
          hn::StoreU(values, kTag, vector + i);
          return values;
        };
        components[index] = ComputeDotWith(next_axis, subtract_component, size);
      }
    }
  }
}

void OrthonormalizePanel(MatrixView<double> panel) {
  for (size_t row = 0; row < panel.row_count; ++row) {
    double* vector = panel.GetRow(row);
    RemoveComponents(panel.SliceRows(0, row), panel.SliceRows(row, 1));
    const double scale = 1 / std::sqrt(ComputeDot(vector, vector, panel.column_count));
    for (size_t i = 0; i < panel.column_count; ++i) vector[i] *= scale;
  }
}

// Returns the largest error in rows [begin, end) of the lower triangle of V V^T - I.
double MeasureGramError(ConstMatrixView<double> vectors, size_t begin, size_t end) {
  double max_error = 0;
  for (size_t other = 0; other < end; ++other) {
    for (size_t row = std::max(begin, other); row < end; ++row) {
      const double product =
          ComputeDot(vectors.GetRow(row), vectors.GetRow(other), vectors.column_count);
      if (!std::isfinite(product)) return std::numeric_limits<double>::infinity();
      max_error = std::max(max_error, std::abs(product - (row == other ? 1 : 0)));
    }
  }
  return max_error;
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

constexpr size_t kPanelSize = 8;  // Vectors that stay in cache while the others stream past.
constexpr float kMomentumDecay = 0.9F;

// Returns the columns of `matrix` as padded fp64 rows.
Matrix<double> GatherColumns(ConstMatrixView<float> matrix, ThreadPool& pool) {
  Matrix<double> vectors(matrix.column_count, RoundUp(matrix.row_count, N_AVX2::kDotLaneCount));
  pool.ParallelForRanges(matrix.column_count, kPanelSize, [&](size_t begin, size_t end) {
    for (size_t row = 0; row < vectors.column_count(); ++row) {
      for (size_t column = begin; column < end; ++column) {
        vectors(column, row) = row < matrix.row_count ? matrix(row, column) : 0;
      }
    }
  });
  return vectors;
}

// Returns direction - A sym(A^T direction).
Matrix<float> ProjectOntoTangent(const Matrix<float>& matrix, ConstMatrixView<float> direction,
                                 ThreadPool& pool) {
  const size_t rank = matrix.column_count();
  Matrix<float> product(rank, rank);
  MultiplyFp32(Transpose(matrix), direction, product.view(), pool);
  for (size_t i = 0; i < rank; ++i) {
    for (size_t j = 0; j <= i; ++j) {
      product(i, j) = product(j, i) = -0.5F * (product(i, j) + product(j, i));
    }
  }
  Matrix<float> tangent(matrix.row_count(), rank);
  for (size_t row = 0; row < tangent.row_count(); ++row) {
    std::copy_n(direction.GetRow(row), rank, &tangent(row, 0));
  }
  MultiplyFp32(matrix, product, tangent.view(), pool, OutputMode::kAccumulate);
  return tangent;
}

}  // namespace

// Modified Gram-Schmidt, a panel at a time.
void OrthonormalizeColumns(MatrixView<float> matrix, ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  Matrix<double> vectors = GatherColumns(matrix, pool);
  for (size_t first = 0; first < matrix.column_count; first += kPanelSize) {
    const MatrixView<double> panel = vectors.view().SliceRows(first, kPanelSize);
    FARPIPE_DISPATCH(OrthonormalizePanel)(panel);
    const size_t next = first + panel.row_count;
    pool.ParallelForRanges(matrix.column_count - next, 32, [&](size_t begin, size_t end) {
      FARPIPE_DISPATCH(RemoveComponents)
      (panel, vectors.view().SliceRows(next + begin, end - begin));
    });
    for (size_t row = 0; row < matrix.row_count; ++row) {
      for (size_t i = first; i < next; ++i) matrix(row, i) = static_cast<float>(vectors(i, row));
    }
  }
}

double MeasureOrthogonalityError(ConstMatrixView<float> matrix, ThreadPool& pool) {
  const Matrix<double> vectors = GatherColumns(matrix, pool);
  std::vector<double> errors(DivideRoundingUp(matrix.column_count, kPanelSize) + 1, 0.0);
  pool.ParallelForRanges(matrix.column_count, kPanelSize, [&](size_t begin, size_t end) {
    errors[begin / kPanelSize] = FARPIPE_DISPATCH(MeasureGramError)(vectors.view(), begin, end);
  });
  return *std::max_element(errors.begin(), errors.end());
}

Matrix<float> CreateRandomOrthonormal(size_t row_count, size_t column_count,
                                      const RandomStream& random, ThreadPool& pool) {
  // Columns are drawn one after another, so a narrower matrix is a prefix of a wider one.
  Matrix<float> matrix(row_count, column_count);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t column = 0; column < column_count; ++column) {
      matrix(row, column) = random.GetNormal(column * row_count + row);
    }
  }
  OrthonormalizeColumns(matrix.view(), pool);
  return matrix;
}

void UpdateStiefel(Matrix<float>& matrix, Matrix<float>& momentum, ConstMatrixView<float> gradient,
                   double rate, ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  const Matrix<float> tangent = ProjectOntoTangent(matrix, gradient, pool);
  for (size_t i = 0; i < tangent.span().size(); ++i) {
    momentum.span()[i] = kMomentumDecay * momentum.span()[i] + tangent.span()[i];
  }
  Matrix<float> direction = ProjectOntoTangent(matrix, momentum.view(), pool);
  OrthogonalizeMatrix(direction.span(), direction.row_count(), direction.column_count(), pool);
  for (size_t i = 0; i < direction.span().size(); ++i) {
    matrix.span()[i] -= static_cast<float>(rate) * direction.span()[i];
  }
  OrthonormalizeColumns(matrix.view(), pool);
}

}  // namespace farpipe
#endif
