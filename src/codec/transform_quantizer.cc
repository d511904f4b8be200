// Transform coding. The values arrive in their principal axes. All are rounded with one step size,
// which is optimal for the squared error, and entropy coding then gives each row and column the
// bits that its variance needs. The step is searched per message to fill the byte budget.
//
// Activations are rounded to nearest. Gradients are dithered, so that their error has mean zero and
// averages out over the step.

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "codec/entropy_coder.h"
#include "codec/matrix_util.h"
#include "codec/quantizer.h"
#include "codec/rate_model.h"
#include "codec/scale_model.h"

#define HWY_TARGET_INCLUDE "codec/transform_quantizer.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// Where the deviation exceeds the widest context, the step is doubled until it fits.
HWY_INLINE int CountDoublings(int level) {
  return std::min(std::max((level - kMaxContext + 3) >> 2, 0), 100);
}

HWY_INLINE float ComputePowerOfTwo(int exponent) {
  return std::bit_cast<float>((127 + exponent) << 23);
}

// Uniform in [-1/2, 1/2), or 0 for a `key` of 0.
HWY_INLINE float ComputeDither(uint32_t key, uint32_t column) {
  uint32_t bits = (key + column) * 0x9e3779b1U;
  bits = (bits ^ (bits >> 15)) * 0x85ebca6bU;
  bits = (bits ^ (bits >> 13)) * (key != 0 ? 0xc2b2ae35U : 0);
  return static_cast<float>(static_cast<int32_t>(bits) >> 8) * 0x1p-24F;
}

// Returns the reconstruction in units of the step. Subtracting the dither leaves an error variance
// of 1/12. For values below level 0, not subtracting it leaves less, and no bias either.
HWY_INLINE float ReconstructValue(int code, int level, float dither) {
  const auto subtracted = std::bit_cast<float>(std::bit_cast<int32_t>(dither) & ~(level >> 31));
  return (static_cast<float>(code) - subtracted) * ComputePowerOfTwo(CountDoublings(level));
}

void ComputeContexts(std::span<const int16_t> column_levels, int row_level, bool is_dithered,
                     uint8_t* HWY_RESTRICT contexts) {
  for (size_t i = 0; i < column_levels.size(); ++i) {
    const int level = column_levels[i] + row_level;
    contexts[i] =
        static_cast<uint8_t>(SelectContext(level - 4 * CountDoublings(level), is_dithered));
  }
}

// Also stores the centered values and their reconstructions, in units of the step.
void RoundValues(const float* values, const ScaleModel& model, int row_level, uint32_t dither_key,
                 float inverse_step, int16_t* HWY_RESTRICT codes, float* HWY_RESTRICT scaled,
                 float* HWY_RESTRICT rounded) {
  const size_t count = model.means.size();
  for (size_t i = 0; i < count; ++i) {
    const int level = model.column_levels[i] + row_level;
    const float dither = ComputeDither(dither_key, i);
    scaled[i] = (values[i] - model.means[i]) * inverse_step;
    const auto nearest = static_cast<int>(
        std::nearbyint(scaled[i] * ComputePowerOfTwo(-CountDoublings(level)) + dither));
    const int code = std::min(std::max(nearest, -INT16_MAX), INT16_MAX);
    codes[i] = static_cast<int16_t>(code);
    rounded[i] = ReconstructValue(code, level, dither);
  }
}

void ReconstructValues(const int16_t* codes, const ScaleModel& model, int row_level,
                       uint32_t dither_key, float step, float* HWY_RESTRICT values) {
  const size_t count = model.means.size();
  for (size_t i = 0; i < count; ++i) {
    const int level = model.column_levels[i] + row_level;
    values[i] =
        ReconstructValue(codes[i], level, ComputeDither(dither_key, i)) * step + model.means[i];
  }
}

// The step is whatever fills the budget, so it grows with the message's entropy. This is the
// entropy's gradient: value / variance, fading out for values that round to zero.
void ComputeEntropyGradient(const float* scaled, std::span<const int16_t> column_levels,
                            int row_level, float* HWY_RESTRICT direction) {
  constexpr float kDeadVariance = 0.04F;
  for (size_t i = 0; i < column_levels.size(); ++i) {
    const int level = std::min(std::max(column_levels[i] + row_level - kUnitContext, -100), 100);
    // 2^(level / 2), with 1.5 for the square root of 2.
    const auto variance = std::bit_cast<float>((254 + level) << 22);
    direction[i] = scaled[i] / (variance + kDeadVariance);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

constexpr size_t kRowsPerStream = 512;  // Streams are coded in parallel.
constexpr size_t kCalibrationRowCount = 256;
// The first attempt aims at this share of the budget, so that a second is seldom needed.
constexpr double kFillFraction = 0.996;
constexpr size_t kStepSizeBytes = sizeof(float) + sizeof(int16_t);

int GetContextOffset(double step_level) {
  return kUnitContext - static_cast<int>(std::nearbyint(step_level));
}

uint32_t GetDitherKey(const QuantizerShape& shape, const QuantizerInputs& inputs, size_t row) {
  return shape.is_gradient ? static_cast<uint32_t>(inputs.random.GetBits(row)) | 1U : 0;
}

size_t ComputeStreamOverheadBytes(const QuantizerShape& shape) {
  return DivideRoundingUp(shape.row_count, kRowsPerStream) * kStreamOverheadBytes;
}

// Streams, with the inner products of the centered values x and their reconstructions y in units of
// the step.
struct CodedRows {
  Bytes bytes;
  double energy = 0;                 // <x, x>
  double correlation = 0;            // <x, y>
  double reconstruction_energy = 0;  // <y, y>
};

// Encodes one message.
class MessageEncoder {
 public:
  MessageEncoder(const QuantizerShape& shape, const QuantizerInputs& inputs,
                 ConstMatrixView<float> values, ThreadPool& pool)
      : shape_(shape),
        inputs_(inputs),
        values_(values),
        pool_(pool),
        model_(FitScaleModel(values, pool)),
        rate_model_(model_, {0, values.row_count}, shape.is_gradient),
        dependence_(shape.is_gradient ? 0 : values.row_count, values.column_count,
                    ScaleDependence::Scope::kMessage) {}

  // Appends at most `max_size_bytes`.
  QuantizationResult Encode(size_t max_size_bytes, Bytes& output) && {
    const size_t end = output.size() + max_size_bytes;
    AppendScaleModel(output, model_);
    const size_t budget_bytes = end - output.size() - kStepSizeBytes;
    const size_t overhead_bytes = ComputeStreamOverheadBytes(shape_);
    const double target_bytes = kFillFraction * static_cast<double>(budget_bytes - overhead_bytes);
    double step_level = CalibrateStepLevel(target_bytes);
    CodedRows coded = EncodeAllRows(step_level);
    // The increment doubles, so this ends: a coarse enough step rounds every value to zero.
    for (double increment = 1.0 / 64; coded.bytes.size() > budget_bytes; increment *= 2) {
      FARPIPE_CHECK(step_level < kMaxStepLevel);
      const double excess = static_cast<double>(coded.bytes.size() - overhead_bytes) / target_bytes;
      const double predicted =
          rate_model_.FindStepLevel(rate_model_.PredictSizeBytes(step_level) / excess);
      step_level += std::clamp(predicted - step_level, increment, 64 * increment);
      step_level = std::min(step_level, kMaxStepLevel);
      coded = EncodeAllRows(step_level);
    }

    const double step = ConvertLevelToFactor(step_level);
    // Dither is unbiased already, but must not add noise to a gradient that is practically zero.
    const bool is_unbiased = shape_.is_gradient && coded.energy * step * step > kMinVariance;
    const double gain = is_unbiased
                            ? 1
                            : ComputeReconstructionGain(shape_, coded.energy, coded.correlation,
                                                        coded.reconstruction_energy);
    AppendValue(output, static_cast<float>(step * gain));
    AppendValue(output, static_cast<int16_t>(GetContextOffset(step_level)));
    AppendValues(output, coded.bytes);
    const double error =
        coded.energy - 2 * gain * coded.correlation + gain * gain * coded.reconstruction_energy;
    return {std::max(error, 0.0) * step * step, std::move(dependence_)};
  }

 private:
  // Returns the step at which the values should need `size_bytes`. Real data deviates from the
  // scale model, so the prediction is corrected by coding a sample of rows.
  double CalibrateStepLevel(double size_bytes) {
    const double level = rate_model_.FindStepLevel(size_bytes);
    const size_t interval = DivideRoundingUp(values_.row_count, kCalibrationRowCount);
    const RowSelection sample{interval / 2, values_.row_count / interval, interval};
    const double predicted_bytes =
        RateModel(model_, sample, shape_.is_gradient).PredictSizeBytes(level);
    const size_t actual_bytes =
        EncodeRows(sample, level).bytes.size() - kStreamOverheadBytes + kStateCount;
    return rate_model_.FindStepLevel(size_bytes * predicted_bytes /
                                     static_cast<double>(actual_bytes));
  }

  CodedRows EncodeAllRows(double step_level) {
    std::vector<CodedRows> streams(DivideRoundingUp(values_.row_count, kRowsPerStream));
    pool_.ParallelForRanges(values_.row_count, kRowsPerStream, [&](size_t begin, size_t end) {
      streams[begin / kRowsPerStream] = EncodeRows({begin, end - begin}, step_level);
    });
    CodedRows total;
    for (const CodedRows& stream : streams) {
      AppendValues(total.bytes, stream.bytes);
      total.energy += stream.energy;
      total.correlation += stream.correlation;
      total.reconstruction_energy += stream.reconstruction_energy;
    }
    return total;
  }

  CodedRows EncodeRows(const RowSelection& rows, double step_level) {
    const size_t width = values_.column_count;
    Matrix<int16_t> codes(rows.count, width);
    Matrix<uint8_t> contexts(rows.count, width);
    std::vector<float> scaled(width);
    std::vector<float> rounded(width);
    std::vector<float> direction(width);
    const auto inverse_step = static_cast<float>(ConvertLevelToFactor(-step_level));
    const int offset = GetContextOffset(step_level);
    CodedRows coded;
    for (size_t i = 0; i < rows.count; ++i) {
      const size_t row = rows.first + i * rows.interval;
      const int row_level = model_.row_levels[row] + offset;
      FARPIPE_DISPATCH(ComputeContexts)
      (model_.column_levels, row_level, shape_.is_gradient, &contexts(i, 0));
      FARPIPE_DISPATCH(RoundValues)
      (values_.GetRow(row), model_, row_level, GetDitherKey(shape_, inputs_, row), inverse_step,
       &codes(i, 0), scaled.data(), rounded.data());
      coded.energy += ComputeDot(scaled, scaled);
      coded.correlation += ComputeDot(scaled, rounded);
      coded.reconstruction_energy += ComputeDot(rounded, rounded);
      if (dependence_.empty()) continue;
      FARPIPE_DISPATCH(ComputeEntropyGradient)
      (scaled.data(), model_.column_levels, row_level, direction.data());
      dependence_.SetRow(row, scaled, rounded, 1, direction);
    }
    EncodeIntegers(codes.span(), contexts.span(), coded.bytes);
    return coded;
  }

  const QuantizerShape& shape_;
  const QuantizerInputs& inputs_;
  ConstMatrixView<float> values_;
  ThreadPool& pool_;
  ScaleModel model_;
  RateModel rate_model_;
  ScaleDependence dependence_;
};

class TransformQuantizer : public Quantizer {
 public:
  explicit TransformQuantizer(const QuantizerShape& shape) : shape_(shape) {}

  size_t GetPayloadSizeBytes() const override {
    const auto value_count = static_cast<double>(shape_.row_count * shape_.column_count);
    return ComputeScaleModelSizeBytes(shape_.row_count, shape_.column_count) + kStepSizeBytes +
           ComputeStreamOverheadBytes(shape_) +
           static_cast<size_t>(std::ceil(value_count * shape_.bits / 8));
  }

  QuantizationResult Encode(ConstMatrixView<float> values, const QuantizerInputs& inputs,
                            Bytes& output, ThreadPool& pool) const override {
    return MessageEncoder(shape_, inputs, values, pool).Encode(GetPayloadSizeBytes(), output);
  }

  void Decode(ByteReader& reader, const QuantizerInputs& inputs, MatrixView<float> values,
              ThreadPool& pool) const override {
    const ScaleModel model = ReadScaleModel(reader, values.row_count, values.column_count);
    const auto step = reader.ReadValue<float>();
    const int offset = reader.ReadValue<int16_t>();
    std::vector<ByteSpan> streams(DivideRoundingUp(values.row_count, kRowsPerStream));
    for (ByteSpan& stream : streams) stream = ReadStream(reader);
    pool.ParallelForRanges(values.row_count, kRowsPerStream, [&](size_t begin, size_t end) {
      Matrix<int16_t> codes(end - begin, values.column_count);
      Matrix<uint8_t> contexts(end - begin, values.column_count);
      for (size_t row = begin; row < end; ++row) {
        FARPIPE_DISPATCH(ComputeContexts)
        (model.column_levels, model.row_levels[row] + offset, shape_.is_gradient,
         &contexts(row - begin, 0));
      }
      DecodeIntegers(streams[begin / kRowsPerStream], contexts.span(), codes.span());
      for (size_t row = begin; row < end; ++row) {
        FARPIPE_DISPATCH(ReconstructValues)
        (&codes(row - begin, 0), model, model.row_levels[row] + offset,
         GetDitherKey(shape_, inputs, row), step, values.GetRow(row));
      }
    });
  }

 private:
  QuantizerShape shape_;
};

}  // namespace

std::unique_ptr<Quantizer> CreateTransformQuantizer(const QuantizerShape& shape) {
  return std::make_unique<TransformQuantizer>(shape);
}

}  // namespace farpipe
#endif
