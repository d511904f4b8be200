#include "codec/scale_dependence.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "codec/matrix_util.h"
#include "kernels/convert.h"

#define HWY_TARGET_INCLUDE "codec/scale_dependence.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

void StoreNoise(std::span<const float> values, const float* reconstruction, float gain,
                Bf16* noise) {
  for (size_t i = 0; i < values.size(); i += kLaneCount) {
    const size_t count = values.size() - i;
    StoreFloats(hn::MulSub(LoadFloats(reconstruction + i, count), Broadcast(gain),
                           LoadFloats(&values[i], count)),
                noise + i, count);
  }
}

float ComputeMixedDot(std::span<const float> left, const Bf16* right) {
  LaneSum sum;
  for (size_t i = 0; i < left.size(); i += kLaneCount) {
    sum.AddProduct(LoadFloats(&left[i], left.size() - i), LoadFloats(right + i, left.size() - i));
  }
  return sum.ComputeTotal();
}

void AddScaledRow(const Bf16* source, float factor, std::span<float> destination) {
  for (size_t i = 0; i < destination.size(); i += kLaneCount) {
    const size_t count = destination.size() - i;
    StoreFloats(hn::MulAdd(LoadFloats(source + i, count), Broadcast(factor),
                           LoadFloats(&destination[i], count)),
                &destination[i], count);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

ScaleDependence::ScaleDependence(size_t row_count, size_t column_count, Scope scope)
    : scope_(scope),
      noise_(row_count, column_count),
      direction_(row_count, column_count),
      normalizers_(row_count) {}

void ScaleDependence::SetRow(size_t row, std::span<const float> values,
                             std::span<const float> reconstruction, float gain,
                             std::span<const float> direction) {
  if (empty()) return;
  FARPIPE_DISPATCH(StoreNoise)(values, reconstruction.data(), gain, &noise_(row, 0));
  RoundToBf16(direction, direction_.view().GetRowSpan(row));
  normalizers_[row] = ComputeDot(values, direction);
}

void ScaleDependence::AddTerm(MatrixView<float> gradient, ThreadPool& pool) const {
  if (empty()) return;
  std::vector<float> products(gradient.row_count);
  pool.ParallelForRanges(gradient.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      products[row] = FARPIPE_DISPATCH(ComputeMixedDot)(gradient.GetRowSpan(row), &noise_(row, 0));
    }
  });
  const double total_product = std::accumulate(products.begin(), products.end(), 0.0);
  const double total_normalizer =
      std::accumulate(normalizers_.span().begin(), normalizers_.span().end(), 0.0);
  pool.ParallelForRanges(gradient.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const double product = scope_ == Scope::kRow ? products[row] : total_product;
      const double normalizer = scope_ == Scope::kRow ? normalizers_[row] : total_normalizer;
      if (normalizer <= 0) continue;
      FARPIPE_DISPATCH(AddScaledRow)
      (&direction_(row, 0), static_cast<float>(product / normalizer), gradient.GetRowSpan(row));
    }
  });
}

}  // namespace farpipe
#endif
