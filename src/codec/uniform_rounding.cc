// Plain loops, which the compiler vectorizes for each instruction set.

#include "codec/uniform_rounding.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/rate_model.h"

#define HWY_TARGET_INCLUDE "codec/uniform_rounding.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// Where the deviation exceeds the widest context, the step is doubled until it fits.
HWY_INLINE int CountDoublings(int level) {
  return std::min(std::max((level - kMaxContext + 3) >> 2, 0), 100);
}

HWY_INLINE float ComputePowerOfTwo(int exponent) {
  return std::bit_cast<float>((127 + exponent) << 23);
}

// Returns about 2^(exponent / 2), with 1.5 for the square root of 2.
HWY_INLINE float ComputeHalfPowerOfTwo(int exponent) {
  return std::bit_cast<float>((254 + std::min(std::max(exponent, -100), 100)) << 22);
}

// Uniform in [-1/2, 1/2).
HWY_INLINE float ComputeDither(uint32_t key, uint32_t column) {
  uint32_t bits = (key + column) * 0x9e3779b1U;
  bits = (bits ^ (bits >> 15)) * 0x85ebca6bU;
  bits = (bits ^ (bits >> 13)) * 0xc2b2ae35U;
  return static_cast<float>(static_cast<int32_t>(bits) >> 8) * 0x1p-24F;
}

void ComputeContexts(RowGrid grid, uint8_t* HWY_RESTRICT contexts) {
  for (size_t i = 0; i < grid.column_levels.size(); ++i) {
    const int level = grid.column_levels[i] + grid.row_level;
    contexts[i] = static_cast<uint8_t>(
        SelectContext(level - 4 * CountDoublings(level), grid.dither_key != 0));
  }
}

// Minimizing error + lambda * bits for a Gaussian of variance v moves x toward zero by x / (12 v)
// before rounding. The cap is for outliers, which that model misjudges.
HWY_INLINE float ComputeDeadZoneShift(float value, int level) {
  constexpr float kMaxShift = 0.2F;
  const float shift = value * ComputeHalfPowerOfTwo(kUnitContext - level) * (1.0F / 12);
  const int32_t magnitude =
      std::min(std::bit_cast<int32_t>(std::abs(shift)), std::bit_cast<int32_t>(kMaxShift));
  return std::copysign(std::bit_cast<float>(magnitude), -value);
}

template <bool kIsDithered>
HWY_INLINE int RoundValue(float value_in_steps, int level, float dither) {
  const float scaled = value_in_steps * ComputePowerOfTwo(-CountDoublings(level));
  const float shift = kIsDithered ? dither : ComputeDeadZoneShift(scaled, level);
  const auto nearest = static_cast<int>(std::nearbyint(scaled + shift));
  return std::min(std::max(nearest, -INT16_MAX), INT16_MAX);
}

// Returns the residual in steps. Subtracting the dither leaves an error variance of 1/12. For
// values below level 0, not subtracting it leaves less, and no bias either.
HWY_INLINE float ReconstructValue(int code, int level, float dither) {
  const auto subtracted = std::bit_cast<float>(std::bit_cast<int32_t>(dither) & ~(level >> 31));
  return (static_cast<float>(code) - subtracted) * ComputePowerOfTwo(CountDoublings(level));
}

template <bool kIsDithered>
void RoundValues(RowGrid grid, const float* values, int16_t* HWY_RESTRICT codes) {
  const float inverse_step = 1 / grid.step;
  for (size_t i = 0; i < grid.column_levels.size(); ++i) {
    codes[i] = static_cast<int16_t>(RoundValue<kIsDithered>(values[i] * inverse_step,
                                                            grid.column_levels[i] + grid.row_level,
                                                            ComputeDither(grid.dither_key, i)));
  }
}

template <bool kIsDithered>
void ReconstructValues(RowGrid grid, const int16_t* codes, const float* prediction,
                       float* HWY_RESTRICT values) {
  for (size_t i = 0; i < grid.column_levels.size(); ++i) {
    const int level = grid.column_levels[i] + grid.row_level;
    const float dither = kIsDithered ? ComputeDither(grid.dither_key, i) : 0;
    values[i] = prediction[i] + ReconstructValue(codes[i], level, dither) * grid.step;
  }
}

// Rounds element `index` of a row's residuals, and returns the residual that `code` stands for.
template <bool kIsDithered>
HWY_INLINE float QuantizeResidual(const RowGrid& grid, size_t index, float residual,
                                  int16_t& code) {
  const int level = grid.column_levels[index] + grid.row_level;
  const float dither = kIsDithered ? ComputeDither(grid.dither_key, index) : 0;
  const int rounded = RoundValue<kIsDithered>(residual * (1 / grid.step), level, dither);
  code = static_cast<int16_t>(rounded);
  return ReconstructValue(rounded, level, dither) * grid.step;
}

template <bool kIsDithered>
void QuantizeValues(RowGrid grid, const float* values, const float* prediction,
                    float* HWY_RESTRICT residuals, int16_t* HWY_RESTRICT codes,
                    float* HWY_RESTRICT reconstruction) {
  for (size_t i = 0; i < grid.column_levels.size(); ++i) {
    residuals[i] = values[i] - prediction[i];
    reconstruction[i] =
        prediction[i] + QuantizeResidual<kIsDithered>(grid, i, residuals[i], codes[i]);
  }
}

void RoundResiduals(RowGrid grid, const float* residuals, const float* prediction,
                    int16_t* HWY_RESTRICT codes, float* HWY_RESTRICT reconstruction,
                    float* HWY_RESTRICT errors) {
  for (size_t i = 0; i < grid.column_levels.size(); ++i) {
    reconstruction[i] = prediction[i] + QuantizeResidual<true>(grid, i, residuals[i], codes[i]);
    errors[i] = reconstruction[i] - residuals[i] - prediction[i];
  }
}

void ComputeEntropyGradient(RowGrid grid, const float* values, float* HWY_RESTRICT gradient) {
  constexpr float kDeadVariance = 0.04F;
  const float inverse_step = 1 / grid.step;
  for (size_t i = 0; i < grid.column_levels.size(); ++i) {
    const float variance =
        ComputeHalfPowerOfTwo(grid.column_levels[i] + grid.row_level - kUnitContext);
    gradient[i] = values[i] * inverse_step / (variance + kDeadVariance);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void ComputeContexts(const RowGrid& grid, uint8_t* contexts) {
  FARPIPE_DISPATCH(ComputeContexts)(grid, contexts);
}

void RoundValues(const RowGrid& grid, const float* values, int16_t* codes) {
  (grid.dither_key != 0 ? FARPIPE_DISPATCH(RoundValues<true>)
                        : FARPIPE_DISPATCH(RoundValues<false>))(grid, values, codes);
}

void ReconstructValues(const RowGrid& grid, const int16_t* codes, const float* prediction,
                       float* values) {
  (grid.dither_key != 0
       ? FARPIPE_DISPATCH(ReconstructValues<true>)
       : FARPIPE_DISPATCH(ReconstructValues<false>))(grid, codes, prediction, values);
}

void QuantizeValues(const RowGrid& grid, const float* values, const float* prediction,
                    float* residuals, int16_t* codes, float* reconstruction) {
  (grid.dither_key != 0 ? FARPIPE_DISPATCH(QuantizeValues<true>)
                        : FARPIPE_DISPATCH(QuantizeValues<false>))(
      grid, values, prediction, residuals, codes, reconstruction);
}

void RoundResiduals(const RowGrid& grid, const float* residuals, const float* prediction,
                    int16_t* codes, float* reconstruction, float* errors) {
  FARPIPE_DISPATCH(RoundResiduals)(grid, residuals, prediction, codes, reconstruction, errors);
}

void ComputeEntropyGradient(const RowGrid& grid, const float* values, float* gradient) {
  FARPIPE_DISPATCH(ComputeEntropyGradient)(grid, values, gradient);
}

}  // namespace farpipe
#endif
