// A fixed-length uniform code with one bf16 scale per row. The values arrive randomly rotated, so
// each row is close to Gaussian.

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "codec/matrix_util.h"
#include "codec/quantizer.h"
#include "kernels/bf16.h"

#define HWY_TARGET_INCLUDE "codec/scalar_quantizer.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// Code k stands for the level k - center, where center = (2^bits - 1) / 2.
void RoundToLevels(std::span<const float> values, float inverse_step, float center,
                   uint8_t* HWY_RESTRICT codes, float* HWY_RESTRICT levels) {
  for (size_t i = 0; i < values.size(); ++i) {
    const auto rounded = static_cast<int>(std::nearbyint(values[i] * inverse_step + center));
    const int code = std::clamp(rounded, 0, static_cast<int>(2 * center));
    codes[i] = static_cast<uint8_t>(code);
    levels[i] = static_cast<float>(code) - center;
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

// The step with the least squared error for a unit Gaussian, at 1 to 8 bits.
constexpr std::array<float, 8> kGaussianSteps = {1.596F,  0.9957F, 0.5860F, 0.3352F,
                                                 0.1881F, 0.1041F, 0.0569F, 0.0308F};

class ScalarQuantizer : public Quantizer {
 public:
  explicit ScalarQuantizer(const QuantizerShape& shape)
      : shape_(shape),
        bit_count_(static_cast<int>(shape.bits)),
        center_(static_cast<float>((1 << bit_count_) - 1) / 2),
        code_size_bytes_(ComputePackedSizeBytes(shape.column_count, bit_count_)) {}

  size_t GetPayloadSizeBytes() const override {
    return shape_.row_count * (sizeof(Bf16) + code_size_bytes_);
  }

  QuantizationResult Encode(ConstMatrixView<float> values, const QuantizerInputs& /*inputs*/,
                            Bytes& output, ThreadPool& pool) const override {
    std::vector<Bf16> scales(values.row_count);
    Matrix<uint8_t> packed(values.row_count, code_size_bytes_);
    std::vector<float> row_errors(values.row_count);
    ScaleDependence dependence(shape_.is_gradient ? 0 : values.row_count, values.column_count,
                               ScaleDependence::Scope::kRow);
    pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      std::vector<uint8_t> codes(values.column_count);
      std::vector<float> levels(values.column_count);
      for (size_t row = begin; row < end; ++row) {
        row_errors[row] = QuantizeRow(values.GetRowSpan(row), codes, levels, scales[row]);
        dependence.SetRow(row, values.GetRowSpan(row), levels, values.GetRowSpan(row));
        PackBits<uint8_t>(codes, bit_count_, &packed(row, 0));
      }
    });
    AppendValues(output, scales);
    AppendValues(output, packed.span());
    return {std::accumulate(row_errors.begin(), row_errors.end(), 0.0), std::move(dependence)};
  }

  void Decode(ByteReader& reader, const QuantizerInputs& /*inputs*/, MatrixView<float> values,
              ThreadPool& pool) const override {
    std::vector<Bf16> scales(values.row_count);
    reader.ReadValues(scales);
    const ByteSpan packed = reader.ReadBytes(values.row_count * code_size_bytes_);
    pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      std::vector<uint8_t> codes(values.column_count);
      for (size_t row = begin; row < end; ++row) {
        UnpackBits<uint8_t>(packed.subspan(row * code_size_bytes_), bit_count_, codes);
        const float scale = ConvertToFloat(scales[row]);
        for (size_t i = 0; i < codes.size(); ++i) {
          values(row, i) = (static_cast<float>(codes[i]) - center_) * scale;
        }
      }
    });
  }

 private:
  // Returns the row's squared error, and leaves its noise in `levels`.
  float QuantizeRow(std::span<const float> values, std::span<uint8_t> codes,
                    std::span<float> levels, Bf16& scale) const {
    const float energy = ComputeDot(values, values);
    const float step =
        kGaussianSteps.at(bit_count_ - 1) * std::sqrt(energy / static_cast<float>(values.size()));
    FARPIPE_DISPATCH(RoundToLevels)
    (values, step > 0 ? 1 / step : 0, center_, codes.data(), levels.data());
    return FitRowScale(shape_, values, levels, scale);
  }

  QuantizerShape shape_;
  int bit_count_;
  float center_;
  size_t code_size_bytes_;  // Per row.
};

}  // namespace

std::unique_ptr<Quantizer> CreateScalarQuantizer(const QuantizerShape& shape) {
  return std::make_unique<ScalarQuantizer>(shape);
}

}  // namespace farpipe
#endif
