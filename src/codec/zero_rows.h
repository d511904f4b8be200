#pragma once

#include "base/random.h"
#include "codec/scale_model.h"

namespace farpipe {

// Adds noise, well below the rounding error, to each decoded row that is practically zero. An
// RMSNorm would multiply such a row's gradient by 1 / sqrt(epsilon), in this and every later layer
// (journal/bug-l200-gradient-overflow.md). `scales` and `step` are those of the rows' residuals.
void FillZeroRows(const ScaleModel& scales, float step, const RandomStream& random,
                  MatrixView<float> values);

}  // namespace farpipe
