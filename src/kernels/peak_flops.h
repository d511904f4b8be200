#pragma once

namespace farpipe {

// Returns the FLOP/s of one core on the current instruction set's bf16 multiply-add (VDPBF16PS, or
// fp32 FMA), from registers: the best of several trials that take about 20 ms together.
double MeasurePeakFlops();

}  // namespace farpipe
