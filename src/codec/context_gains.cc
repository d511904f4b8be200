// Rows of one level have the same contexts, so the kernels work on whole rows without a lookup.
// They are element-wise, and thus give the same bits on every instruction set.

#include "codec/context_gains.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "codec/uniform_rounding.h"

#define HWY_TARGET_INCLUDE "codec/context_gains.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

void AccumulateSlopeTerms(std::span<const float> residuals, const int16_t* codes,
                          float inverse_step, float* HWY_RESTRICT energies,
                          float* HWY_RESTRICT correlations) {
  for (size_t i = 0; i < residuals.size(); ++i) {
    const float residual = residuals[i] * inverse_step;
    energies[i] += residual * residual;
    correlations[i] += residual * static_cast<float>(codes[i]);
  }
}

void AddScaledCodes(std::span<const float> factors, const int16_t* codes,
                    float* HWY_RESTRICT values) {
  for (size_t i = 0; i < factors.size(); ++i) {
    values[i] += factors[i] * static_cast<float>(codes[i]);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

constexpr float kGainUnit = 1.0F / 64;
constexpr double kMinGain = 0.5;
// Where nearly all codes are zero, a slope of 1 would add more noise than it restores signal.
constexpr double kMaxGain = 1.25;

struct LevelGroup {
  std::vector<uint8_t> contexts;  // By column.
  std::vector<size_t> rows;
};

std::map<int16_t, LevelGroup> GroupRowsByLevel(const MessageGrid& grid) {
  std::map<int16_t, LevelGroup> groups;
  for (size_t row = 0; row < grid.scales.row_levels.size(); ++row) {
    groups[grid.scales.row_levels[row]].rows.push_back(row);
  }
  for (auto& [level, group] : groups) {
    group.contexts.resize(grid.scales.column_levels.size());
    ComputeContexts({grid.scales.column_levels, level + grid.level_offset}, group.contexts.data());
  }
  return groups;
}

}  // namespace

ContextGains FitContextGains(const MessageGrid& grid, ConstMatrixView<int16_t> codes,
                             ConstMatrixView<float> residuals) {
  const auto accumulate_terms = FARPIPE_DISPATCH(AccumulateSlopeTerms);
  std::array<double, kMaxContext + 1> energies{};
  std::array<double, kMaxContext + 1> correlations{};
  for (const auto& [level, group] : GroupRowsByLevel(grid)) {
    std::vector<float> column_energies(codes.column_count);
    std::vector<float> column_correlations(codes.column_count);
    for (const size_t row : group.rows) {
      accumulate_terms(residuals.GetRowSpan(row), codes.GetRow(row), 1 / grid.step,
                       column_energies.data(), column_correlations.data());
    }
    for (size_t column = 0; column < codes.column_count; ++column) {
      energies.at(group.contexts[column]) += column_energies[column];
      correlations.at(group.contexts[column]) += column_correlations[column];
    }
  }
  ContextGains gains{};
  for (size_t context = 0; context < gains.size(); ++context) {
    const double gain = energies[context] / correlations[context];
    if (!std::isfinite(gain)) continue;  // The context is unused, or all its codes are zero.
    gains[context] =
        static_cast<int8_t>(std::lround((std::clamp(gain, kMinGain, kMaxGain) - 1) / kGainUnit));
  }
  return gains;
}

void ApplyContextGains(const ContextGains& gains, const MessageGrid& grid,
                       ConstMatrixView<int16_t> codes, MatrixView<float> values) {
  const auto add_scaled_codes = FARPIPE_DISPATCH(AddScaledCodes);
  std::array<float, kMaxContext + 1> context_factors{};
  for (size_t context = 0; context < gains.size(); ++context) {
    context_factors[context] = grid.step * kGainUnit * static_cast<float>(gains[context]);
  }
  std::vector<float> factors(codes.column_count);
  for (const auto& [level, group] : GroupRowsByLevel(grid)) {
    std::ranges::transform(group.contexts, factors.begin(),
                           [&](uint8_t context) { return context_factors.at(context); });
    for (const size_t row : group.rows) {
      add_scaled_codes(factors, codes.GetRow(row), values.GetRow(row));
    }
  }
}

}  // namespace farpipe
#endif
