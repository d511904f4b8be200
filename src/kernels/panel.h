#pragma once

// The operand layouts and the microkernel that GEMM and attention share.
//
// The microkernel reads 32-bit words: one fp32 value, or the bf16 values of an even k (lower half)
// and the following odd k. "Depth" is k counted in words. A right-hand factor is split into panels
// of kPanelWidth columns, each stored as [depth][kPanelWidth] words and padded with zeros.

#include <cstddef>
#include <cstdint>

#include "kernels/matrix.h"
#include "kernels/operand.h"

namespace farpipe {

enum class Precision { kBf16, kFp32 };

inline constexpr size_t kPanelWidth = 64;
inline constexpr size_t kWordBytes = sizeof(uint32_t);

constexpr size_t ComputeDepth(Precision precision, size_t inner_size) {
  return precision == Precision::kBf16 ? DivideRoundingUp(inner_size, 2) : inner_size;
}

// Whether [first, first + count) starts and ends at multiples of `unit`, or ends at `size`.
constexpr bool CoversWholeUnits(size_t first, size_t count, size_t unit, size_t size) {
  return first % unit == 0 &&
         (first + count == size || (first + count < size && count % unit == 0));
}

// A left-hand factor: row-major words, or the transpose of a panel.
struct LeftWords {
  const char* data = nullptr;
  size_t row_stride_bytes = 0;
  size_t depth_stride_bytes = 0;

  // Requires an even column count if T is Bf16.
  template <typename T>
  static LeftWords ViewRows(MatrixView<T> rows) {
    return {reinterpret_cast<const char*>(rows.data), rows.stride * sizeof(T), kWordBytes};
  }
  // The transpose of one panel: at most kPanelWidth rows.
  static LeftWords ViewTransposedPanel(const uint32_t* panel) {
    return {reinterpret_cast<const char*>(panel), kWordBytes, kPanelWidth * kWordBytes};
  }

  LeftWords Advance(size_t rows, size_t depth) const {
    return {data + rows * row_stride_bytes + depth * depth_stride_bytes, row_stride_bytes,
            depth_stride_bytes};
  }
};

// Returns the words of `rows`, which is not transposed: in place if possible, else in `scratch`.
LeftWords ConvertRowsToWords(Precision precision, const Operand& rows, Matrix<Bf16>& scratch);

// Writes `source` [k, n] as panels that start `panel_stride` words apart.
void PackPanels(Precision precision, const Operand& source, uint32_t* panels, size_t panel_stride);

inline constexpr size_t kMaxPanelProductRowCount = 128;

struct PanelProduct {
  LeftWords left;
  const uint32_t* panel;
  size_t depth;
  MatrixView<float> output;  // At most kMaxPanelProductRowCount x kPanelWidth.
  bool accumulate;
  // The panel of the next call, which is prefetched into L2 during this one.
  const uint32_t* next_panel = panel;
};

// output (+)= left * panel, in the order that gemm.h specifies. Requires flush-to-zero.
void MultiplyPanel(Precision precision, const PanelProduct& product);

}  // namespace farpipe
