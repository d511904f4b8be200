#pragma once

#include "kernels/bf16.h"
#include "kernels/buffer.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// A factor of a matrix product: a view of fp32 or bf16 elements, optionally transposed.
class Operand {
 public:
  // NOLINTBEGIN(google-explicit-constructor)
  template <typename T>
  Operand(MatrixView<T> view) {
    SetView(view);
  }
  template <typename T>
  Operand(const Matrix<T>& matrix) : Operand(matrix.view()) {}
  // NOLINTEND(google-explicit-constructor)

  // The dimensions after transposition.
  size_t GetRowCount() const { return transposed_ ? column_count_ : row_count_; }
  size_t GetColumnCount() const { return transposed_ ? row_count_ : column_count_; }
  bool is_transposed() const { return transposed_; }
  bool is_bf16() const { return is_bf16_; }

  // Returns the view before transposition. T must match is_bf16().
  template <typename T>
  MatrixView<const T> GetStorage() const {
    return {static_cast<const T*>(data_), row_count_, column_count_, stride_};
  }

  friend Operand Transpose(Operand operand);

 private:
  void SetView(MatrixView<const float> view) { SetStorage(view, false); }
  void SetView(MatrixView<const Bf16> view) { SetStorage(view, true); }
  template <typename T>
  void SetStorage(MatrixView<const T> view, bool is_bf16) {
    data_ = view.data;
    row_count_ = view.row_count;
    column_count_ = view.column_count;
    stride_ = view.stride;
    is_bf16_ = is_bf16;
  }

  const void* data_ = nullptr;
  size_t row_count_ = 0;
  size_t column_count_ = 0;
  size_t stride_ = 0;
  bool is_bf16_ = false;
  bool transposed_ = false;
};

inline Operand Transpose(Operand operand) {
  operand.transposed_ = !operand.transposed_;
  return operand;
}

// A right-hand factor in the microkernel's layout, rounded to bf16, for use in many products.
class PackedMatrix {
 public:
  PackedMatrix() = default;
  PackedMatrix(const Operand& source, ThreadPool& pool);

  size_t row_count() const { return row_count_; }
  size_t column_count() const { return column_count_; }
  const uint32_t* data() const { return pairs_.data(); }

 private:
  size_t row_count_ = 0;
  size_t column_count_ = 0;
  Buffer<uint32_t> pairs_;
};

enum class OutputMode {
  kOverwrite,   // Each element's accumulator starts at +0.
  kAccumulate,  // Each element's accumulator starts at the element's previous value.
};

// output[m, n] = left[m, k] * right[k, n], for any sizes. fp32 operands are first rounded to bf16.
// Each element is accumulated in fp32 over pairs of k in ascending order, with one fused
// multiply-add for the odd member and then one for the even member; an odd k is padded with zero.
// `output` must not overlap an operand.
void MultiplyBf16(const Operand& left, const Operand& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);
void MultiplyBf16(const Operand& left, const PackedMatrix& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);

// The same product of fp32 operands without rounding: one fused multiply-add per k, in ascending
// order. Half as fast as MultiplyBf16 on AVX-512 BF16.
void MultiplyFp32(const Operand& left, const Operand& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);

}  // namespace farpipe
