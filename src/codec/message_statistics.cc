#include "codec/message_statistics.h"

#include <algorithm>

#include "codec/codec_version.h"
#include "codec/matrix_util.h"

namespace farpipe {
namespace {

// The covariance only orients the quantizer's axes, so a sample of rows suffices.
constexpr size_t kCovarianceSampleRowCount = 256;
constexpr size_t kEnergySampleRowCount = 32;
// Keeps a diagnostic from overflowing the integer sums, which would stop the run.
constexpr double kMaxMetric = 4096;

ConstMatrixView<float> SampleRows(ConstMatrixView<float> rows, size_t max_count) {
  const size_t interval = DivideRoundingUp(rows.row_count, max_count);
  return {rows.GetRow(interval - 1), rows.row_count / interval, rows.column_count,
          rows.stride * interval};
}

Matrix<float> NormalizeRows(ConstMatrixView<float> rows) {
  Matrix<float> normalized = CreateZeroMatrix(rows.row_count, rows.column_count);
  for (size_t row = 0; row < rows.row_count; ++row) {
    const float energy = ComputeDot(rows.GetRowSpan(row), rows.GetRowSpan(row));
    if (energy == 0) continue;
    AddScaledRow(rows.GetRow(row), 1 / std::sqrt(energy), normalized.view().GetRowSpan(row));
  }
  return normalized;
}

// Returns Z^T Z of a sample of rows, scaled to trace 1.
std::vector<float> ComputeCovariance(const BoundaryLayout& layout, ConstMatrixView<float> values,
                                     ThreadPool& pool) {
  const size_t rank = values.column_count;
  ConstMatrixView<float> sample = SampleRows(values, kCovarianceSampleRowCount);
  Matrix<float> normalized;
  if (layout.HasCompactAxes()) {
    // Good axes save as many bits in a small row as in a large one.
    normalized = NormalizeRows(sample);
    sample = normalized.view();
  }
  std::vector<float> covariance(rank * rank);
  MultiplyBf16(Transpose(sample), sample, {covariance.data(), rank, rank}, pool);
  double trace = 0;
  for (size_t i = 0; i < rank; ++i) trace += covariance[i * rank + i];
  const float scale = trace > 0 ? static_cast<float>(1 / trace) : 0;
  for (float& value : covariance) value *= scale;
  return covariance;
}

float ComputeShare(double part, double whole, float share_of_nothing) {
  return whole > 0 ? static_cast<float>(std::min(part / whole, kMaxMetric)) : share_of_nothing;
}

// For values that weights or token means have changed, whose energy says nothing about the
// subspace.
float MeasureRetainedShare(ConstMatrixView<float> input, const Matrix<float>& basis,
                           ThreadPool& pool) {
  if (basis.column_count() == basis.row_count()) return 1;
  const ConstMatrixView<float> sample = SampleRows(input, kEnergySampleRowCount);
  return ComputeShare(ComputeEnergy(ComputeProduct(sample, basis, pool).view(), pool),
                      ComputeEnergy(sample, pool), 1);
}

}  // namespace

Terms CollectStatistics(const CodecContext& context, const CodecVersion& version,
                        DirectionIndex index, const MessageValues& values,
                        const QuantizationResult& result, ThreadPool& pool) {
  const Direction& direction = context.directions.at(index);
  Terms terms(direction.terms.size());
  const double coded_energy =
      values.coded_energy ? *values.coded_energy : ComputeEnergy(values.coded, pool);
  const bool is_transformed =
      index == kForward && (context.layout.has_axis_weights || direction.remainder_term);
  std::vector<float>& metrics = terms[*direction.metrics_term];
  metrics.resize(kMetricRowCount);
  metrics[kRetainedEnergy] = is_transformed
                                 ? MeasureRetainedShare(values.input, version.GetBasis(index), pool)
                                 : ComputeShare(coded_energy, values.input_energy, 1);
  metrics[kQuantizationError] = ComputeShare(result.squared_error, coded_energy, 0);
  if (direction.covariance_term) {
    terms[*direction.covariance_term] = ComputeCovariance(
        context.layout, result.residuals.row_count() > 0 ? result.residuals.view() : values.coded,
        pool);
  }
  if (direction.codebook_term) {
    const std::span<const float> statistics = result.statistics.span();
    terms[*direction.codebook_term].assign(statistics.begin(), statistics.end());
  }
  if (direction.remainder_term) {
    terms[*direction.frequency_term] = ComputeTokenFrequencies(context.shape, values.row_tokens);
    terms[*direction.remainder_term] =
        version.token_means()->SumRemainders(values.coded, values.row_tokens);
  }
  const float weight = 1 / static_cast<float>(context.shape.microbatch_count);
  for (std::vector<float>& term : terms) {
    for (float& value : term) value *= weight;
  }
  return terms;
}

std::vector<float> ComputeGradientCovariance(const CodecContext& context,
                                             ConstMatrixView<float> gradients, ThreadPool& pool) {
  std::vector<float> term = ComputeCovariance(context.layout, gradients, pool);
  for (float& value : term) value /= static_cast<float>(context.shape.microbatch_count);
  return term;
}

}  // namespace farpipe
