#pragma once

// The bf16 kernels behind kernels/attention.h.

#include "kernels/attention.h"

namespace farpipe {

// The rows of `output` and `log_sums` before `first_query` may be overwritten.
void RunBf16AttentionForward(const AttentionInputs& inputs, MatrixView<Bf16> output,
                             std::span<float> log_sums, size_t first_query,
                             AttentionSampler* sampler = nullptr);

// `result` must come from RunBf16AttentionForward.
AttentionGradients RunBf16AttentionBackward(const AttentionInputs& inputs,
                                            const AttentionResult& result,
                                            MatrixView<const Bf16> output_gradient);
// The same with `result.sampler`, for the terms of the queries from `first_query` only.
AttentionGradients RunSampledBf16AttentionBackward(const AttentionInputs& inputs,
                                                   const AttentionResult& result,
                                                   MatrixView<const Bf16> output_gradient,
                                                   size_t first_query);

}  // namespace farpipe
