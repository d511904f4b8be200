#pragma once

// Causal attention for one head of one sequence, on the calling thread, which must have
// flush-to-zero set. Memory is linear in the sequence length, but for an AttentionSampler.
//
// NumberFormat::kInt8 changes to bf16 from the first query whose scores would be inaccurate.

#include <span>

#include "kernels/attention_sampler.h"
#include "kernels/bf16.h"
#include "kernels/function_ref.h"
#include "kernels/matrix.h"
#include "kernels/number_format.h"

namespace farpipe {

// Each is [length, head size], with an even head size, in int8 at most kMaxInt8BlockSize. The
// weight of a key is proportional to 2^(query . key), so the caller folds log2(e) / sqrt(head size)
// into `query`.
struct AttentionInputs {
  MatrixView<const Bf16> query;
  MatrixView<const Bf16> key;
  MatrixView<const Bf16> value;
};

// `log_sums` receives log2 of each query's sum of weights, for the backward pass. The rows of
// `output` and `log_sums` before `first_query` may be left unwritten. `sampler` is filled for a
// sampled backward pass, and changes no result.
void RunAttentionForward(NumberFormat format, const AttentionInputs& inputs,
                         MatrixView<Bf16> output, std::span<float> log_sums, size_t first_query = 0,
                         AttentionSampler* sampler = nullptr);

// `query` and `key` lack the factor ln(2) from the derivative of 2^x.
struct AttentionGradients {
  Matrix<float> query;
  Matrix<float> key;
  Matrix<float> value;
};

// What RunAttentionForward wrote, for every query.
struct AttentionResult {
  MatrixView<const Bf16> output;
  std::span<const float> log_sums;
  // If set, the gradients are unbiased estimates from a sample of the scores.
  const AttentionSampler* sampler = nullptr;
};

enum class AttentionOperand { kQuery, kKey, kValue };
// Receives each row of AttentionGradients once, while it is in cache. It may overwrite the inputs.
using AttentionGradientSink =
    FunctionRef<void(AttentionOperand operand, size_t first_token, MatrixView<const float> rows)>;

void RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                          const AttentionResult& result, MatrixView<const Bf16> output_gradient,
                          AttentionGradientSink sink);
// The same, into matrices.
AttentionGradients RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                                        const AttentionResult& result,
                                        MatrixView<const Bf16> output_gradient);

}  // namespace farpipe
