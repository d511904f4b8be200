#pragma once

// A separable model of one message: the deviation of value(row, column) around zero is the product
// of a row factor and a column factor. Factors are stored as levels: level n stands for 2^(n / 4).

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "codec/byte_stream.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

inline constexpr float kMinVariance = 1e-36F;  // Smaller variances are modelled as this.

struct ScaleModel {
  std::vector<int16_t> column_levels;
  std::vector<int16_t> row_levels;  // Even, and centered on 0.
};

ScaleModel FitScaleModel(ConstMatrixView<float> values, ThreadPool& pool);
// Returns 2^(level / 4).
double ConvertLevelToFactor(double level);

// An upper bound on what AppendScaleModel appends.
size_t ComputeScaleModelSizeBytes(size_t row_count, size_t column_count);
void AppendScaleModel(Bytes& output, const ScaleModel& model);
// Throws RefusalError.
ScaleModel ReadScaleModel(ByteReader& reader, size_t row_count, size_t column_count);

// Returns the mean of each column, rounded to bf16.
std::vector<float> ComputeColumnMeans(ConstMatrixView<float> values, ThreadPool& pool);
void AppendMeans(Bytes& output, const std::vector<float>& means);
std::vector<float> ReadMeans(ByteReader& reader, size_t column_count);

// Returns, per column, the mean over rows of row_weights[row] * (value - mean)^2.
std::vector<float> ComputeColumnVariances(ConstMatrixView<float> values,
                                          const std::vector<float>& means,
                                          const std::vector<float>& row_weights, ThreadPool& pool);
// Returns, per row, the mean over columns of column_weights[column] * (value - mean)^2.
std::vector<float> ComputeRowVariances(ConstMatrixView<float> values,
                                       const std::vector<float>& means,
                                       const std::vector<float>& column_weights, ThreadPool& pool);

}  // namespace farpipe
