#pragma once

#include <cmath>
#include <vector>

#include "kernels/random_matrix.h"
#include "model/stage_model.h"

namespace farpipe {

// Random parameters and inputs for one stage, scaled so that activations have unit variance.
struct RandomStage {
  RandomStage(const StageShape& shape, size_t sequence_count)
      : token_count(sequence_count * shape.sequence_length),
        input(CreateRandomMatrix(token_count, shape.hidden_size, 1000)),
        output_gradient(CreateRandomMatrix(token_count, shape.hidden_size, 1001)) {
    for (const TensorSpec& tensor : ListTensors(shape)) {
      const bool is_matrix =
          tensor.role == TensorRole::kHiddenMatrix || tensor.role == TensorRole::kHead;
      tensors.push_back(CreateRandomMatrix(
          tensor.row_count, tensor.column_count, tensors.size(),
          is_matrix ? 1 / std::sqrt(static_cast<float>(tensor.column_count)) : 1));
      if (tensor.role == TensorRole::kGain) {
        for (float& gain : tensors.back().span()) gain = 1 + gain / 4;
      }
      parameters.emplace_back(tensors.back().span());
    }
    for (size_t i = 0; i <= token_count; ++i)
      tokens.push_back(RandomStream{1002}.GetBelow(i, shape.vocab_size));
    batch = {shape.sequence_length, std::span(tokens).first(token_count),
             std::span(tokens).subspan(1)};
  }

  size_t token_count;
  Matrix<float> input;
  Matrix<float> output_gradient;
  std::vector<Matrix<float>> tensors;
  std::vector<std::span<const float>> parameters;
  std::vector<uint32_t> tokens;
  TokenBatch batch;
};

}  // namespace farpipe
