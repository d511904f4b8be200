#pragma once

#include "kernels/bf16.h"
#include "kernels/matrix.h"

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

  // Both refer to the dimensions after transposition, and clip `count` to the end.
  Operand SliceRows(size_t first, size_t count) const { return Slice(!transposed_, first, count); }
  Operand SliceColumns(size_t first, size_t count) const {
    return Slice(transposed_, first, count);
  }

  friend Operand Transpose(Operand operand);

 private:
  Operand Slice(bool storage_rows, size_t first, size_t count) const {
    const auto slice = [&](auto view) {
      return storage_rows ? view.SliceRows(first, count) : view.SliceColumns(first, count);
    };
    Operand result = *this;
    is_bf16_ ? result.SetView(slice(GetStorage<Bf16>()))
             : result.SetView(slice(GetStorage<float>()));
    return result;
  }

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

}  // namespace farpipe
