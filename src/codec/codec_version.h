#pragma once

#include <array>

#include "codec/boundary_codec.h"
#include "codec/codec_context.h"
#include "kernels/gemm.h"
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
  // The factors of each message's products: GetBasis(direction), and GetBasis(kForward) transposed.
  const PackedMatrix& GetProjection(DirectionIndex direction) const {
    return projections_.at(direction);
  }
  const PackedMatrix& expansion() const { return expansion_; }
  // In bf16, from the backward to the forward axes, if the two differ.
  const PackedMatrix& gradient_rotation() const { return gradient_rotation_; }
  ConstMatrixView<float> GetCodebook(DirectionIndex direction) const {
    return codebooks_.at(direction).view();
  }

 private:
  Step step_;
  SharedBytes bytes_;
  Digest digest_;
  double orthogonality_error_ = 0;
  std::array<Matrix<float>, 2> bases_;
  std::array<PackedMatrix, 2> projections_;
  PackedMatrix expansion_;
  PackedMatrix gradient_rotation_;
  std::array<Matrix<float>, 2> codebooks_;
};

// The owner's full-precision values from which a version is rounded.
struct VersionSource {
  ConstMatrixView<float> projector;
  std::array<Matrix<float>, 2> rotations;  // From the projector's columns to the quantizer's axes.
  std::array<ConstMatrixView<float>, 2> codebooks;
};

CodecPtr CreateVersion(const CodecContext& context, Step step, const VersionSource& source,
                       ThreadPool& pool);
size_t ComputeVersionSizeBytes(const CodecContext& context);

}  // namespace farpipe
