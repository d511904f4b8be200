#include "codec/token_means.h"

#include <algorithm>
#include <numeric>

#include "codec/direction.h"
#include "codec/matrix_util.h"
#include "codec/recipe.h"

namespace farpipe {
namespace {

// Keeps the sums of the largest activations within the range of the integer sums.
constexpr float kSumScale = 0x1p-10F;
constexpr float kFrequencyDecay = 0.98F;
constexpr float kMeanDecay = 0.5F;

std::unique_ptr<Quantizer> CreateTableQuantizer(size_t row_count, size_t column_count) {
  return CreateTransformQuantizer(
      {.row_count = row_count, .column_count = column_count, .bits = kTokenMeanBits});
}

// No two rows of a table have the same token, so no row is predicted from a match.
QuantizerInputs CreateTableInputs(size_t row_count) {
  QuantizerInputs inputs{.row_tokens = std::vector<int32_t>(row_count)};
  std::iota(inputs.row_tokens.begin(), inputs.row_tokens.end(), 0);
  return inputs;
}

// Returns each token's index in `tokens`, or tokens.size() if it is absent.
std::vector<int32_t> IndexTokens(std::span<const int32_t> tokens, size_t vocab_size) {
  std::vector<int32_t> rows(vocab_size, static_cast<int32_t>(tokens.size()));
  for (size_t row = 0; row < tokens.size(); ++row) rows[tokens[row]] = static_cast<int32_t>(row);
  return rows;
}

std::vector<int32_t> SelectFrequentTokens(std::span<const float> frequencies, size_t count) {
  std::vector<int32_t> tokens(frequencies.size());
  std::iota(tokens.begin(), tokens.end(), 0);
  std::stable_sort(tokens.begin(), tokens.end(), [&](int32_t left, int32_t right) {
    return frequencies[left] > frequencies[right];
  });
  tokens.resize(count);
  std::sort(tokens.begin(), tokens.end());
  return tokens;
}

}  // namespace

TokenMeans::TokenMeans(const PipelineShape& shape, const BoundaryLayout& layout, ByteReader& reader,
                       ThreadPool& pool)
    : tokens_(layout.mean_count - 1), table_(layout.mean_count, layout.rank) {
  ReadTokens(shape, reader, tokens_);
  token_rows_ = IndexTokens(tokens_, shape.vocab_size);
  const auto quantizer = CreateTableQuantizer(table_.row_count(), table_.column_count());
  ByteReader payload(reader.ReadBytes(quantizer->GetPayloadSizeBytes()));
  quantizer->Decode(payload, CreateTableInputs(table_.row_count()), table_.view(), pool);
}

void TokenMeans::Encode(const PipelineShape& shape, std::span<const int32_t> tokens,
                        ConstMatrixView<float> table, Bytes& output, ThreadPool& pool) {
  AppendTokens(shape, tokens, output);
  const auto quantizer = CreateTableQuantizer(table.row_count, table.column_count);
  // The padding gives all versions of a boundary one size.
  const size_t padded_size = output.size() + quantizer->GetPayloadSizeBytes();
  quantizer->Encode(table, CreateTableInputs(table.row_count), output, pool);
  output.resize(padded_size);
}

size_t TokenMeans::ComputeSizeBytes(const PipelineShape& shape, const BoundaryLayout& layout) {
  return ComputePackedSizeBytes(layout.mean_count - 1, GetTokenBitCount(shape)) +
         CreateTableQuantizer(layout.mean_count, layout.rank)->GetPayloadSizeBytes();
}

void TokenMeans::AddTo(MatrixView<float> values, std::span<const int32_t> row_tokens, float sign,
                       ThreadPool& pool) const {
  pool.ParallelForRanges(values.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      AddScaledRow(table_.view().GetRow(token_rows_[row_tokens[row]]), sign,
                   values.GetRowSpan(row));
    }
  });
}

std::vector<float> TokenMeans::SumRemainders(ConstMatrixView<float> remainders,
                                             std::span<const int32_t> row_tokens) const {
  std::vector<float> sums(table_.span().size());
  const MatrixView<float> rows{sums.data(), table_.row_count(), table_.column_count()};
  const float scale = kSumScale / static_cast<float>(row_tokens.size());
  for (size_t row = 0; row < row_tokens.size(); ++row) {
    AddScaledRow(remainders.GetRow(row), scale, rows.GetRowSpan(token_rows_[row_tokens[row]]));
  }
  return sums;
}

std::vector<float> ComputeTokenFrequencies(const PipelineShape& shape,
                                           std::span<const int32_t> row_tokens) {
  std::vector<float> frequencies(shape.vocab_size);
  const float share = 1 / static_cast<float>(row_tokens.size());
  for (const int32_t token : row_tokens) frequencies[token] += share;
  return frequencies;
}

TokenAverages TokenAverages::CreateZero(const PipelineShape& shape, int mean_count) {
  if (mean_count == 0) return {};
  TokenAverages averages{CreateZeroMatrix(1, shape.vocab_size), Matrix<float>(1, mean_count - 1),
                         CreateZeroMatrix(1, mean_count),
                         CreateZeroMatrix(mean_count, shape.hidden_size)};
  std::iota(averages.tokens.span().begin(), averages.tokens.span().end(), 0.0F);
  return averages;
}

std::vector<int32_t> TokenAverages::ListTokens() const {
  std::vector<int32_t> list;
  for (const float token : tokens.span()) {
    if (!(token >= 0 && token < static_cast<float>(frequencies.column_count()))) {
      throw Error("codec state has a mean for token {}, which is not below vocab_size ({})", token,
                  frequencies.column_count());
    }
    list.push_back(static_cast<int32_t>(token));
  }
  return list;
}

void TokenAverages::AssignFrom(const TokenAverages& source) {
  if (means.row_count() == 0 || source.means.row_count() == 0) return;
  frequencies = CopyMatrix(source.frequencies);
  const std::vector<int32_t> source_rows =
      IndexTokens(source.ListTokens(), frequencies.column_count());
  const std::vector<int32_t> selected =
      SelectFrequentTokens(frequencies.span(), tokens.column_count());
  const size_t source_shared_row = source.tokens.column_count();
  for (size_t row = 0; row <= selected.size(); ++row) {
    const bool is_shared = row == selected.size();
    const size_t source_row = is_shared ? source_shared_row : source_rows[selected[row]];
    std::ranges::copy(source.means.view().GetRowSpan(source_row), means.view().GetRow(row));
    weights(0, row) =
        is_shared || source_row != source_shared_row ? source.weights(0, source_row) : 0;
    if (!is_shared) tokens(0, row) = static_cast<float>(selected[row]);
  }
}

void TokenAverages::Update(const TokenMeans& version, const Matrix<float>& expansion,
                           const Matrix<float>& step_frequencies,
                           const Matrix<float>& remainder_sums, ThreadPool& pool) {
  const size_t vocab_size = frequencies.column_count();
  const size_t shared_row = tokens.column_count();
  const std::vector<int32_t> version_rows = IndexTokens(version.tokens(), vocab_size);
  std::vector<float> step_weights(means.row_count());
  for (size_t token = 0; token < vocab_size; ++token) {
    frequencies(0, token) = kFrequencyDecay * frequencies(0, token) + step_frequencies(0, token);
    step_weights[version_rows[token]] += step_frequencies(0, token);
  }
  Matrix<float> step_means = CopyMatrix(version.table());
  for (size_t row = 0; row < step_weights.size(); ++row) {
    if (step_weights[row] <= 0) continue;
    AddScaledRow(remainder_sums.view().GetRow(row), 1 / (kSumScale * step_weights[row]),
                 step_means.view().GetRowSpan(row));
  }
  step_means = ComputeProduct(step_means, Transpose(expansion), pool);

  const std::vector<int32_t> old_rows = IndexTokens(ListTokens(), vocab_size);
  const std::vector<int32_t> selected = SelectFrequentTokens(frequencies.span(), shared_row);
  Matrix<float> new_weights(1, means.row_count());
  Matrix<float> new_means = CreateZeroMatrix(means.row_count(), means.column_count());
  for (size_t row = 0; row <= shared_row; ++row) {
    // A token that has just become frequent starts from the shared mean, with no weight.
    const bool is_shared = row == shared_row;
    const size_t old_row = is_shared ? row : old_rows[selected[row]];
    const size_t step_row = is_shared ? row : version_rows[selected[row]];
    const float old_weight = is_shared || old_row != shared_row ? weights(0, old_row) : 0;
    const float step_weight = is_shared || step_row != shared_row ? step_weights[step_row] : 0;
    new_weights(0, row) = kMeanDecay * old_weight + step_weight;
    const float rate = step_weight > 0 ? step_weight / new_weights(0, row) : 0;
    AddScaledRow(means.view().GetRow(old_row), 1 - rate, new_means.view().GetRowSpan(row));
    AddScaledRow(step_means.view().GetRow(step_row), rate, new_means.view().GetRowSpan(row));
    if (!is_shared) tokens(0, row) = static_cast<float>(selected[row]);
  }
  weights = std::move(new_weights);
  means = std::move(new_means);
}

}  // namespace farpipe
