#include "codec/scale_dependence.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "codec/matrix_util.h"
#include "kernels/convert.h"

#define HWY_TARGET_INCLUDE "codec/scale_dependence.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

float ComputeMixedDot(std::span<const float> left, const Bf16* right) {
  LaneSum sum;
  for (size_t i = 0; i < left.size(); i += kLaneCount) {
    sum.AddProduct(LoadFloats(&left[i], left.size() - i), LoadFloats(right + i, left.size() - i));
  }
  return sum.ComputeTotal();
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

ScaleDependence::ScaleDependence(size_t row_count, size_t column_count, Scope scope)
    : scope_(scope),
      noise_(row_count, column_count),
      direction_(row_count, column_count),
      products_(row_count) {}

void ScaleDependence::SetRow(size_t row, std::span<const float> values,
                             std::span<const float> noise, std::span<const float> direction) {
  if (empty()) return;
  RoundToBf16(noise, noise_.view().GetRowSpan(row));
  RoundToBf16(direction, direction_.view().GetRowSpan(row));
  products_[row] = {ComputeDot(values, direction), ComputeDot(direction, direction)};
}

void ScaleDependence::AddTerm(MatrixView<float> gradient, ThreadPool& pool) const {
  if (empty()) return;
  std::vector<InnerProducts> rows = products_;
  pool.ParallelForRanges(gradient.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const std::span<const float> values = gradient.GetRowSpan(row);
      rows[row].gradient_noise = FARPIPE_DISPATCH(ComputeMixedDot)(values, &noise_(row, 0));
      rows[row].gradient_energy = ComputeDot(values, values);
    }
  });
  InnerProducts total;
  for (const InnerProducts& row : rows) {
    total.values_direction += row.values_direction;
    total.direction_energy += row.direction_energy;
    total.gradient_noise += row.gradient_noise;
    total.gradient_energy += row.gradient_energy;
  }
  pool.ParallelForRanges(gradient.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const InnerProducts& products = scope_ == Scope::kRow ? rows[row] : total;
      if (products.values_direction <= 0 || products.direction_energy <= 0) continue;
      // The term is normally far smaller than the gradient. Extreme outliers must not reverse that.
      const double limit = std::sqrt(products.gradient_energy / products.direction_energy);
      const double factor =
          std::clamp(products.gradient_noise / products.values_direction, -limit, limit);
      AddScaledRow(&direction_(row, 0), static_cast<float>(factor), gradient.GetRowSpan(row));
    }
  });
}

}  // namespace farpipe
#endif
