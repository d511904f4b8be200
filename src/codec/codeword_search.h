#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace farpipe {

// The number of vectors that FindNearestCodewords is given must be a multiple of this.
inline constexpr size_t kSearchBatchSize = 32;

// For each column of `vectors` (4 or 8 rows), stores the index of the nearest row of `codewords`
// (at most 256), the lowest on a tie.
void FindNearestCodewords(ConstMatrixView<float> vectors, ConstMatrixView<float> codewords,
                          uint8_t* indices);

}  // namespace farpipe
