#pragma once

// A dead zone shrinks the residuals that it codes, and the shrinkage adds up over the boundaries.
// One gain per entropy context undoes it, so that decoded residuals have a slope of 1 against the
// original ones (journal/codec-unit-slope.md).

#include <array>
#include <cstdint>

#include "codec/entropy_coder.h"
#include "codec/scale_model.h"
#include "kernels/matrix.h"

namespace farpipe {

// By context: 64 x (gain - 1). The last four contexts have none: their steps may be doubled, and
// their dead zones are negligible.
using ContextGains = std::array<int8_t, kMaxContext - 3>;

// The rounding of one message without dither. See RowGrid.
struct MessageGrid {
  const ScaleModel& scales;
  int level_offset = 0;
  float step = 0;
};

ContextGains FitContextGains(const MessageGrid& grid, ConstMatrixView<int16_t> codes,
                             ConstMatrixView<float> residuals);
// `values` are the rows that `codes` stand for without gains.
void ApplyContextGains(const ContextGains& gains, const MessageGrid& grid,
                       ConstMatrixView<int16_t> codes, MatrixView<float> values);

}  // namespace farpipe
