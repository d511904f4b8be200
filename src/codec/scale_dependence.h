#pragma once

#include <span>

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

  // `values` are centered, and `direction` is d log(step) / dZ up to a positive factor. That factor
  // follows from the step being proportional to the values' scale, so the units are arbitrary as
  // long as the whole scope shares them. Thread-safe for distinct rows; does nothing if empty().
  void SetRow(size_t row, std::span<const float> values, std::span<const float> reconstruction,
              float gain, std::span<const float> direction);

  // Adds the term to `gradient`, which is in the coordinates of the values.
  void AddTerm(MatrixView<float> gradient, ThreadPool& pool) const;

 private:
  Scope scope_ = Scope::kRow;
  Matrix<Bf16> noise_;
  Matrix<Bf16> direction_;
  Buffer<float> normalizers_;  // <values, direction> of each row.
};

}  // namespace farpipe
