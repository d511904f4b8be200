#pragma once

#include <array>
#include <optional>
#include <vector>

#include "codec/axis_weights.h"
#include "codec/boundary_codec.h"
#include "codec/codec_context.h"
#include "codec/token_means.h"
#include "kernels/factor.h"
#include "kernels/matrix.h"

namespace farpipe {

// The matrices and codebooks of one step. Both ends of the boundary construct it from the same
// bytes, so they apply the same bits. Immutable.
class CodecVersion {
 public:
  // Throws RefusalError if `bytes` is damaged, is not this boundary's version of `step`, or does
  // not yield an orthonormal projector.
  CodecVersion(const CodecContext& context, Step step, SharedBytes bytes, ThreadPool& pool);

  Step step() const { return step_; }
  Digest digest() const { return digest_; }
  const SharedBytes& bytes() const { return bytes_; }
  double orthogonality_error() const { return orthogonality_error_; }
  // The projector, rotated to the axes of the direction's quantizer: hidden_size x rank.
  const Matrix<float>& GetBasis(DirectionIndex direction) const { return bases_.at(direction); }
  // Both hidden_size x rank: Z = X encoder, and X' = Z decoder^T. Both equal GetBasis(direction),
  // except for activations with axis weights.
  Matrix<float> ComputeEncoder(DirectionIndex direction, ThreadPool& pool) const;
  Matrix<float> ComputeDecoder(DirectionIndex direction, ThreadPool& pool) const;
  // The right factors of each message's products. A gradient is expanded from the forward
  // coordinates, by the transpose of the forward projection.
  const PackedFactor& GetProjection(DirectionIndex direction) const {
    return projections_.at(direction);
  }
  const PackedFactor& GetExpansion(DirectionIndex direction) const {
    return expansions_.at(sensitivities_.empty() ? kForward : direction);
  }
  // In bf16, from the backward to the forward coordinates, if the two differ.
  const PackedMatrix& gradient_rotation() const { return gradient_rotation_; }
  const std::optional<TokenMeans>& token_means() const { return token_means_; }
  ConstMatrixView<float> GetCodebook(DirectionIndex direction) const {
    return codebooks_.at(direction).view();
  }

 private:
  Matrix<float> ComputeWeightedBasis(DirectionIndex direction, Weighting weighting,
                                     ThreadPool& pool) const;
  void PackFactors(const CodecContext& context, ThreadPool& pool);

  Step step_;
  SharedBytes bytes_;
  Digest digest_;
  double orthogonality_error_ = 0;
  std::array<Matrix<float>, 2> bases_;
  Matrix<float> rotation_;  // bases_[kBackward] = bases_[kForward] rotation_, if the two differ.
  std::vector<float> sensitivities_;  // Of the backward axes; empty without axis weights.
  std::array<PackedFactor, 2> projections_;
  std::array<PackedFactor, 2> expansions_;
  PackedMatrix gradient_rotation_;
  std::array<Matrix<float>, 2> codebooks_;
  std::optional<TokenMeans> token_means_;
};

// The owner's full-precision values from which a version is rounded.
struct VersionSource {
  ConstMatrixView<float> projector;
  std::array<Matrix<float>, 2> rotations;  // From the projector's columns to the quantizer's axes.
  std::array<Bytes, 2> compact_axes;       // projector x rotations, if the layout has compact axes.
  std::array<ConstMatrixView<float>, 2> codebooks;
  std::vector<float> sensitivities;  // Of the backward axes; empty without axis weights.
  const TokenAverages* token_averages = nullptr;
};

CodecPtr CreateVersion(const CodecContext& context, Step step, const VersionSource& source,
                       ThreadPool& pool);
size_t ComputeVersionSizeBytes(const CodecContext& context);

}  // namespace farpipe
