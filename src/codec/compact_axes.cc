#include "codec/compact_axes.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "codec/matrix_util.h"

namespace farpipe {
namespace {

constexpr size_t kAxesPerTask = 32;

// An axis's rounding error moves a share of its variance to the later axes, and the first axes have
// the most variance.
int GetBitCount(size_t axis_index, size_t axis_count) {
  return 8 * axis_index < axis_count ? 8 : 5;
}

// Maps a vector to a multiple of the first coordinate axis: exchanges element 0 with the pivot, the
// vector's largest element, and then reflects. The pivot keeps the other coordinate axes nearly
// unchanged, which suits activations whose channels differ in scale.
class Reflection {
 public:
  Reflection(ByteReader& reader, size_t size, int bit_count)
      : pivot_index_(reader.ReadValue<uint32_t>()) {
    if (pivot_index_ >= size) {
      throw RefusalError("refused a codec version: pivot index {} is not below {}", pivot_index_,
                         size);
    }
    const Matrix<float> roots = ReadNarrowMatrix(reader, 1, size - 1, bit_count);
    for (const float root : roots.span()) normal_.push_back(root * std::abs(root));
    factor_ = -2 / ComputeDot(normal_, normal_);
  }

  // Stores signed square roots, so that a few large elements do not round the others to zero.
  static Bytes EncodeVector(std::span<const float> vector, int bit_count) {
    std::vector<float> values(vector.begin(), vector.end());
    const auto pivot = std::ranges::max_element(values, {}, [](float x) { return std::abs(x); });
    std::swap(values.front(), *pivot);
    const float divisor =
        values.front() + std::copysign(std::sqrt(ComputeDot(values, values)), values.front());
    for (float& value : values) {
      value = std::copysign(std::sqrt(std::abs(value / divisor)), value / divisor);
    }
    Bytes bytes;
    AppendValue(bytes, static_cast<uint32_t>(pivot - values.begin()));
    AppendNarrowMatrix(bytes, {values.data() + 1, 1, values.size() - 1}, bit_count);
    return bytes;
  }

  // Both change only the last elements of `vector`, as many as the reflection has.
  void ApplyForward(std::span<float> vector) const {
    vector = vector.last(normal_.size());
    std::swap(vector.front(), vector[pivot_index_]);
    ReflectVector(vector);
  }
  void ApplyInverse(std::span<float> vector) const {
    vector = vector.last(normal_.size());
    ReflectVector(vector);
    std::swap(vector.front(), vector[pivot_index_]);
  }

 private:
  void ReflectVector(std::span<float> vector) const {
    AddScaledRow(normal_.data(), factor_ * ComputeDot(normal_, vector), vector);
  }

  uint32_t pivot_index_;
  std::vector<float> normal_ = {1};
  float factor_ = 0;
};

Matrix<float> TransposeColumns(const Matrix<float>& matrix, size_t column_count) {
  Matrix<float> transposed(column_count, matrix.row_count());
  for (size_t i = 0; i < matrix.row_count(); ++i) {
    for (size_t j = 0; j < column_count; ++j) transposed(j, i) = matrix(i, j);
  }
  return transposed;
}

}  // namespace

size_t ComputeCompactAxesSizeBytes(size_t size, size_t axis_count) {
  size_t size_bytes = 0;
  for (size_t index = 0; index < axis_count; ++index) {
    size_bytes += sizeof(uint32_t) +
                  ComputeNarrowSizeBytes(1, size - index - 1, GetBitCount(index, axis_count));
  }
  return size_bytes;
}

Bytes EncodeCompactAxes(const Matrix<float>& axes, size_t axis_count, ThreadPool& pool) {
  const size_t size = axes.row_count();
  FARPIPE_CHECK(axis_count < size);
  Matrix<float> rows = TransposeColumns(axes, axis_count);
  Bytes output;
  for (size_t index = 0; index < axis_count; ++index) {
    const int bit_count = GetBitCount(index, axis_count);
    const Bytes bytes =
        Reflection::EncodeVector(rows.view().GetRowSpan(index).subspan(index), bit_count);
    AppendValues(output, bytes);
    // The later axes pass through the rounded reflection, so that the errors do not accumulate.
    ByteReader reader(bytes);
    const Reflection reflection(reader, size - index, bit_count);
    pool.ParallelForRanges(axis_count - index - 1, kRowsPerTask, [&](size_t begin, size_t end) {
      for (size_t row = begin; row < end; ++row) {
        reflection.ApplyForward(rows.view().GetRowSpan(index + 1 + row));
      }
    });
  }
  return output;
}

Matrix<float> ReadCompactAxes(ByteReader& reader, size_t size, size_t axis_count,
                              ThreadPool& pool) {
  std::vector<Reflection> reflections;
  reflections.reserve(axis_count);
  for (size_t index = 0; index < axis_count; ++index) {
    reflections.emplace_back(reader, size - index, GetBitCount(index, axis_count));
  }
  Matrix<float> rows = CreateIdentityMatrix(size);
  pool.ParallelForRanges(size, kAxesPerTask, [&](size_t begin, size_t end) {
    for (size_t index = axis_count; index-- > 0;) {
      for (size_t row = std::max(begin, index); row < end; ++row) {
        reflections[index].ApplyInverse(rows.view().GetRowSpan(row));
      }
    }
  });
  return TransposeColumns(rows, size);
}

}  // namespace farpipe
