#include "codec/anchors.h"

#include <algorithm>

#include "base/error.h"
#include "codec/matrix_util.h"

namespace farpipe {
namespace {

constexpr size_t kColumnsPerTask = 128;

// Fills in `distinct_tokens` and `row_to_distinct`.
AnchorOffsets IndexTokens(const PipelineShape& shape, std::span<const int32_t> tokens) {
  FARPIPE_CHECK(std::ssize(tokens) == shape.GetTokenCount());
  AnchorOffsets offsets;
  std::vector<int32_t> token_to_distinct(shape.vocab_size, -1);
  offsets.row_to_distinct = shape.GetRowTokens(tokens);
  for (const int32_t token : offsets.row_to_distinct) token_to_distinct.at(token) = 0;
  for (int32_t token = 0; token < shape.vocab_size; ++token) {
    if (token_to_distinct[token] < 0) continue;
    token_to_distinct[token] = static_cast<int32_t>(offsets.distinct_tokens.size());
    offsets.distinct_tokens.push_back(token);
  }
  for (int32_t& entry : offsets.row_to_distinct) entry = token_to_distinct[entry];
  return offsets;
}

// Adds sign * (row i of `gradient`) to the row of `sums` for the token of row i.
void AccumulateRows(const AnchorOffsets& offsets, std::span<const float> gradient, float sign,
                    MatrixView<float> sums, ThreadPool& pool) {
  if (gradient.empty()) return;
  FARPIPE_CHECK(gradient.size() == offsets.row_to_distinct.size() * sums.column_count);
  pool.ParallelForRanges(sums.column_count, kColumnsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = 0; row < offsets.row_to_distinct.size(); ++row) {
      float* sum = sums.GetRow(offsets.row_to_distinct[row]);
      const float* source = &gradient[row * sums.column_count];
      for (size_t i = begin; i < end; ++i) sum[i] += sign * source[i];
    }
  });
}

}  // namespace

void AnchorOffsets::AddTo(std::span<float> hidden, float sign) const {
  const ScopedFlushToZero flush_to_zero;
  const size_t hidden_size = values.column_count();
  FARPIPE_CHECK(hidden.size() == row_to_distinct.size() * hidden_size);
  for (size_t row = 0; row < row_to_distinct.size(); ++row) {
    const float* offset = &values(row_to_distinct[row], 0);
    float* destination = &hidden[row * hidden_size];
    for (size_t i = 0; i < hidden_size; ++i) destination[i] += sign * offset[i];
  }
}

Anchors::Anchors(const PipelineShape& shape, int anchor_rank)
    : shape_(shape),
      anchor_rank_(anchor_rank),
      expansion_(anchor_rank == shape.hidden_size
                     ? CreateIdentityMatrix(anchor_rank)
                     : CreateBasisColumns(shape.hidden_size, shape.hidden_size - anchor_rank,
                                          anchor_rank)) {}

void Anchors::ProjectRows(ConstMatrixView<float> rows, std::span<float> table,
                          ThreadPool& pool) const {
  const size_t rank = anchor_rank_;
  FARPIPE_CHECK(table.size() == rows.row_count * rank);
  if (anchor_rank_ < shape_.hidden_size) {
    return MultiplyBf16(rows, expansion_, {table.data(), rows.row_count, rank}, pool);
  }
  for (size_t row = 0; row < rows.row_count; ++row)
    std::copy_n(rows.GetRow(row), rank, &table[row * rank]);
}

AnchorOffsets Anchors::ComputeOffsets(std::span<const float> table, std::span<const int32_t> tokens,
                                      ThreadPool& pool) const {
  const size_t rank = anchor_rank_;
  FARPIPE_CHECK(table.size() == shape_.vocab_size * rank);
  AnchorOffsets offsets = IndexTokens(shape_, tokens);
  Matrix<float> rows(offsets.distinct_tokens.size(), rank);
  for (size_t i = 0; i < rows.row_count(); ++i) {
    std::copy_n(&table[offsets.distinct_tokens[i] * rank], rank, &rows(i, 0));
  }
  if (anchor_rank_ == shape_.hidden_size) {
    offsets.values = std::move(rows);
    return offsets;
  }
  offsets.values = Matrix<float>(rows.row_count(), shape_.hidden_size);
  MultiplyBf16(rows, Transpose(GetExpansion()), offsets.values.view(), pool);
  return offsets;
}

std::vector<float> Anchors::ComputeTableGradient(const AnchorOffsets& offsets,
                                                 std::span<const float> input_gradient,
                                                 std::span<const float> output_gradient,
                                                 ThreadPool& pool) const {
  Matrix<float> sums = CreateZeroMatrix(offsets.distinct_tokens.size(), shape_.hidden_size);
  AccumulateRows(offsets, input_gradient, 1, sums.view(), pool);
  AccumulateRows(offsets, output_gradient, -1, sums.view(), pool);
  std::vector<float> gradient(sums.row_count() * anchor_rank_);
  ProjectRows(sums.view(), gradient, pool);
  return gradient;
}

ConstMatrixView<float> Anchors::GetExpansion() const { return expansion_.view(); }

}  // namespace farpipe
