#pragma once

#include "kernels/bf16.h"
#include "kernels/matrix.h"
#include "kernels/rope_scaling.h"

namespace farpipe {

struct RotaryOptions {
  size_t sequence_length;  // Row i has position (first_token + i) % sequence_length.
  size_t first_token = 0;
  float scale = 1;       // Multiplies the output.
  bool inverse = false;  // Rotates by the negative angles, as the backward pass needs.
};

// Rotary position embedding in Hugging Face's layout: within each head, elements i and
// i + head_size / 2 are rotated by position * theta^(-2 i / head_size), before `scaling`.
class RotaryTable {
 public:
  RotaryTable(size_t position_count, size_t head_size, double theta,
              const RopeScaling& scaling = {});

  // Each row holds any number of heads. Requires flush-to-zero.
  void Rotate(MatrixView<const float> input, const RotaryOptions& options,
              MatrixView<Bf16> output) const;

 private:
  Matrix<float> table_;  // Per position: the cosines, then the sines.
};

}  // namespace farpipe
