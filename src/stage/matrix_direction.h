#pragma once

// Muon's orthogonalized direction of one matrix, as one replica computes it for the others.

#include <memory>

#include "base/bytes.h"
#include "base/digest.h"
#include "kernels/matrix.h"
#include "optimizer/optimizer_settings.h"

namespace farpipe {

class ThreadPool;

// The result of ComputeMuonInput.
struct MatrixInput {
  std::shared_ptr<const void> owner;  // Of `values`.
  MatrixView<const float> values;     // Contiguous.
  Digest digest;                      // Of `values`.
};

// Returns a lossless, canonical encoding: 2 bytes per value if all are bf16 numbers, and 4
// otherwise.
SharedBytes ComputeDirection(const OptimizerSettings& settings, const MatrixInput& input,
                             ThreadPool& pool);

// Whether `direction` is intact, was computed from `input`, and has only values that an
// orthogonalized matrix can have. A faulty machine's direction thus cannot make a state non-finite.
bool IsPlausibleDirection(ByteSpan direction, const MatrixInput& input);

// These require a plausible direction, or one from ComputeDirection.
Digest GetDirectionDigest(ByteSpan direction);
void DecodeDirection(ByteSpan direction, std::span<float> values, ThreadPool& pool);

}  // namespace farpipe
