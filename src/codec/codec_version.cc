#include "codec/codec_version.h"

#include <algorithm>
#include <utility>

#include "codec/compact_axes.h"
#include "codec/errors.h"
#include "codec/matrix_util.h"
#include "optimizer/stiefel.h"

namespace farpipe {
namespace {

std::vector<float> ReadSensitivities(ByteReader& reader, size_t rank) {
  std::vector<float> sensitivities(rank);
  reader.ReadValues(sensitivities);
  for (const float sensitivity : sensitivities) {
    if (sensitivity > 0 && sensitivity <= static_cast<float>(rank + 1)) continue;
    throw RefusalError("refused a codec version: sensitivity {} is not between 0 and {}",
                       sensitivity, rank + 1);
  }
  return sensitivities;
}

// Returns the version's token means in the coordinates of its forward messages.
Matrix<float> ProjectTokenMeans(const VersionSource& source, ThreadPool& pool) {
  Matrix<float> means = ComputeProduct(source.token_averages->means, source.projector, pool);
  if (!source.sensitivities.empty()) {
    const Matrix<float>& axes = source.rotations[kBackward];
    means = ComputeProduct(
        ComputeProduct(means, WeightAxes(axes, source.sensitivities, Weighting::kApply), pool),
        Transpose(axes), pool);
  }
  return ComputeProduct(means, source.rotations[kForward], pool);
}

void AppendAxes(const CodecContext& context, const VersionSource& source, Bytes& bytes,
                ThreadPool& pool) {
  if (context.layout.HasCompactAxes()) {
    for (const Bytes& axes : source.compact_axes) AppendValues(bytes, axes);
    return;
  }
  const int bit_count = context.layout.sync_bits;
  const Matrix<float>& forward = source.rotations[kForward];
  AppendNarrowMatrix(bytes, ComputeProduct(source.projector, forward, pool).view(), bit_count);
  if (context.HasBackwardRotation()) {
    AppendNarrowMatrix(bytes,
                       ComputeProduct(Transpose(forward), source.rotations[kBackward], pool).view(),
                       bit_count);
  }
}

size_t ComputeAxesSizeBytes(const CodecContext& context) {
  if (context.layout.HasCompactAxes()) {
    return 2 * ComputeCompactAxesSizeBytes(context.rank(), context.layout.compact_axis_count);
  }
  const size_t row_count =
      context.hidden_size() + (context.HasBackwardRotation() ? context.rank() : 0);
  return ComputeNarrowSizeBytes(row_count, context.rank(), context.layout.sync_bits);
}

}  // namespace

CodecVersion::CodecVersion(const CodecContext& context, Step step, SharedBytes bytes,
                           ThreadPool& pool)
    : step_(step), bytes_(std::move(bytes)), digest_(ComputeDigest(bytes_.span())) {
  const ScopedFlushToZero flush_to_zero;
  ByteReader reader = OpenEnvelope(bytes_.span(), context.GetAddress(EnvelopeKind::kVersion, step));
  const int bit_count = context.layout.sync_bits;
  // Rounding costs the matrices their orthogonality, and the retraction restores it.
  const auto read_orthonormal = [&](size_t row_count) {
    Matrix<float> matrix =
        context.layout.HasCompactAxes()
            ? ReadCompactAxes(reader, row_count, context.layout.compact_axis_count, pool)
            : ReadNarrowMatrix(reader, row_count, context.rank(), bit_count);
    OrthonormalizeColumns(matrix.view(), pool);
    orthogonality_error_ =
        std::max(orthogonality_error_, MeasureOrthogonalityError(matrix.view(), pool));
    return matrix;
  };
  if (context.layout.IsCompressed()) {
    bases_[kForward] = read_orthonormal(context.hidden_size());
    if (context.layout.HasCompactAxes()) {
      bases_[kBackward] = read_orthonormal(context.hidden_size());
      rotation_ = ComputeProduct(Transpose(bases_[kForward]), bases_[kBackward], pool);
    } else if (context.HasBackwardRotation()) {
      rotation_ = read_orthonormal(context.rank());
      bases_[kBackward] = ComputeProduct(bases_[kForward], rotation_, pool);
    } else {
      bases_[kBackward] = CopyMatrix(bases_[kForward]);
    }
    if (orthogonality_error_ > kMaxOrthogonalityError) {
      throw RefusalError(
          "refused the codec version of step {} at boundary {}: max|A^T A - I| is {:g}, above {:g}",
          step, context.boundary, orthogonality_error_, kMaxOrthogonalityError);
    }
    for (const DirectionIndex index : kDirectionIndices) {
      const MatrixShape shape = context.directions.at(index).quantizer->GetCodebookShape();
      codebooks_.at(index) =
          ReadNarrowMatrix(reader, shape.row_count, shape.column_count, bit_count);
    }
    if (context.layout.has_axis_weights) sensitivities_ = ReadSensitivities(reader, context.rank());
    if (context.layout.mean_count > 0) {
      token_means_.emplace(context.shape, context.layout, reader, pool);
    }
    PackFactors(context, pool);
  }
  reader.RequireEnd();
}

Matrix<float> CodecVersion::ComputeWeightedBasis(DirectionIndex direction, Weighting weighting,
                                                 ThreadPool& pool) const {
  if (sensitivities_.empty() || direction == kBackward) return CopyMatrix(bases_.at(direction));
  return ComputeProduct(WeightAxes(bases_[kBackward], sensitivities_, weighting),
                        Transpose(rotation_), pool);
}

Matrix<float> CodecVersion::ComputeEncoder(DirectionIndex direction, ThreadPool& pool) const {
  return ComputeWeightedBasis(direction, Weighting::kApply, pool);
}

Matrix<float> CodecVersion::ComputeDecoder(DirectionIndex direction, ThreadPool& pool) const {
  return ComputeWeightedBasis(direction, Weighting::kUndo, pool);
}

void CodecVersion::PackFactors(const CodecContext& context, ThreadPool& pool) {
  // Axis weights come only with quantizers whose noise is far above the rounding to bf16.
  const bool is_weighted = !sensitivities_.empty();
  const Precision precision = is_weighted ? Precision::kBf16 : Precision::kFp32;
  const bool has_int8_gradients =
      is_weighted && context.layout.IsSubspace() && context.model_format == NumberFormat::kInt8;
  const auto pack_factor = [&](DirectionIndex direction, const Operand& source) {
    return direction == kBackward && has_int8_gradients
               ? PackedFactor(NumberFormat::kInt8, source, pool)
               : PackedFactor(PackedMatrix(source, pool, precision));
  };
  const Matrix<float> encoder = ComputeEncoder(kForward, pool);
  projections_[kForward] = pack_factor(kForward, encoder);
  projections_[kBackward] = pack_factor(kBackward, ComputeEncoder(kBackward, pool));
  expansions_[kForward] = pack_factor(kForward, Transpose(ComputeDecoder(kForward, pool)));
  if (is_weighted) {
    expansions_[kBackward] = pack_factor(kBackward, Transpose(encoder));
    const Matrix<float> rotation = WeightAxes(rotation_, sensitivities_, Weighting::kUndo);
    gradient_rotation_ = PackedMatrix(Transpose(rotation), pool);
  } else if (context.HasBackwardRotation()) {
    gradient_rotation_ = PackedMatrix(Transpose(rotation_), pool);
  }
}

CodecPtr CreateVersion(const CodecContext& context, Step step, const VersionSource& source,
                       ThreadPool& pool) {
  Bytes bytes = BeginEnvelope(context.GetAddress(EnvelopeKind::kVersion, step),
                              context.layout.forward.sync_size_bytes);
  if (context.layout.IsCompressed()) {
    const int bit_count = context.layout.sync_bits;
    AppendAxes(context, source, bytes, pool);
    for (const auto& codebook : source.codebooks) AppendNarrowMatrix(bytes, codebook, bit_count);
    AppendValues(bytes, source.sensitivities);
    if (context.layout.mean_count > 0) {
      TokenMeans::Encode(context.shape, source.token_averages->ListTokens(),
                         ProjectTokenMeans(source, pool).view(), bytes, pool);
    }
  }
  SealEnvelope(bytes);
  try {
    return std::make_shared<const CodecVersion>(context, step, SharedBytes(std::move(bytes)), pool);
  } catch (const RefusalError& error) {
    // The bytes are this machine's own result, so fetching the inputs again would not help.
    throw NonFiniteError("an update produced a non-finite or degenerate codec: {}", error.what());
  }
}

size_t ComputeVersionSizeBytes(const CodecContext& context) {
  if (!context.layout.IsCompressed()) return kEnvelopeSizeBytes;
  const int bit_count = context.layout.sync_bits;
  size_t size = kEnvelopeSizeBytes + ComputeAxesSizeBytes(context);
  for (const Direction& direction : context.directions) {
    const MatrixShape shape = direction.quantizer->GetCodebookShape();
    size += ComputeNarrowSizeBytes(shape.row_count, shape.column_count, bit_count);
  }
  if (context.layout.has_axis_weights) size += context.rank() * sizeof(float);
  if (context.layout.mean_count > 0) {
    size += TokenMeans::ComputeSizeBytes(context.shape, context.layout);
  }
  return size;
}

Digest GetCodecDigest(const CodecVersion& codec) { return codec.digest(); }
SharedBytes GetCodecBytes(const CodecVersion& codec) { return codec.bytes(); }
std::span<const float> GetProjector(const CodecVersion& codec) {
  return codec.GetBasis(kForward).span();
}

CodecPtr BoundaryCodec::DecodeVersion(Step step, SharedBytes bytes, ThreadPool& pool) const {
  return std::make_shared<const CodecVersion>(*context_, step, std::move(bytes), pool);
}

}  // namespace farpipe
