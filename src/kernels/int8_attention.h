#pragma once

// The functions of kernels/attention.h for NumberFormat::kInt8.
//
// Queries, keys, values and output gradients are rotated and quantized once, with one scale per
// token, so a query's result does not depend on later tokens. Where tokens are the inner dimension
// of a product, their scales are multiplied into the other factor before that is quantized, in
// squares of 64 keys by 64 queries.

#include "kernels/attention.h"

namespace farpipe {

void RunInt8AttentionForward(const AttentionInputs& inputs, MatrixView<Bf16> output,
                             std::span<float> log_sums, size_t first_query);

// Uses the quantized output gradient, so that each query's score gradients still add up to zero.
void ComputeInt8MeanWeightGradients(MatrixView<const Bf16> output,
                                    MatrixView<const Bf16> output_gradient, std::span<float> means);

AttentionGradients RunInt8AttentionBackward(const AttentionInputs& inputs,
                                            std::span<const float> log_sums,
                                            std::span<const float> mean_weight_gradients,
                                            MatrixView<const Bf16> output_gradient);

}  // namespace farpipe
