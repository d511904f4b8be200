#include "codec/codec_version.h"

#include <algorithm>
#include <utility>

#include "codec/matrix_util.h"
#include "optimizer/stiefel.h"

namespace farpipe {

CodecVersion::CodecVersion(const CodecContext& context, Step step, SharedBytes bytes,
                           ThreadPool& pool)
    : step_(step), bytes_(std::move(bytes)), digest_(ComputeDigest(bytes_.span())) {
  const ScopedFlushToZero flush_to_zero;
  ByteReader reader = OpenEnvelope(bytes_.span(), context.GetAddress(EnvelopeKind::kVersion, step));
  const int bit_count = context.layout.sync_bits;
  // Rounding costs the matrices their orthogonality, and the retraction restores it.
  const auto read_orthonormal = [&](size_t row_count) {
    Matrix<float> matrix = ReadNarrowMatrix(reader, row_count, context.rank(), bit_count);
    OrthonormalizeColumns(matrix.view(), pool);
    orthogonality_error_ =
        std::max(orthogonality_error_, MeasureOrthogonalityError(matrix.view(), pool));
    return matrix;
  };
  if (context.layout.IsCompressed()) {
    bases_[kForward] = read_orthonormal(context.hidden_size());
    if (context.HasBackwardRotation()) {
      const Matrix<float> rotation = read_orthonormal(context.rank());
      bases_[kBackward] = ComputeProduct(bases_[kForward], rotation, pool);
      gradient_rotation_ = PackedMatrix(Transpose(rotation), pool);
    } else {
      bases_[kBackward] = CopyMatrix(bases_[kForward]);
    }
    expansion_ = PackedMatrix(Transpose(bases_[kForward]), pool, Precision::kFp32);
    for (const DirectionIndex index : kDirectionIndices) {
      projections_.at(index) = PackedMatrix(bases_.at(index), pool, Precision::kFp32);
      const MatrixShape shape = context.directions.at(index).quantizer->GetCodebookShape();
      codebooks_.at(index) =
          ReadNarrowMatrix(reader, shape.row_count, shape.column_count, bit_count);
    }
  }
  reader.RequireEnd();
  if (orthogonality_error_ > kMaxOrthogonalityError) {
    throw RefusalError(
        "refused the codec version of step {} at boundary {}: max|A^T A - I| is {:g}, above {:g}",
        step, context.boundary, orthogonality_error_, kMaxOrthogonalityError);
  }
}

CodecPtr CreateVersion(const CodecContext& context, Step step, const VersionSource& source,
                       ThreadPool& pool) {
  Bytes bytes = BeginEnvelope(context.GetAddress(EnvelopeKind::kVersion, step),
                              context.layout.forward.sync_size_bytes);
  if (context.layout.IsCompressed()) {
    const int bit_count = context.layout.sync_bits;
    const Matrix<float>& forward = source.rotations[kForward];
    AppendNarrowMatrix(bytes, ComputeProduct(source.projector, forward, pool).view(), bit_count);
    if (context.HasBackwardRotation()) {
      AppendNarrowMatrix(
          bytes, ComputeProduct(Transpose(forward), source.rotations[kBackward], pool).view(),
          bit_count);
    }
    for (const auto& codebook : source.codebooks) AppendNarrowMatrix(bytes, codebook, bit_count);
  }
  SealEnvelope(bytes);
  return std::make_shared<const CodecVersion>(context, step, SharedBytes(std::move(bytes)), pool);
}

size_t ComputeVersionSizeBytes(const CodecContext& context) {
  if (!context.layout.IsCompressed()) return kEnvelopeSizeBytes;
  const int bit_count = context.layout.sync_bits;
  const size_t row_count =
      context.hidden_size() + (context.HasBackwardRotation() ? context.rank() : 0);
  size_t size = kEnvelopeSizeBytes + ComputeNarrowSizeBytes(row_count, context.rank(), bit_count);
  for (const Direction& direction : context.directions) {
    const MatrixShape shape = direction.quantizer->GetCodebookShape();
    size += ComputeNarrowSizeBytes(shape.row_count, shape.column_count, bit_count);
  }
  return size;
}

Digest GetCodecDigest(const CodecVersion& codec) { return codec.digest(); }
SharedBytes GetCodecBytes(const CodecVersion& codec) { return codec.bytes(); }
std::span<const float> GetProjector(const CodecVersion& codec) {
  return codec.GetBasis(kForward).span();
}

CodecPtr BoundaryCodec::DecodeVersion(Step step, SharedBytes bytes) const {
  ThreadPool pool;
  return std::make_shared<const CodecVersion>(*context_, step, std::move(bytes), pool);
}

}  // namespace farpipe
