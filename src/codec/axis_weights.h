#pragma once

// Spends bits where the loss is sensitive. Noise along a principal axis of the gradients raises the
// loss in proportion to the gradients' variance there, so activations are stretched along those
// axes before they are rounded with one step. journal/codec-standard-model.md has the evidence.

#include <span>
#include <vector>

#include "kernels/gemm.h"

namespace farpipe {

// Returns the variance of `covariance` along each column of `axes`, over the mean variance, plus a
// floor. All are equal if `covariance` is zero.
std::vector<float> ComputeSensitivities(const Matrix<float>& covariance, const Matrix<float>& axes,
                                        ThreadPool& pool);

enum class Weighting { kApply, kUndo };

// Returns `axes` with each column multiplied or divided by the square root of its sensitivity.
Matrix<float> WeightAxes(const Matrix<float>& axes, std::span<const float> sensitivities,
                         Weighting weighting);

}  // namespace farpipe
