#include "codec/row_predictor.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "codec/test_boundary.h"

namespace farpipe {
namespace {

TEST(RowPredictorTest, PredictionIgnoresTheRowItselfAndEverythingLater) {
  constexpr size_t kRowCount = 200;
  constexpr size_t kFirstChangedRow = 120;
  const RandomStream random{1};
  std::vector<int32_t> tokens;
  for (size_t row = 0; row < kRowCount; ++row) {
    tokens.push_back(static_cast<int32_t>(random.GetBelow(row, 3)));
  }
  Matrix<float> history = CorrelatedSource(5, 1, 1, 0).DrawRows(kRowCount, 0);
  RowPredictor::Weights weights;
  weights.fill({20, 30});
  const auto predict_until = [&](size_t last_row) {
    std::vector<float> predictions;
    RowPredictor(tokens).PredictRows(weights, history.view(), [&](size_t row, const float* values) {
      if (row <= last_row) predictions.insert(predictions.end(), values, values + 5);
    });
    return predictions;
  };
  const std::vector<float> before = predict_until(kFirstChangedRow);
  const std::vector<float> longer_before = predict_until(kFirstChangedRow + 1);
  std::fill(history.span().begin() + kFirstChangedRow * 5, history.span().end(), 9.0F);
  std::fill(tokens.begin() + kFirstChangedRow + 1, tokens.end(), 0);
  EXPECT_EQ(predict_until(kFirstChangedRow), before);
  EXPECT_NE(predict_until(kFirstChangedRow + 1), longer_before);
}

// Rows are a function of the last two tokens, plus noise of 1% of their energy.
TEST(RowPredictorTest, RepeatedContextsLowerTheErrorAtEqualBytes) {
  constexpr PipelineShape kShape{2, 32, 12, 1, 1, 2048};
  TestBoundary boundary(kShape, {.defaults = {8, "transform", kShape.hidden_size, 2}});
  const Matrix<float> table = boundary.activation_source.DrawRows(12 * 12, 100);
  Matrix<float> hidden = boundary.DrawActivations();
  for (size_t row = 1; row < hidden.row_count(); ++row) {
    const size_t context = boundary.tokens[row - 1] * 12 + boundary.tokens[row];
    for (size_t i = 0; i < hidden.column_count(); ++i) {
      hidden(row, i) = 0.1F * hidden(row, i) + table(context, i);
    }
  }
  const auto measure_error = [&] {
    return ComputeRelativeError(boundary.RunMicrobatch(hidden, hidden).decoded.hidden, hidden);
  };
  const double with_true_tokens = measure_error();
  std::reverse(boundary.tokens.begin(), boundary.tokens.end());
  EXPECT_LT(with_true_tokens, measure_error() / 10);
}

}  // namespace
}  // namespace farpipe
