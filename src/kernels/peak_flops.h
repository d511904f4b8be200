#pragma once

#include "kernels/number_format.h"

namespace farpipe {

// Returns the FLOP/s of one core on the current instruction set's multiply-add for `format`
// (VDPBF16PS or fp32 FMA; VPDPBUSD or VPMADDWD), from registers: the best of several trials that
// take about 20 ms together.
double MeasurePeakFlops(NumberFormat format = NumberFormat::kBf16);

}  // namespace farpipe
