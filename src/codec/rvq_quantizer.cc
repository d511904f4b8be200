// Residual vector quantization with fixed-length indices. Each row is centered and normalized, and
// each subvector gets the number of levels that its variance warrants: the same for all along
// random axes, and descending along principal axes.

#include <algorithm>
#include <cmath>
#include <vector>

#include "codec/codeword_search.h"
#include "codec/matrix_util.h"
#include "codec/quantizer.h"
#include "codec/residual_codebooks.h"
#include "codec/scale_model.h"
#include "kernels/bf16.h"

namespace farpipe {
namespace {

// What both ends know about a message's subvectors.
struct Allocation {
  std::vector<Bf16> scales;
  // Subvector s uses the planes from first_planes[s] to before first_planes[s + 1], one per level.
  // A plane holds one index for each row.
  std::vector<size_t> first_planes;
};

class RvqQuantizer : public Quantizer {
 public:
  explicit RvqQuantizer(const QuantizerShape& shape)
      : shape_(shape),
        codebooks_(shape),
        plane_count_(static_cast<size_t>(
            std::ceil(shape.bits * static_cast<double>(codebooks_.subvector_count())))) {}

  size_t GetPayloadSizeBytes() const override {
    return (shape_.column_count + codebooks_.subvector_count() + shape_.row_count) * sizeof(Bf16) +
           GetIndexSizeBytes();
  }

  QuantizationResult Encode(ConstMatrixView<float> values, const QuantizerInputs& inputs,
                            Bytes& output, ThreadPool& pool) const override {
    const std::vector<float> means = ComputeColumnMeans(values, pool);
    std::vector<float> row_weights =
        ComputeRowVariances(values, means, std::vector<float>(values.column_count, 1.0F), pool);
    for (float& weight : row_weights) weight = weight > 0 ? 1 / weight : 0;
    const Allocation allocation = AllocateLevels(
        ComputeSubvectorScales(ComputeColumnVariances(values, means, row_weights, pool)));

    Matrix<uint8_t> indices(plane_count_, values.row_count);
    std::vector<Bf16> row_scales(values.row_count);
    ScaleDependence dependence(shape_.is_gradient ? 0 : values.row_count, values.column_count,
                               ScaleDependence::Scope::kRow);
    std::vector<QuantizationResult> results(DivideRoundingUp(values.row_count, kRowsPerTask));
    pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      const size_t count = end - begin;
      Matrix<float> normalized(count, values.column_count);
      for (size_t row = 0; row < count; ++row) {
        const float factor = std::sqrt(row_weights[begin + row]);
        for (size_t i = 0; i < means.size(); ++i) {
          normalized(row, i) = (values(begin + row, i) - means[i]) * factor;
        }
      }
      QuantizationResult& result = results[begin / kRowsPerTask];
      const MatrixView<uint8_t> block = indices.view().SliceColumns(begin, count);
      result.statistics =
          SearchIndices(normalized, allocation, inputs.codebook, inputs.step, block);
      SumCodewords(block, allocation, inputs.codebook, normalized.view());
      std::vector<float> centered(means.size());
      for (size_t row = begin; row < end; ++row) {
        SubtractRow(values.GetRowSpan(row), means.data(), centered.data());
        const std::span<float> sum = normalized.view().GetRowSpan(row - begin);
        result.squared_error += FitRowScale(shape_, centered, sum, row_scales[row]);
        dependence.SetRow(row, centered, sum, centered);
      }
    });

    AppendMeans(output, means);
    AppendValues(output, allocation.scales);
    AppendValues(output, row_scales);
    output.resize(output.size() + GetIndexSizeBytes());
    PackBits<uint8_t>(indices.span(), GetIndexBitCount(),
                      &output[output.size() - GetIndexSizeBytes()]);
    QuantizationResult total = MergeResults(results);
    total.scale_dependence = std::move(dependence);
    return total;
  }

  void Decode(ByteReader& reader, const QuantizerInputs& inputs, MatrixView<float> values,
              ThreadPool& pool) const override {
    const std::vector<float> means = ReadMeans(reader, values.column_count);
    std::vector<Bf16> subvector_scales(codebooks_.subvector_count());
    reader.ReadValues(subvector_scales);
    const Allocation allocation = AllocateLevels(std::move(subvector_scales));
    std::vector<Bf16> row_scales(values.row_count);
    reader.ReadValues(row_scales);
    Matrix<uint8_t> indices(plane_count_, values.row_count);
    UnpackBits(reader.ReadBytes(GetIndexSizeBytes()), GetIndexBitCount(), indices.span());
    pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      SumCodewords(indices.view().SliceColumns(begin, end - begin), allocation, inputs.codebook,
                   values.SliceRows(begin, end - begin));
      for (size_t row = begin; row < end; ++row) {
        const float scale = ConvertToFloat(row_scales[row]);
        for (size_t i = 0; i < means.size(); ++i)
          values(row, i) = values(row, i) * scale + means[i];
      }
    });
  }

  MatrixShape GetCodebookShape() const override { return codebooks_.GetMatrixShape(); }
  MatrixShape GetStatisticsShape() const override { return codebooks_.GetStatisticsShape(); }
  void InitializeCodebook(MatrixView<float> codebook, const RandomStream& random) const override {
    codebooks_.InitializeMatrix(codebook, random);
  }
  double UpdateCodebook(MatrixView<float> codebook, ConstMatrixView<float> statistics, Step step,
                        const RandomStream& random) const override {
    return codebooks_.UpdateMatrix(codebook, statistics, step, random);
  }

 private:
  int GetIndexBitCount() const { return static_cast<int>(codebooks_.dimension()); }
  size_t GetIndexSizeBytes() const {
    return ComputePackedSizeBytes(plane_count_ * shape_.row_count, GetIndexBitCount());
  }

  std::vector<Bf16> ComputeSubvectorScales(const std::vector<float>& column_variances) const {
    const size_t dimension = codebooks_.dimension();
    std::vector<float> sums(codebooks_.subvector_count());
    for (size_t i = 0; i < column_variances.size(); ++i) sums[i / dimension] += column_variances[i];
    std::vector<Bf16> scales;
    scales.reserve(sums.size());
    for (const float sum : sums) {
      scales.push_back(RoundToBf16(std::sqrt(sum / static_cast<float>(dimension))));
    }
    return scales;
  }

  // Gives each plane in turn to the subvector with the largest remaining error.
  Allocation AllocateLevels(std::vector<Bf16> scales) const {
    std::vector<size_t> level_counts(scales.size());
    std::vector<float> errors;
    errors.reserve(scales.size());
    for (const Bf16 scale : scales) errors.push_back(ConvertToFloat(scale) * ConvertToFloat(scale));
    for (size_t plane = 0; plane < plane_count_; ++plane) {
      size_t best = scales.size();
      for (size_t i = 0; i < scales.size(); ++i) {
        if (level_counts[i] == codebooks_.level_count()) continue;
        if (best == scales.size() || errors[i] > errors[best]) best = i;
      }
      ++level_counts[best];
      errors[best] *= ResidualCodebooks::kDistortionPerLevel;
    }
    Allocation allocation{std::move(scales), {0}};
    for (const size_t count : level_counts) {
      allocation.first_planes.push_back(allocation.first_planes.back() + count);
    }
    return allocation;
  }

  // Fills `indices` (planes x rows) greedily, level by level. Returns the summed statistics.
  Matrix<float> SearchIndices(const Matrix<float>& normalized, const Allocation& allocation,
                              ConstMatrixView<float> codebook, Step step,
                              MatrixView<uint8_t> indices) const {
    const size_t dimension = codebooks_.dimension();
    const size_t row_count = normalized.row_count();
    const MatrixShape shape = GetStatisticsShape();
    Matrix<float> statistics = CreateZeroMatrix(shape.row_count, shape.column_count);
    Matrix<float> residuals = CreateZeroMatrix(dimension, RoundUp(row_count, kSearchBatchSize));
    std::vector<uint8_t> nearest(residuals.column_count());
    for (size_t subvector = 0; subvector < allocation.scales.size(); ++subvector) {
      const float scale = ConvertToFloat(allocation.scales[subvector]);
      for (size_t d = 0, column = subvector * dimension; d < dimension; ++d, ++column) {
        const float factor = scale > 0 && column < shape_.column_count ? 1 / scale : 0;
        for (size_t row = 0; row < row_count; ++row) {
          residuals(d, row) = normalized(row, std::min(column, shape_.column_count - 1)) * factor;
        }
      }
      const size_t first_plane = allocation.first_planes[subvector];
      for (size_t level = 0; first_plane + level < allocation.first_planes[subvector + 1];
           ++level) {
        const auto codewords = codebooks_.GetCodewords(codebook, subvector, level);
        FindNearestCodewords(residuals.view(), codewords, nearest.data());
        std::copy_n(nearest.begin(), row_count, indices.GetRow(first_plane + level));
        for (size_t row = 0; row < row_count; ++row) {
          for (size_t d = 0; d < dimension; ++d) residuals(d, row) -= codewords(nearest[row], d);
        }
        if (level != codebooks_.GetLearningLevel(step)) continue;
        const MatrixView<float> sums = codebooks_.GetStatistics(statistics.view(), subvector);
        for (size_t row = 0; row < row_count; ++row) {
          for (size_t d = 0; d < dimension; ++d) sums(d, nearest[row]) += residuals(d, row);
          sums(dimension, nearest[row]) += 1;
        }
      }
    }
    return statistics;
  }

  // Reconstructs the normalized rows.
  void SumCodewords(ConstMatrixView<uint8_t> indices, const Allocation& allocation,
                    ConstMatrixView<float> codebook, MatrixView<float> rows) const {
    for (size_t row = 0; row < rows.row_count; ++row) {
      std::fill_n(rows.GetRow(row), rows.column_count, 0.0F);
    }
    for (size_t subvector = 0; subvector < allocation.scales.size(); ++subvector) {
      const float scale = ConvertToFloat(allocation.scales[subvector]);
      const MatrixView<float> columns =
          rows.SliceColumns(subvector * codebooks_.dimension(), codebooks_.dimension());
      const size_t first_plane = allocation.first_planes[subvector];
      for (size_t plane = first_plane; plane < allocation.first_planes[subvector + 1]; ++plane) {
        const auto codewords = codebooks_.GetCodewords(codebook, subvector, plane - first_plane);
        for (size_t row = 0; row < rows.row_count; ++row) {
          const float* codeword = codewords.GetRow(indices(plane, row));
          for (size_t d = 0; d < columns.column_count; ++d) columns(row, d) += scale * codeword[d];
        }
      }
    }
  }

  QuantizationResult MergeResults(const std::vector<QuantizationResult>& results) const {
    const MatrixShape shape = GetStatisticsShape();
    QuantizationResult total{.statistics = CreateZeroMatrix(shape.row_count, shape.column_count)};
    const float weight = 1 / static_cast<float>(shape_.row_count * codebooks_.subvector_count());
    for (const QuantizationResult& result : results) {
      total.squared_error += result.squared_error;
      for (size_t i = 0; i < total.statistics.span().size(); ++i) {
        total.statistics.span()[i] += weight * result.statistics.span()[i];
      }
    }
    return total;
  }

  QuantizerShape shape_;
  ResidualCodebooks codebooks_;
  size_t plane_count_;
};

}  // namespace

std::unique_ptr<Quantizer> CreateRvqQuantizer(const QuantizerShape& shape) {
  return std::make_unique<RvqQuantizer>(shape);
}

}  // namespace farpipe
