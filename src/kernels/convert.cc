#include "kernels/convert.h"

#include "base/error.h"

#define HWY_TARGET_INCLUDE "kernels/convert.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

template <typename Source, typename Destination>
void Convert(MatrixView<const Source> source, MatrixView<Destination> destination) {
  FARPIPE_CHECK(source.row_count == destination.row_count &&
                source.column_count == destination.column_count);
  for (size_t row = 0; row < source.row_count; ++row) {
    const Source* const values = source.GetRow(row);
    Destination* const converted = destination.GetRow(row);
    size_t first = 0;
    if constexpr (std::is_same_v<Destination, Bf16>) {
      for (; first + 2 * kLaneCount <= source.column_count; first += 2 * kLaneCount) {
        StoreTwoVectors(LoadFloats(values + first), LoadFloats(values + first + kLaneCount),
                        converted + first);
      }
    }
    for (size_t i = first; i < source.column_count; i += kLaneCount) {
      StoreFloats(LoadFloats(values + i, source.column_count - i), converted + i,
                  source.column_count - i);
    }
  }
}

void CopyShortRows(MatrixView<const Bf16> source, MatrixView<Bf16> destination) {
  const hn::ScalableTag<uint16_t> tag;
  constexpr size_t kStep = 2 * kLaneCount;
  if (source.column_count % kStep != 0) return CopyMatrix(source, destination);
  for (size_t row = 0; row < source.row_count; ++row) {
    for (size_t i = 0; i < source.column_count; i += kStep) {
      hn::StoreU(hn::LoadU(tag, reinterpret_cast<const uint16_t*>(&source(row, i))), tag,
                 reinterpret_cast<uint16_t*>(&destination(row, i)));
    }
  }
}

constexpr auto kRoundToBf16 = Convert<float, Bf16>;
constexpr auto kConvertToFloat = Convert<Bf16, float>;

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void RoundToBf16(std::span<const float> source, std::span<Bf16> destination) {
  FARPIPE_DISPATCH(kRoundToBf16)
  ({source.data(), 1, source.size()}, {destination.data(), 1, destination.size()});
}

void ConvertToFloat(std::span<const Bf16> source, std::span<float> destination) {
  FARPIPE_DISPATCH(kConvertToFloat)
  ({source.data(), 1, source.size()}, {destination.data(), 1, destination.size()});
}

void RoundToBf16(MatrixView<const float> source, MatrixView<Bf16> destination) {
  FARPIPE_DISPATCH(kRoundToBf16)(source, destination);
}

void CopyShortRows(MatrixView<const Bf16> source, MatrixView<Bf16> destination) {
  FARPIPE_DISPATCH(CopyShortRows)(source, destination);
}

Matrix<Bf16> RoundToBf16(MatrixView<const float> source) {
  Matrix<Bf16> rounded(source.row_count, source.column_count);
  RoundToBf16(source, rounded.view());
  return rounded;
}

}  // namespace farpipe
#endif
