#pragma once

// The mean activations of the most frequent tokens, which both ends of a boundary subtract and add
// back. Unlike anchors they are only part of the code: the model does not depend on them.

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "codec/layout.h"
#include "codec/quantizer.h"
#include "kernels/matrix.h"

namespace farpipe {

// One version's means, in the coordinates of its forward messages. The last row of the table is for
// all tokens that have no row of their own. Immutable.
class TokenMeans {
 public:
  // Throws RefusalError.
  TokenMeans(const PipelineShape& shape, const BoundaryLayout& layout, ByteReader& reader,
             ThreadPool& pool);

  // `tokens` are ascending, and one fewer than the rows of `table`.
  static void Encode(const PipelineShape& shape, std::span<const int32_t> tokens,
                     ConstMatrixView<float> table, Bytes& output, ThreadPool& pool);
  static size_t ComputeSizeBytes(const PipelineShape& shape, const BoundaryLayout& layout);

  const std::vector<int32_t>& tokens() const { return tokens_; }
  const Matrix<float>& table() const { return table_; }

  // values[row] += sign * mean of row_tokens[row].
  void AddTo(MatrixView<float> values, std::span<const int32_t> row_tokens, float sign,
             ThreadPool& pool) const;
  // Returns a microbatch's term: for each row of the table, the scaled sum of its tokens' rows of
  // `remainders`.
  std::vector<float> SumRemainders(ConstMatrixView<float> remainders,
                                   std::span<const int32_t> row_tokens) const;

 private:
  std::vector<int32_t> tokens_;
  std::vector<int32_t> token_rows_;  // For each token of the vocabulary, its row of `table_`.
  Matrix<float> table_;
};

// Returns a microbatch's term: the share of its rows that has each token of the vocabulary.
std::vector<float> ComputeTokenFrequencies(const PipelineShape& shape,
                                           std::span<const int32_t> row_tokens);

// The owner's running averages, from which versions are rounded.
struct TokenAverages {
  Matrix<float> frequencies;  // 1 x vocab_size.
  Matrix<float> tokens;       // 1 x (mean_count - 1), ascending.
  Matrix<float> weights;      // 1 x mean_count: how much evidence each mean has.
  Matrix<float> means;        // mean_count x hidden_size.

  // All matrices have no rows if `mean_count` is 0.
  static TokenAverages CreateZero(const PipelineShape& shape, int mean_count);

  std::vector<int32_t> ListTokens() const;
  // Fills the rows with the most frequent tokens of `source`, which may have more or fewer.
  void AssignFrom(const TokenAverages& source);
  // Applies one step's terms, which were measured against `version`, and gives the rows to the most
  // frequent tokens. `expansion` (hidden_size x rank) maps the version's coordinates back.
  void Update(const TokenMeans& version, const Matrix<float>& expansion,
              const Matrix<float>& step_frequencies, const Matrix<float>& remainder_sums,
              ThreadPool& pool);
};

}  // namespace farpipe
