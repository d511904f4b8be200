#pragma once

#include <cstdint>

#include "kernels/panel.h"

namespace farpipe {

// destination(i, j) = word i of row j of `source`, whose words are consecutive.
void TransposeWords(const LeftWords& source, MatrixView<uint32_t> destination);

// The two must not overlap.
void TransposeMatrix(ConstMatrixView<float> source, MatrixView<float> destination);

}  // namespace farpipe
