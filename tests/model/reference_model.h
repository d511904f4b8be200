#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/shape.h"
#include "model/stage_model.h"

namespace farpipe {

struct ReferenceResult {
  double loss = 0;
  std::vector<double> output;
  std::vector<double> input_gradient;
  std::vector<std::vector<double>> parameter_gradients;
};

// Computes a stage in fp64 with scalar reverse-mode differentiation, which shares no derivative
// formula with the kernels. The objective is the loss with the head, and otherwise the dot product
// of the output and `output_gradient`.
ReferenceResult RunReferenceModel(const StageShape& shape,
                                  std::span<const std::span<const float>> parameters,
                                  const TokenBatch& batch, std::span<const float> input,
                                  std::span<const float> output_gradient);

}  // namespace farpipe
