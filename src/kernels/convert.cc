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
    for (size_t i = 0; i < source.column_count; i += kLaneCount) {
      const size_t count = source.column_count - i;
      StoreFloats(LoadFloats(&source(row, i), count), &destination(row, i), count);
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

Matrix<Bf16> RoundToBf16(MatrixView<const float> source) {
  Matrix<Bf16> rounded(source.row_count, source.column_count);
  RoundToBf16(source, rounded.view());
  return rounded;
}

}  // namespace farpipe
#endif
