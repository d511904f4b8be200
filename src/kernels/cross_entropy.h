#pragma once

#include <span>

#include "kernels/bf16.h"

namespace farpipe {

// Returns -log(softmax(logits)[target]), and sets `gradient` to the gradient of that plus
// z_loss * logsumexp(logits)^2. Overwrites `logits`. Requires flush-to-zero.
double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss = 0);

}  // namespace farpipe
