// Rounds each value to bf16.

#include <numeric>
#include <vector>

#include "codec/matrix_util.h"
#include "codec/quantizer.h"
#include "kernels/convert.h"

namespace farpipe {
namespace {

class Bf16Quantizer : public Quantizer {
 public:
  explicit Bf16Quantizer(const QuantizerShape& shape) : shape_(shape) {}

  size_t GetPayloadSizeBytes() const override {
    return shape_.row_count * shape_.column_count * sizeof(Bf16);
  }

  QuantizationResult Encode(ConstMatrixView<float> values, const QuantizerInputs& /*inputs*/,
                            Bytes& output, ThreadPool& pool) const override {
    Matrix<Bf16> rounded(values.row_count, values.column_count);
    std::vector<float> row_errors(values.row_count);
    pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      std::vector<float> errors(values.column_count);
      for (size_t row = begin; row < end; ++row) {
        RoundToBf16(values.GetRowSpan(row), rounded.view().GetRowSpan(row));
        ConvertToFloat(rounded.view().GetRowSpan(row), errors);
        for (size_t i = 0; i < errors.size(); ++i) errors[i] -= values(row, i);
        row_errors[row] = ComputeDot(errors, errors);
      }
    });
    AppendValues(output, rounded.span());
    return {.squared_error = std::accumulate(row_errors.begin(), row_errors.end(), 0.0)};
  }

  void Decode(ByteReader& reader, const QuantizerInputs& /*inputs*/, MatrixView<float> values,
              ThreadPool& pool) const override {
    // A copy, because the payload need not be aligned.
    Matrix<Bf16> rounded(values.row_count, values.column_count);
    reader.ReadValues(rounded.span());
    pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      for (size_t row = begin; row < end; ++row) {
        ConvertToFloat(rounded.view().GetRowSpan(row), values.GetRowSpan(row));
      }
    });
  }

 private:
  QuantizerShape shape_;
};

}  // namespace

std::unique_ptr<Quantizer> CreateBf16Quantizer(const QuantizerShape& shape) {
  return std::make_unique<Bf16Quantizer>(shape);
}

}  // namespace farpipe
