#include "codec/anchors.h"

#include <gtest/gtest.h>

#include "codec/test_boundary.h"

namespace farpipe {
namespace {

// Offsets are linear in the table, so <table gradient, table> = <dX_in - dX_out, offsets>.
TEST(AnchorsTest, OffsetsFollowTheInputTokensAndTheGradientIsTheirAdjoint) {
  constexpr PipelineShape kShape{2, 12, 9, 1, 2, 3};
  constexpr int kRank = 5;
  ThreadPool pool;
  const Anchors anchors(kShape, kRank);
  const Matrix<float> table = CorrelatedSource(kRank, 1, 1, 0).DrawRows(kShape.vocab_size, 0);
  // Tokens 8 and 0 are only targets.
  const std::vector<int32_t> tokens = {4, 2, 4, 8, 7, 2, 2, 0};
  const AnchorOffsets offsets = anchors.ComputeOffsets(table.span(), tokens, pool);
  ASSERT_EQ(offsets.distinct_tokens, (std::vector<int32_t>{2, 4, 7}));

  Matrix<float> hidden = CreateZeroMatrix(kShape.GetRowCount(), kShape.hidden_size);
  offsets.AddTo(hidden.span(), 1, pool);
  const Matrix<float> all_offsets = ComputeProduct(table, Transpose(anchors.GetExpansion()), pool);
  const std::vector<size_t> row_tokens = {4, 2, 4, 7, 2, 2};
  for (size_t row = 0; row < hidden.row_count(); ++row) {
    for (size_t i = 0; i < hidden.column_count(); ++i) {
      EXPECT_NEAR(hidden(row, i), all_offsets(row_tokens[row], i), 0.02);
    }
  }

  const CorrelatedSource source(kShape.hidden_size, 2, 1, 0);
  const Matrix<float> input_gradient = source.DrawRows(hidden.row_count(), 0);
  const Matrix<float> output_gradient = source.DrawRows(hidden.row_count(), 1);
  const std::vector<float> gradient =
      anchors.ComputeTableGradient(offsets, input_gradient.span(), output_gradient.span(), pool);
  double product = 0;
  for (size_t i = 0; i < gradient.size(); ++i) {
    product += gradient[i] * table(offsets.distinct_tokens[i / kRank], i % kRank);
  }
  EXPECT_NEAR(
      product,
      ComputeInnerProduct(input_gradient, hidden) - ComputeInnerProduct(output_gradient, hidden),
      0.03);
}

}  // namespace
}  // namespace farpipe
