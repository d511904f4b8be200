#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/digest.h"
#include "base/fields.h"
#include "base/ids.h"
#include "base/microbatch_set.h"
#include "base/random.h"
#include "kernels/buffer.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"
#include "stage/sum_layout.h"

namespace farpipe {

// The scalars that are summed over microbatches beside the tensors.
struct ScalarSums {
  int64_t loss = 0;  // In fixed point.
  Digest input_boundary_digest;
  Digest output_boundary_digest;
  FARPIPE_FIELDS(loss, input_boundary_digest, output_boundary_digest)

  void Add(const ScalarSums& other, int sign);
};

// One microbatch's tensors, with each row rounded stochastically to a power-of-two grid that
// depends only on the row's own maximum. Rounding precedes adding so that a bad value in any tensor
// leaves the sum unchanged.
class RoundedGradient {
 public:
  // `microbatch_count` terms of this kind must fit in one sum.
  RoundedGradient(const SumLayout& layout, RandomStream random, int microbatch_count);

  // Thread-safe for distinct rows. A row that is never set is zero. Throws NonFiniteError, naming
  // the tensor, for NaN, infinity or a value that could overflow the sum.
  void SetRows(size_t tensor_index, size_t first_row, MatrixView<const float> rows);

  // Hashes the rounded rows. Equal gradients have equal digests.
  Digest ComputeRowsDigest() const;

 private:
  friend class GradientSum;
  static constexpr uint8_t kUnsetRow = 0xff;

  const SumLayout& layout_;
  RandomStream random_;
  int max_exponent_;
  Buffer<int16_t> values_;
  std::vector<uint8_t> row_shifts_;  // A row's grid is 2^(shift - kSumFractionBits).
  std::vector<Digest> row_digests_;
  std::vector<uint64_t> row_sums_;  // On the grid of the sum, modulo 2^64.
};

// The exact sum of a set of microbatches of one step. Concurrent calls of Add are safe.
class GradientSum {
 public:
  GradientSum(std::shared_ptr<const SumLayout> layout, Step step);

  // `sign` is 1 for a microbatch that is not a member, or -1 for one that is.
  void Add(Microbatch microbatch, const RoundedGradient& gradient, const ScalarSums& scalars,
           int sign, ThreadPool& pool);

  Step step() const { return step_; }
  const MicrobatchSet& microbatches() const { return microbatches_; }
  const ScalarSums& scalars() const { return scalars_; }
  // Returns an empty span for a block that is zero because nothing was added to it.
  std::span<const int64_t> GetBlock(size_t block) const;
  // Returns the sum of the values of `block`, modulo 2^64. Throws ArithmeticError if a row
  // contradicts its terms.
  uint64_t VerifyBlock(size_t block) const;

 private:
  // Blocks are zeroed by their first addition, while they are in cache.
  struct BlockState {
    std::mutex mutex;
    bool is_initialized = false;
  };

  void AddBlock(size_t block, const RoundedGradient& gradient, int sign);

  std::shared_ptr<const SumLayout> layout_;
  Step step_;
  std::mutex scalars_mutex_;
  MicrobatchSet microbatches_;
  ScalarSums scalars_;
  Buffer<int64_t> values_;
  std::vector<BlockState> blocks_;
  std::vector<uint64_t> row_sums_;  // Accumulated from the terms, without reading `values_`.
};

}  // namespace farpipe
