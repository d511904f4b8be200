#include "codec/outlier_rows.h"

#include <gtest/gtest.h>

#include "codec/test_boundary.h"

namespace farpipe {
namespace {

constexpr PipelineShape kShape{.stage_count = 2,
                               .hidden_size = 32,
                               .vocab_size = 100,
                               .microbatch_count = 16,
                               .microbatch_size = 1,
                               .sequence_length = 1024};
const CompressionSettings kSettings{.standard_model = true, .exact_outliers = true};

void ScaleRows(Matrix<float>& rows, size_t interval, float factor) {
  for (size_t row = 0; row < rows.row_count(); row += interval) {
    for (float& value : rows.view().GetRowSpan(row)) value *= factor;
  }
}

// Returns the relative error of the ordinary rows, if two rows of each message have a large norm.
double MeasureOrdinaryError(const CompressionSettings& settings, float outlier_factor) {
  constexpr size_t kOutlierInterval = 600;
  TestBoundary boundary(kShape, settings);
  double error = 0;
  for (int step = 0; step < 10; ++step) {
    Matrix<float> hidden = boundary.DrawActivations();
    ScaleRows(hidden, kOutlierInterval, outlier_factor);
    Exchange exchange = boundary.RunMicrobatch(hidden, boundary.DrawGradient());
    boundary.FinishStep(exchange, 0);
    ScaleRows(hidden, kOutlierInterval, 0);
    ScaleRows(exchange.decoded.hidden, kOutlierInterval, 0);
    error = ComputeRelativeError(exchange.decoded.hidden, hidden);
  }
  return error;
}

TEST(OutlierRowsTest, DoNotRaiseTheErrorOfTheOtherRows) {
  const double error = MeasureOrdinaryError(kSettings, 150);
  EXPECT_LT(error, 1.1 * MeasureOrdinaryError({.standard_model = true}, 1));
  EXPECT_LT(error, 0.7 * MeasureOrdinaryError({.standard_model = true}, 150));
}

// EncodeActivations asserts the size of each message.
TEST(OutlierRowsTest, TheLargestArriveAsBf16HoweverManyThereAre) {
  TestBoundary boundary(kShape, kSettings);
  Matrix<float> hidden = boundary.DrawActivations();
  ScaleRows(hidden, 3, 20);
  ScaleRows(hidden, 300, 50);
  const Exchange exchange = boundary.RunMicrobatch(hidden, boundary.DrawGradient());
  for (size_t row = 0; row < hidden.row_count(); row += 300) {
    for (size_t column = 0; column < hidden.column_count(); ++column) {
      ASSERT_EQ(exchange.decoded.hidden(row, column),
                ConvertToFloat(RoundToBf16(hidden(row, column))));
    }
  }
}

TEST(OutlierRowsTest, ACountOrAnIndexOutsideTheMessageIsRefused) {
  for (const std::vector<uint32_t>& words : {std::vector<uint32_t>{5}, {1, 4, 0}, {2, 0, 1, 0}}) {
    ByteReader reader(AsBytes(std::span(words)));
    EXPECT_THROW(OutlierRows(reader, 4, 2), RefusalError);
  }
}

}  // namespace
}  // namespace farpipe
