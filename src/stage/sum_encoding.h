#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "stage/gradient_sum.h"
#include "stage/sum_shard.h"

namespace farpipe {

// What an encoded sum belongs to.
struct SumIdentity {
  Digest run_id;
  Stage stage;
  Step step;
  FARPIPE_FIELDS(run_id, stage, step)
  bool operator==(const SumIdentity&) const = default;
};

SharedBytes EncodeGradientSum(const SumLayout& layout, const SumIdentity& identity,
                              const GradientSum& sum, bool compact, ThreadPool& pool,
                              SumShard shard = {});

// Throws ChecksumError if the encoded sum in `bytes` is truncated or damaged.
void VerifySumChecksum(ByteSpan bytes);

// Throws RefusalError unless the values of one encoded sum add up to its linear checksum, and
// ArithmeticError if this machine cannot encode and decode them without loss.
void VerifySumValues(const SumLayout& layout, const SumIdentity& identity, ByteSpan bytes,
                     ThreadPool& pool);

// One shard of the total of encoded sums, which may themselves be shards of any count. It is
// decoded block by block, so it never exists as 64-bit integers all at once. All methods throw
// RefusalError for malformed input. Those that add terms check the result against the terms' linear
// checksums, and throw ArithmeticError if it is wrong although each term is right.
class EncodedTotal {
 public:
  // Verifies each sum's checksum and identity, and that they contain each block of `shard` for the
  // same microbatches, exactly once. References `layout` and the bytes of `sums`.
  EncodedTotal(const SumLayout& layout, const SumIdentity& identity,
               std::span<const SharedBytes> sums, ThreadPool& pool, SumShard shard = {});

  const MicrobatchSet& microbatches() const { return microbatches_; }
  const ScalarSums& scalars() const { return scalars_; }

  // A block with a single term may keep its encoding.
  SharedBytes Encode(bool compact, ThreadPool& pool) const;
  // Requires the whole sum or a whole segment, and no term with other blocks. Writes its tensors to
  // `values`, at the offsets of the layout. Returns a hash of its integers, which does not depend
  // on how they were grouped or encoded. Those of the segments add up to that of the whole sum.
  Digest ConvertToFloats(std::span<float> values, ThreadPool& pool) const;

 private:
  // `value_sum` is that of all decoded blocks.
  void VerifyTotal(uint64_t value_sum, ThreadPool& pool) const;

  const SumLayout& layout_;
  SumIdentity identity_;
  SumShard shard_;
  IndexRange blocks_;  // Of `shard_`.
  std::vector<ByteSpan> sums_;
  MicrobatchSet microbatches_;
  ScalarSums scalars_;
  uint64_t value_checksum_ = 0;               // The sum of those of the terms.
  bool has_other_blocks_ = false;             // A term may have blocks outside `shard_`.
  std::vector<std::vector<ByteSpan>> terms_;  // By block.
};

}  // namespace farpipe
