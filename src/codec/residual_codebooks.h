#pragma once

#include <span>

#include "base/ids.h"
#include "base/random.h"
#include "codec/quantizer.h"
#include "kernels/matrix.h"

namespace farpipe {

// The arrangement and the learning of one direction's codebooks for residual vector quantization.
//
// A row of values is cut into subvectors, and each is approximated by a sum of codewords, one per
// level. There is a codebook for each level and each group of subvectors, stored as one row of the
// codebook matrix. A codeword index has `dimension` bits, so a level costs one bit per value.
//
// The slice that learns in a step is one level. Its statistics have, per group, one row for each
// dimension of the summed residuals and one row of counts, with a column per codeword.
class ResidualCodebooks {
 public:
  static constexpr float kDistortionPerLevel = 0.33F;  // For Gaussian data.

  explicit ResidualCodebooks(const QuantizerShape& shape);

  size_t dimension() const { return dimension_; }
  size_t subvector_count() const { return subvector_count_; }
  size_t level_count() const { return level_count_; }
  size_t GetLearningLevel(Step step) const { return step.value() % level_count_; }
  MatrixShape GetMatrixShape() const;
  MatrixShape GetStatisticsShape() const;

  // Returns codeword_count x dimension.
  template <typename T>
  MatrixView<T> GetCodewords(MatrixView<T> matrix, size_t subvector, size_t level) const {
    return GetGroupCodewords(matrix, GetGroup(subvector), level);
  }
  // Returns the (dimension + 1) x codeword_count part of `statistics` for the subvector's group.
  MatrixView<float> GetStatistics(MatrixView<float> statistics, size_t subvector) const;

  void InitializeMatrix(MatrixView<float> matrix, const RandomStream& random) const;
  // One step of k-means on the slice of `step`. Returns the fraction of its codewords in use.
  double UpdateMatrix(MatrixView<float> matrix, ConstMatrixView<float> statistics, Step step,
                      const RandomStream& random) const;

 private:
  // Along principal axes, the first subvectors are the least alike.
  static size_t GetGroup(size_t subvector) { return subvector == 0 ? 0 : subvector < 4 ? 1 : 2; }

  template <typename T>
  MatrixView<T> GetGroupCodewords(MatrixView<T> matrix, size_t group, size_t level) const {
    return {matrix.GetRow(group * level_count_ + level), codeword_count_, dimension_};
  }

  size_t dimension_;
  size_t codeword_count_;
  size_t subvector_count_;
  size_t group_count_;
  size_t level_count_;
};

}  // namespace farpipe
