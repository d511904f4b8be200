#pragma once

#include <span>
#include <vector>

#include "kernels/bf16.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// How a quantizer's noise N = decoded - Z depends on the values Z, through a step that adapts to
// them. The straight-through gradient ignores this, so the model enlarges its activations to escape
// noise that grows with them, and they diverge (journal/codec-scale-gradient.md). Taking N as
// proportional to the step gives the missing term:
//
//   dZ += <dZ, N> * d log(step) / dZ
//
// The inner product runs over the values that share a step.
class ScaleDependence {
 public:
  enum class Scope { kRow, kMessage };

  ScaleDependence() = default;  // Has no effect.
  ScaleDependence(size_t row_count, size_t column_count, Scope scope);

  bool empty() const { return noise_.row_count() == 0; }

  // `values` are what the step adapts to, and `direction` is d log(step) / dZ up to a positive
  // factor that the whole scope shares. That factor follows from the step being proportional to the
  // scale of the values. Thread-safe for distinct rows; does nothing if empty().
  void SetRow(size_t row, std::span<const float> values, std::span<const float> noise,
              std::span<const float> direction);

  // Adds the term to `gradient`, which is in the coordinates of the values.
  void AddTerm(MatrixView<float> gradient, ThreadPool& pool) const;

 private:
  struct InnerProducts {
    double values_direction = 0;
    double direction_energy = 0;
    double gradient_noise = 0;
    double gradient_energy = 0;
  };

  Scope scope_ = Scope::kRow;
  Matrix<Bf16> noise_;
  Matrix<Bf16> direction_;
  std::vector<InnerProducts> products_;  // By row, without those of the gradient.
};

}  // namespace farpipe
