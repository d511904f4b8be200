#pragma once

#include <cstdint>
#include <vector>

#include "codec/byte_stream.h"
#include "kernels/bf16.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// The rows of a message of activations whose norm is far above the median. A pretrained model has a
// few in each sequence, its attention sinks. In the lossy code they would dominate every scale,
// mean and prediction, so they travel as bf16 (journal/trained-weights.md).
class OutlierRows {
 public:
  static constexpr size_t kCountSizeBytes = sizeof(uint32_t);

  OutlierRows() = default;
  // Selects the largest outliers that fit in `max_size_bytes`, and none if a value is not finite.
  OutlierRows(ConstMatrixView<float> rows, size_t max_size_bytes, ThreadPool& pool);
  // Reads what AppendTo wrote for a matrix of this shape. Throws RefusalError.
  OutlierRows(ByteReader& reader, size_t row_count, size_t column_count);

  // AppendTo writes their count, and then this many bytes.
  size_t GetSizeBytes() const {
    return indices_.size() * sizeof(uint32_t) + values_.span().size_bytes();
  }
  void AppendTo(Bytes& output) const;

  // Returns a copy of `rows` for the lossy code, in which an ordinary row stands for each outlier.
  Matrix<float> ReplaceIn(ConstMatrixView<float> rows) const;
  void RestoreIn(MatrixView<float> rows) const;

 private:
  std::vector<uint32_t> indices_;
  Matrix<Bf16> values_;
  size_t median_index_ = 0;
};

}  // namespace farpipe
