#include "codec/parameter_conversion.h"

#include <algorithm>

#include "codec/codec_version.h"
#include "codec/matrix_util.h"
#include "optimizer/stiefel.h"

namespace farpipe {
namespace {

Matrix<float> ResizeProjector(const CodecContext& context, const CodecStateContents& parent,
                              ThreadPool& pool) {
  const size_t parent_rank = parent.parameters.projector.column_count();
  if (parent_rank == 0)
    return CreateBasisColumns(context.hidden_size(), 0, context.rank(),
                              context.layout.is_axis_aligned);
  // Random columns are independent of the parent's, and the same at every boundary.
  Matrix<float> projector = CreateRandomOrthonormal(context.hidden_size(), context.rank(),
                                                    {context.seed, kRotationStream}, pool);
  // A quantizer that follows the principal axes has them in descending order.
  const Matrix<float>& axes = parent.versions.back()->GetBasis(kForward);
  for (size_t row = 0; row < projector.row_count(); ++row) {
    for (size_t column = 0; column < std::min(parent_rank, context.rank()); ++column) {
      projector(row, column) = axes(row, column);
    }
  }
  OrthonormalizeColumns(projector.view(), pool);
  return projector;
}

// Axes that the parent lacks get its mean variance.
Matrix<float> ProjectCovariance(const Matrix<float>& covariance, const Matrix<float>& rotation,
                                ThreadPool& pool) {
  Matrix<float> projected =
      ComputeProduct(ComputeProduct(rotation, covariance, pool), Transpose(rotation), pool);
  for (size_t axis = covariance.row_count(); axis < projected.row_count(); ++axis) {
    projected(axis, axis) += 1 / static_cast<float>(covariance.row_count());
  }
  return projected;
}

}  // namespace

CodecParameters ConvertCodecParameters(const CodecContext& context,
                                       const CodecContext& parent_context,
                                       const CodecStateContents& parent, ThreadPool& pool) {
  CodecParameters parameters = CodecParameters::CreateZero(context);
  const auto sources = CodecParameters::ListMatrices(parent.parameters);
  const auto destinations = CodecParameters::ListMatrices(parameters);
  for (size_t index = 0; index < sources.size(); ++index) {
    const Matrix<float>& source = *sources.at(index);
    Matrix<float>& destination = *destinations.at(index);
    if (source.row_count() == destination.row_count() &&
        source.column_count() == destination.column_count()) {
      destination = CopyMatrix(source);
    }
  }
  if (!context.layout.IsCompressed()) return parameters;

  parameters.token_averages.AssignFrom(parent.parameters.token_averages);
  const bool keeps_rank = context.rank() == parent_context.rank();
  if (!keeps_rank) parameters.projector = ResizeProjector(context, parent, pool);
  for (const DirectionIndex index : kDirectionIndices) {
    const Matrix<float>& covariance = parent.parameters.covariances.at(index);
    if (!keeps_rank && covariance.row_count() > 0 &&
        parameters.covariances.at(index).row_count() > 0) {
      parameters.covariances.at(index) = ProjectCovariance(
          covariance,
          ComputeProduct(Transpose(parameters.projector), parent.parameters.projector, pool), pool);
    }
    const auto member = index == kForward ? &BoundaryLayout::forward : &BoundaryLayout::backward;
    const DirectionLayout& own = context.layout.*member;
    const DirectionLayout& previous = parent_context.layout.*member;
    if (keeps_rank && own.quantizer == previous.quantizer && own.bits == previous.bits) continue;
    context.directions.at(index).quantizer->InitializeCodebook(
        parameters.codebooks.at(index).view(), {context.seed, kCodebookStream});
  }
  return parameters;
}

}  // namespace farpipe
