#pragma once

#include <span>

#include "kernels/bf16.h"

namespace farpipe {

// Returns -log(softmax(logits)[target]), and sets `gradient` to softmax(logits) - onehot(target).
// Overwrites `logits`. Requires flush-to-zero.
double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient);

}  // namespace farpipe
