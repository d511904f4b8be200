#include "codec/residual_codebooks.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "kernels/math.h"

namespace farpipe {
namespace {

// Smaller messages cannot train 256 codewords, and would be dwarfed by them; they use 16.
constexpr size_t kMinRowCountForLargeCodebooks = 256;
constexpr size_t kExtraLevelCount = 2;  // For the subvectors that get more bits than the average.
constexpr float kReseedDeviation = 0.1F;

// The expected deviation of the residual that enters `level`.
float ComputeLevelDeviation(size_t level) {
  return static_cast<float>(
      ComputePow(ResidualCodebooks::kDistortionPerLevel, static_cast<double>(level) / 2));
}

// Moves each codeword to the mean of its vectors, and replaces each unused one by a perturbed copy
// of the most used. Returns the number that were in use.
size_t UpdateCodewords(MatrixView<float> codewords, ConstMatrixView<float> statistics,
                       float deviation, const RandomStream& random) {
  const size_t dimension = codewords.column_count;
  const std::span<const float> counts = statistics.GetRowSpan(dimension);
  size_t used_count = 0;
  for (size_t k = 0; k < codewords.row_count; ++k) {
    if (counts[k] <= 0) continue;
    ++used_count;
    for (size_t d = 0; d < dimension; ++d) {
      // The sums are rounded, so the quotient of a small count is unreliable.
      codewords(k, d) += std::clamp(statistics(d, k) / counts[k], -deviation, deviation);
    }
  }
  if (used_count == 0) return 0;
  std::vector<float> shares(counts.begin(), counts.end());
  for (size_t k = 0; k < codewords.row_count; ++k) {
    if (counts[k] > 0) continue;
    const size_t donor = std::max_element(shares.begin(), shares.end()) - shares.begin();
    shares[k] = shares[donor] /= 2;
    for (size_t d = 0; d < dimension; ++d) {
      codewords(k, d) =
          codewords(donor, d) + kReseedDeviation * deviation * random.GetNormal(k * dimension + d);
    }
  }
  return used_count;
}

}  // namespace

ResidualCodebooks::ResidualCodebooks(const QuantizerShape& shape)
    : dimension_(shape.row_count < kMinRowCountForLargeCodebooks ? 4 : 8),
      codeword_count_(size_t{1} << dimension_),
      subvector_count_(DivideRoundingUp(shape.column_count, dimension_)),
      group_count_(GetGroup(subvector_count_ - 1) + 1),
      level_count_(static_cast<size_t>(std::ceil(shape.bits)) + kExtraLevelCount) {}

MatrixShape ResidualCodebooks::GetMatrixShape() const {
  return {group_count_ * level_count_, codeword_count_ * dimension_};
}

MatrixShape ResidualCodebooks::GetStatisticsShape() const {
  return {group_count_ * (dimension_ + 1), codeword_count_};
}

MatrixView<float> ResidualCodebooks::GetStatistics(MatrixView<float> statistics,
                                                   size_t subvector) const {
  return statistics.SliceRows(GetGroup(subvector) * (dimension_ + 1), dimension_ + 1);
}

void ResidualCodebooks::InitializeMatrix(MatrixView<float> matrix,
                                         const RandomStream& random) const {
  for (size_t row = 0; row < matrix.row_count; ++row) {
    const float deviation =
        std::sqrt(1 - kDistortionPerLevel) * ComputeLevelDeviation(row % level_count_);
    for (size_t i = 0; i < matrix.column_count; ++i) {
      matrix(row, i) = deviation * random.GetNormal(row * matrix.column_count + i);
    }
  }
}

double ResidualCodebooks::UpdateMatrix(MatrixView<float> matrix, ConstMatrixView<float> statistics,
                                       Step step, const RandomStream& random) const {
  const size_t level = GetLearningLevel(step);
  size_t used_count = 0;
  size_t active_count = 0;  // A group need not reach this level.
  for (size_t group = 0; group < group_count_; ++group) {
    const size_t count =
        UpdateCodewords(GetGroupCodewords(matrix, group, level),
                        statistics.SliceRows(group * (dimension_ + 1), dimension_ + 1),
                        ComputeLevelDeviation(level), random);
    used_count += count;
    if (count > 0) active_count += codeword_count_;
  }
  return active_count > 0 ? static_cast<double>(used_count) / static_cast<double>(active_count) : 1;
}

}  // namespace farpipe
