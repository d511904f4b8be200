#include "codec/row_predictor.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>
#include <utility>

#include "codec/matrix_util.h"

#define HWY_TARGET_INCLUDE "codec/row_predictor.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

void ComputeFeatures(const float* match, const float* token_mean, MatrixView<float> features) {
  const float* HWY_RESTRICT recent = features.GetRow(0);
  float* HWY_RESTRICT match_offset = features.GetRow(1);
  float* HWY_RESTRICT mean_offset = features.GetRow(2);
  for (size_t i = 0; i < features.column_count; ++i) {
    match_offset[i] = match[i] - recent[i];
    mean_offset[i] = token_mean[i] - recent[i];
  }
}

void UpdateAverage(const float* average, const float* row, float rate, std::span<float> updated) {
  for (size_t i = 0; i < updated.size(); ++i)
    updated[i] = average[i] + rate * (row[i] - average[i]);
}

void CombineFeatures(ConstMatrixView<float> features, float match_weight, float mean_weight,
                     float* HWY_RESTRICT prediction) {
  for (size_t i = 0; i < features.column_count; ++i) {
    prediction[i] = features(0, i) + match_weight * features(1, i) + mean_weight * features(2, i);
  }
}

// With a and b the two offsets and x = row - recent, adds aa, ab, bb, ax, bx and xx to the rows of
// `sums`.
void AccumulateProducts(ConstMatrixView<float> features, const float* row, MatrixView<float> sums) {
  for (size_t i = 0; i < features.column_count; i += kLaneCount) {
    const size_t count = features.column_count - i;
    const FloatVector x = LoadFloats(row + i, count) - LoadFloats(&features(0, i), count);
    const FloatVector a = LoadFloats(&features(1, i), count);
    const FloatVector b = LoadFloats(&features(2, i), count);
    size_t index = 0;
    for (const FloatVector& product : {a * a, a * b, b * b, a * x, b * x, x * x}) {
      float* sum = &sums(index++, i);
      StoreFloats(LoadFloats(sum, count) + product, sum, count);
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

constexpr size_t kMaxCandidateCount = 32;  // Earlier occurrences searched for the longest repeat.
// By the length of the repeat. Class 1 is for a token's second occurrence with length 1.
constexpr std::array<size_t, 9> kLengthClasses = {0, 2, 3, 4, 5, 5, 5, 5, 6};
constexpr float kRecentRate = 1.0F / 12;
constexpr float kTokenMeanRate = 0.15F;
constexpr float kWeightUnit = 1.0F / 64;
constexpr size_t kProductCount = 6;

// A plain mean at first, then a moving average.
float GetAverageRate(size_t count, float min_rate) {
  return std::max(1 / static_cast<float>(count), min_rate);
}

size_t MeasureRepeat(std::span<const int32_t> tokens, size_t row, size_t earlier_row) {
  const size_t max_length = std::min(kLengthClasses.size() - 1, earlier_row + 1);
  size_t length = 1;
  while (length < max_length && tokens[row - length] == tokens[earlier_row - length]) ++length;
  return length;
}

std::array<int8_t, 2> SolveWeights(const std::array<double, kProductCount>& products) {
  const auto [aa, ab, bb, ax, bx, xx] = products;
  // The two offsets are equal at a token's second occurrence, which the ridge resolves.
  const double ridge = 0.002 * (aa + bb);
  const double determinant = (aa + ridge) * (bb + ridge) - ab * ab;
  if (!(determinant > 0)) return {};
  const auto round_weight = [&](double numerator) {
    return static_cast<int8_t>(
        std::lround(std::clamp(numerator / determinant, -0.5, 1.25) / kWeightUnit));
  };
  return {round_weight(ax * (bb + ridge) - bx * ab), round_weight(bx * (aa + ridge) - ax * ab)};
}

}  // namespace

RowPredictor::RowPredictor(std::span<const int32_t> row_tokens) : links_(row_tokens.size()) {
  std::unordered_map<int32_t, size_t> last_rows(row_tokens.size());
  for (size_t row = 0; row < row_tokens.size(); ++row) {
    Link& link = links_[row];
    link.match_row = link.previous_row =
        std::exchange(last_rows.try_emplace(row_tokens[row], row).first->second, row);
    if (link.previous_row == row) continue;
    link.occurrence_count = links_[link.previous_row].occurrence_count + 1;
    size_t max_length = 0;
    size_t candidate = link.previous_row;
    for (size_t i = 1; i < std::min(link.occurrence_count, kMaxCandidateCount + 1); ++i) {
      if (const size_t length = MeasureRepeat(row_tokens, row, candidate); length > max_length) {
        max_length = length;
        link.match_row = candidate;
      }
      if (max_length == kLengthClasses.size() - 1) break;
      candidate = links_[candidate].previous_row;
    }
    link.weight_class =
        link.occurrence_count == 2 && max_length == 1 ? 1 : kLengthClasses.at(max_length);
  }
}

void RowPredictor::VisitFeatures(
    ConstMatrixView<float> history,
    FunctionRef<void(size_t row, ConstMatrixView<float> features)> visit) const {
  FARPIPE_CHECK(history.row_count == links_.size());
  Matrix<float> features = CreateZeroMatrix(3, history.column_count);
  const std::span<float> recent = features.view().GetRowSpan(0);
  // Row i holds the mean of its token up to row i.
  Matrix<float> token_means(history.row_count, history.column_count);
  const auto compute_features = FARPIPE_DISPATCH(ComputeFeatures);
  const auto update_average = FARPIPE_DISPATCH(UpdateAverage);
  for (size_t row = 0; row < links_.size(); ++row) {
    const Link& link = links_[row];
    const bool is_first = link.previous_row == row;
    const float* token_mean = is_first ? recent.data() : &token_means(link.previous_row, 0);
    compute_features(is_first ? recent.data() : history.GetRow(link.match_row), token_mean,
                     features.view());
    visit(row, features.view());
    update_average(token_mean, history.GetRow(row),
                   GetAverageRate(link.occurrence_count, kTokenMeanRate),
                   token_means.view().GetRowSpan(row));
    update_average(recent.data(), history.GetRow(row), GetAverageRate(row + 1, kRecentRate),
                   recent);
  }
}

RowPredictor::Weights RowPredictor::FitWeights(ConstMatrixView<float> values) const {
  Matrix<float> sums = CreateZeroMatrix(kClassCount * kProductCount, values.column_count);
  const auto accumulate_products = FARPIPE_DISPATCH(AccumulateProducts);
  VisitFeatures(values, [&](size_t row, ConstMatrixView<float> features) {
    accumulate_products(
        features, values.GetRow(row),
        sums.view().SliceRows(links_[row].weight_class * kProductCount, kProductCount));
  });
  std::array<std::array<double, kProductCount>, kClassCount> products{};
  for (size_t column = 0; column < values.column_count; ++column) {
    double energy = 0;
    for (size_t i = 1; i <= kClassCount; ++i) energy += sums(i * kProductCount - 1, column);
    if (energy == 0) continue;
    for (size_t i = 0; i < sums.row_count(); ++i) {
      products[i / kProductCount][i % kProductCount] += sums(i, column) / energy;
    }
  }
  Weights weights;
  std::transform(products.begin(), products.end(), weights.begin(), SolveWeights);
  return weights;
}

void RowPredictor::PredictRows(const Weights& weights, ConstMatrixView<float> history,
                               FunctionRef<void(size_t row, const float* prediction)> visit) const {
  std::vector<float> prediction(history.column_count);
  const auto combine_features = FARPIPE_DISPATCH(CombineFeatures);
  VisitFeatures(history, [&](size_t row, ConstMatrixView<float> features) {
    const std::array<int8_t, 2>& pair = weights[links_[row].weight_class];
    combine_features(features, kWeightUnit * static_cast<float>(pair[0]),
                     kWeightUnit * static_cast<float>(pair[1]), prediction.data());
    visit(row, prediction.data());
  });
}

}  // namespace farpipe
#endif
