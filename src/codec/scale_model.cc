#include "codec/scale_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "codec/entropy_coder.h"
#include "codec/matrix_util.h"
#include "kernels/convert.h"
#include "kernels/math.h"

#define HWY_TARGET_INCLUDE "codec/scale_model.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

void AccumulateValues(ConstMatrixView<float> rows, float* HWY_RESTRICT sums) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    for (size_t i = 0; i < rows.column_count; ++i) sums[i] += rows(row, i);
  }
}

void AccumulateSquares(ConstMatrixView<float> rows, const float* means, const float* row_weights,
                       float* HWY_RESTRICT sums) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    for (size_t i = 0; i < rows.column_count; ++i) {
      const float deviation = rows(row, i) - means[i];
      sums[i] += deviation * deviation * row_weights[row];
    }
  }
}

void ComputeWeightedSquares(ConstMatrixView<float> rows, const float* means,
                            const float* column_weights, float* variances) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    LaneSum sum;
    for (size_t i = 0; i < rows.column_count; i += kLaneCount) {
      const size_t count = rows.column_count - i;
      const FloatVector deviation = LoadFloats(&rows(row, i), count) - LoadFloats(means + i, count);
      sum.AddProduct(deviation * deviation, LoadFloats(column_weights + i, count));
    }
    variances[row] = sum.ComputeTotal() / static_cast<float>(rows.column_count);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

// Row levels are coded as half their value, within +-kMaxRowCode. Each then costs under 8 bits in
// the widest context.
constexpr int kMaxRowCode = 24;

double ComputeLevel(float variance) {
  return ComputeLog(std::max(variance, kMinVariance)) * (2 / std::numbers::ln2);
}

// Averages what `accumulate(first_row, rows, sums)` adds up, in an order that ignores the pool.
template <typename Accumulate>
std::vector<float> AverageRows(ConstMatrixView<float> values, ThreadPool& pool,
                               const Accumulate& accumulate) {
  Matrix<float> sums =
      CreateZeroMatrix(DivideRoundingUp(values.row_count, kRowsPerTask), values.column_count);
  pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    accumulate(begin, values.SliceRows(begin, end - begin), &sums(begin / kRowsPerTask, 0));
  });
  std::vector<float> averages(values.column_count);
  FARPIPE_DISPATCH(AccumulateValues)(sums.view(), averages.data());
  for (float& average : averages) average /= static_cast<float>(values.row_count);
  return averages;
}

std::vector<int16_t> RoundRowLevels(const std::vector<float>& variances) {
  std::vector<float> sorted = variances;
  const auto median = sorted.begin() + std::ssize(sorted) / 2;
  std::nth_element(sorted.begin(), median, sorted.end());
  // Most rows may be zero, so the center is also kept within reach of the mean, which is about 1.
  const double center = ComputeLevel(std::max(*median, 1e-3F));
  std::vector<int16_t> levels;
  levels.reserve(variances.size());
  for (const float variance : variances) {
    const auto code = static_cast<int>(std::nearbyint((ComputeLevel(variance) - center) / 2));
    levels.push_back(static_cast<int16_t>(2 * std::clamp(code, -kMaxRowCode, kMaxRowCode)));
  }
  return levels;
}

}  // namespace

double ConvertLevelToFactor(double level) { return ComputeExp(level * (std::numbers::ln2 / 4)); }

std::vector<float> ComputeColumnMeans(ConstMatrixView<float> values, ThreadPool& pool) {
  std::vector<float> means =
      AverageRows(values, pool, [](size_t, ConstMatrixView<float> rows, float* sums) {
        FARPIPE_DISPATCH(AccumulateValues)(rows, sums);
      });
  for (float& mean : means) mean = ConvertToFloat(RoundToBf16(mean));
  return means;
}

std::vector<float> ComputeColumnVariances(ConstMatrixView<float> values,
                                          const std::vector<float>& means,
                                          const std::vector<float>& row_weights, ThreadPool& pool) {
  return AverageRows(values, pool, [&](size_t first, ConstMatrixView<float> rows, float* sums) {
    FARPIPE_DISPATCH(AccumulateSquares)(rows, means.data(), &row_weights[first], sums);
  });
}

std::vector<float> ComputeRowVariances(ConstMatrixView<float> values,
                                       const std::vector<float>& means,
                                       const std::vector<float>& column_weights, ThreadPool& pool) {
  std::vector<float> variances(values.row_count);
  pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    FARPIPE_DISPATCH(ComputeWeightedSquares)
    (values.SliceRows(begin, end - begin), means.data(), column_weights.data(), &variances[begin]);
  });
  return variances;
}

// Alternates between the factors: columns, rows, then columns again for the rounded rows.
ScaleModel FitScaleModel(ConstMatrixView<float> values, ThreadPool& pool) {
  ScaleModel model;
  const std::vector<float> zeros(values.column_count);
  std::vector<float> row_weights(values.row_count, 1.0F);
  std::vector<float> column_weights = ComputeColumnVariances(values, zeros, row_weights, pool);
  for (float& weight : column_weights) weight = 1 / std::max(weight, kMinVariance);
  model.row_levels = RoundRowLevels(ComputeRowVariances(values, zeros, column_weights, pool));
  for (size_t row = 0; row < values.row_count; ++row) {
    row_weights[row] = std::ldexp(1.0F, -model.row_levels[row] / 2);
  }
  for (const float variance : ComputeColumnVariances(values, zeros, row_weights, pool)) {
    model.column_levels.push_back(static_cast<int16_t>(std::nearbyint(ComputeLevel(variance))));
  }
  // Column levels are sent as one byte below their maximum.
  const int max_level = *std::max_element(model.column_levels.begin(), model.column_levels.end());
  for (int16_t& level : model.column_levels) {
    level = static_cast<int16_t>(std::max<int>(level, max_level - UINT8_MAX));
  }
  return model;
}

void AppendMeans(Bytes& output, const std::vector<float>& means) {
  std::vector<Bf16> rounded(means.size());
  RoundToBf16(means, rounded);
  AppendValues(output, rounded);
}

std::vector<float> ReadMeans(ByteReader& reader, size_t column_count) {
  std::vector<Bf16> rounded(column_count);
  reader.ReadValues(rounded);
  std::vector<float> means(column_count);
  ConvertToFloat(rounded, means);
  return means;
}

size_t ComputeScaleModelSizeBytes(size_t row_count, size_t column_count) {
  return column_count + sizeof(int16_t) + 1 + kStreamOverheadBytes + row_count;
}

void AppendScaleModel(Bytes& output, const ScaleModel& model) {
  const int16_t max_level =
      *std::max_element(model.column_levels.begin(), model.column_levels.end());
  AppendValue(output, max_level);
  for (const int16_t level : model.column_levels) {
    output.push_back(static_cast<uint8_t>(max_level - level));
  }

  std::vector<int16_t> codes = model.row_levels;
  float energy = 0;
  for (int16_t& code : codes) {
    code /= 2;
    energy += static_cast<float>(code * code);
  }
  const auto level = static_cast<int>(ComputeLevel(energy / static_cast<float>(codes.size())));
  const auto context = static_cast<uint8_t>(std::clamp(kUnitContext + level, 0, kMaxContext));
  output.push_back(context);
  EncodeIntegers(codes, std::vector<uint8_t>(codes.size(), context), output);
}

ScaleModel ReadScaleModel(ByteReader& reader, size_t row_count, size_t column_count) {
  ScaleModel model{.row_levels = std::vector<int16_t>(row_count)};
  const auto max_level = reader.ReadValue<int16_t>();
  for (const uint8_t distance : reader.ReadBytes(column_count)) {
    model.column_levels.push_back(static_cast<int16_t>(max_level - distance));
  }
  const auto context = reader.ReadValue<uint8_t>();
  if (context > kMaxContext) {
    throw RefusalError("row scales have context {}, above {}", context, kMaxContext);
  }
  DecodeIntegers(std::array{ReadStream(reader)}, std::vector<uint8_t>(row_count, context),
                 model.row_levels);
  for (int16_t& level : model.row_levels) level *= 2;
  return model;
}

}  // namespace farpipe
#endif
