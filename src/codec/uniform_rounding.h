#pragma once

// The row kernels of transform coding: rounding to multiples of one step, and back.

#include <cstdint>
#include <span>

namespace farpipe {

// How one row is rounded. A value's level, column_levels[i] + row_level, is the entropy coder's
// context for its deviation in units of the step.
struct RowGrid {
  std::span<const int16_t> column_levels;
  int row_level = 0;
  float step = 0;
  // Seeds the dither, which makes rounding unbiased. With 0, values are rounded to nearest with a
  // dead zone instead, which gives less error per bit.
  uint32_t dither_key = 0;
};

void ComputeContexts(const RowGrid& grid, uint8_t* contexts);
void RoundValues(const RowGrid& grid, const float* values, int16_t* codes);
// Sets `values` to the prediction plus the residuals that `codes` stand for.
void ReconstructValues(const RowGrid& grid, const int16_t* codes, const float* prediction,
                       float* values);
// Subtracts the prediction, then does both of the above in the same pass.
void QuantizeValues(const RowGrid& grid, const float* values, const float* prediction,
                    float* residuals, int16_t* codes, float* reconstruction);
// For a dithered grid: rounds and reconstructs, and sets `errors` to the residuals' rounding
// errors.
void RoundResiduals(const RowGrid& grid, const float* residuals, const float* prediction,
                    int16_t* codes, float* reconstruction, float* errors);
// The gradient of the row's entropy, up to a factor: value / variance, fading out for values that
// round to zero.
void ComputeEntropyGradient(const RowGrid& grid, const float* values, float* gradient);

}  // namespace farpipe
