#pragma once

#include <span>

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

// For generation: attention of one query to all of `keys` and `values`, [length, head size], with
// the weights of kernels/attention.h. The result is the same on every instruction set, but rounds
// differently from RunAttentionForward. Requires flush-to-zero.
void RunAttentionDecode(std::span<const Bf16> query, MatrixView<const Bf16> keys,
                        MatrixView<const Bf16> values, std::span<Bf16> output);

}  // namespace farpipe
