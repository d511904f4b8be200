#pragma once

#include <type_traits>

#include "base/random.h"
#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

template <typename T = float>
Matrix<T> CreateRandomMatrix(size_t row_count, size_t column_count, uint64_t seed,
                             float deviation = 1) {
  const RandomStream random{seed};
  Matrix<T> matrix(row_count, column_count);
  for (size_t i = 0; i < matrix.span().size(); ++i) {
    const float value = random.GetNormal(i) * deviation;
    if constexpr (std::is_same_v<T, Bf16>) {
      matrix.span()[i] = RoundToBf16(value);
    } else {
      matrix.span()[i] = value;
    }
  }
  return matrix;
}

}  // namespace farpipe
