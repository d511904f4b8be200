#include "stage/gradient_sum.h"

#include <cmath>
#include <cstring>
#include <limits>

#include "codec/errors.h"
#include "kernels/isa.h"
#include "stage/sum_block_coding.h"
#include "stage/sum_encoding.h"
#include "support/expect_error.h"

namespace farpipe {
namespace {

constexpr int kMicrobatchCount = 64;
constexpr size_t kRowCount = 300;
constexpr size_t kColumnCount = 131;
const SumIdentity kIdentity{{1, 2}, Stage(3), Step(4)};

std::vector<uint8_t> CopyBytes(const SharedBytes& bytes) {
  return {bytes.span().begin(), bytes.span().end()};
}

class GradientSumTest : public ::testing::Test {
 protected:
  GradientSumTest() { layout_->AddTensor("matrix", kRowCount, kColumnCount, 8); }

  // Row scales span 2^40, and a third of the rows are omitted.
  RoundedGradient CreateGradient(int microbatch) {
    const RandomStream random = {static_cast<uint64_t>(microbatch)};
    RoundedGradient gradient(*layout_, random, kMicrobatchCount);
    std::vector<float> values(kColumnCount);
    for (size_t row = 0; row < kRowCount; ++row) {
      if (random.GetBelow(row, 3) == 0) continue;
      const int exponent = -static_cast<int>(row % 2 == 0 ? random.GetBelow(row + 1000, 40) : 9);
      for (size_t column = 0; column < kColumnCount; ++column) {
        values[column] = std::ldexp(random.GetNormal(row * kColumnCount + column), exponent);
      }
      gradient.SetRows(0, row, {values.data(), 1, kColumnCount});
    }
    return gradient;
  }

  // A negative entry -m subtracts microbatch m.
  SharedBytes EncodeMicrobatches(const std::vector<int>& entries, bool compact = false) {
    GradientSum sum(layout_, kIdentity.step);
    for (const int entry : entries) {
      const int index = std::abs(entry);
      const Digest digest{~uint64_t{0} - index, static_cast<uint64_t>(index)};
      sum.Add(Microbatch(index), CreateGradient(index), {index, digest, digest}, entry < 0 ? -1 : 1,
              pool_);
    }
    return EncodeGradientSum(*layout_, kIdentity, sum, compact, pool_);
  }

  EncodedTotal DecodeSums(const std::vector<SharedBytes>& sums) {
    return {*layout_, kIdentity, sums, pool_};
  }

  std::shared_ptr<SumLayout> layout_ = std::make_shared<SumLayout>();
  ThreadPool pool_{2};
};

TEST_F(GradientSumTest, EveryGroupingAndInstructionSetGivesTheSameBytes) {
  const Bytes expected = CopyBytes(EncodeMicrobatches({1, 2, 3, 4, 5}));
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    EXPECT_EQ(CopyBytes(EncodeMicrobatches({5, 9, 3, 1, -9, 4, 2})), expected);
    const std::vector<SharedBytes> parts = {EncodeMicrobatches({4, 1}, /*compact=*/true),
                                            EncodeMicrobatches({}), EncodeMicrobatches({7, -7}),
                                            EncodeMicrobatches({2, 5, 3})};
    EXPECT_EQ(CopyBytes(DecodeSums(parts).Encode(false, pool_)), expected);
  }
  EXPECT_LT(EncodeMicrobatches({1, 2, 3, 4, 5}, /*compact=*/true).size(), expected.size());
}

TEST_F(GradientSumTest, RoundingIsUnbiasedAndWithinOneGridStep) {
  std::vector<float> values(kColumnCount);
  for (size_t column = 0; column < kColumnCount; ++column) {
    values[column] = 0.99F * std::pow(-0.95F, static_cast<float>(column));
  }
  GradientSum sum(layout_, kIdentity.step);
  RoundedGradient gradient(*layout_, {1}, kMicrobatchCount);
  gradient.SetRows(0, 0, {values.data(), kRowCount, kColumnCount, /*stride=*/0});
  sum.Add(Microbatch(0), gradient, {}, 1, pool_);
  Buffer<float> rounded(layout_->GetValueCount());
  DecodeSums({EncodeGradientSum(*layout_, kIdentity, sum, false, pool_)})
      .ConvertToFloats(rounded.span(), pool_);

  constexpr double kGridStep = 1.0 / 128;
  for (size_t column = 0; column < kColumnCount; ++column) {
    double error_sum = 0;
    for (size_t row = 0; row < kRowCount; ++row) {
      const double error = rounded[row * kColumnCount + column] - values[column];
      ASSERT_LT(std::abs(error), kGridStep);
      error_sum += error;
    }
    // Four standard deviations of the mean, at the largest variance of rounding.
    EXPECT_LT(std::abs(error_sum / kRowCount), 2 * kGridStep / std::sqrt(kRowCount)) << column;
  }
}

TEST_F(GradientSumTest, RefusesValuesThatCouldOverflow) {
  RoundedGradient gradient(*layout_, {1}, kMicrobatchCount);
  std::vector<float> values(kColumnCount, -255.99F);
  gradient.SetRows(0, 0, {values.data(), 1, kColumnCount});
  GradientSum sum(layout_, kIdentity.step);
  for (int index = 0; index < kMicrobatchCount; ++index) {
    sum.Add(Microbatch(index), gradient, {}, 1, pool_);
  }
  EXPECT_NEAR(std::ldexp(sum.GetBlock(0)[0], -kSumFractionBits) / kMicrobatchCount, -255, 1);

  for (const float value :
       {256.0F, -std::numeric_limits<float>::infinity(), std::numeric_limits<float>::quiet_NaN()}) {
    values.back() = value;
    EXPECT_ERROR(NonFiniteError, gradient.SetRows(0, 1, {values.data(), 1, kColumnCount}),
                 "matrix");
  }
}

TEST_F(GradientSumTest, RefusesOverlapDamageAndOtherSteps) {
  const SharedBytes sum = EncodeMicrobatches({1, 2});
  EXPECT_ERROR(RefusalError, DecodeSums({sum, EncodeMicrobatches({2, 3})}), "same microbatch");
  EXPECT_ERROR(RefusalError, DecodeSums({sum.GetSlice(0, sum.size() - 1)}), "checksum");
  EXPECT_ERROR(RefusalError, DecodeSums({SharedBytes()}), "truncated");
  EXPECT_ERROR(RefusalError, EncodedTotal(*layout_, {{1, 2}, Stage(3), Step(5)}, {&sum, 1}, pool_),
               "step 5");
}

TEST_F(GradientSumTest, ATotalThatWasAddedWronglyIsRefusedAlthoughItsChecksumIsRight) {
  const std::vector<SharedBytes> terms = {EncodeMicrobatches({0}), EncodeMicrobatches({1})};
  Bytes total = CopyBytes(DecodeSums(terms).Encode(false, pool_));
  total[total.size() - 20] ^= 1;  // In the low bits of the last row, before the padding.
  const Digest checksum = ComputeDigest(ByteSpan(total).subspan(sizeof(Digest)));
  std::memcpy(total.data(), &checksum, sizeof(checksum));
  const std::vector<SharedBytes> sums = {SharedBytes(total), EncodeMicrobatches({2})};
  EXPECT_ERROR(RefusalError, DecodeSums(sums).Encode(true, pool_), "has added them wrongly");
  Buffer<float> floats(layout_->GetValueCount());
  EXPECT_ERROR(RefusalError, DecodeSums(sums).ConvertToFloats(floats.span(), pool_),
               "has added them wrongly");
  // A copy keeps the wrong sum's linear checksum, and a shard of it must not get a new one.
  const std::vector<SharedBytes> copy = {DecodeSums({sums.front()}).Encode(true, pool_)};
  EXPECT_ERROR(RefusalError, DecodeSums(copy).ConvertToFloats(floats.span(), pool_),
               "has added them wrongly");
  for (const uint8_t index : {0, 1}) {
    EXPECT_ERROR(RefusalError,
                 EncodedTotal(*layout_, kIdentity, copy, pool_, {index, 2}).Encode(true, pool_),
                 "has added them wrongly");
  }
}

TEST_F(GradientSumTest, BlockCodingIsLosslessForEveryBitRange) {
  layout_->AddTensor("enlarges_block_0", kMaxSumShardCount * kRowCount, kColumnCount, 8);
  const RandomStream random = {1};
  std::vector<int64_t> values(layout_->GetBlockSize(0));
  for (size_t index = 0; index < values.size(); ++index) {
    const size_t row = index / kColumnCount;
    const size_t width = row % 64 + 1;
    values[index] = (static_cast<int64_t>(random.GetBits(index)) >> (64 - width))
                    << (64 - width) * (row / 64) / 3;
  }
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (const bool compact : {false, true}) {
      std::vector<int64_t> decoded(values.size());
      AddSumBlock(*layout_, 0, EncodeSumBlock(*layout_, 0, values, compact), decoded);
      EXPECT_EQ(decoded, values);
    }
  }
}

TEST_F(GradientSumTest, MalformedBlocksAreRefused) {
  GradientSum sum(layout_, kIdentity.step);
  sum.Add(Microbatch(0), CreateGradient(0), {}, 1, pool_);
  std::vector<int64_t> decoded(layout_->GetBlockSize(0));
  const RandomStream random = {2};
  int refusal_count = 0;
  for (const bool compact : {false, true}) {
    const Bytes block = EncodeSumBlock(*layout_, 0, sum.GetBlock(0), compact);
    for (size_t index = 0; index < 200; ++index) {
      const ByteSpan truncated(block.data(), 1 + random.GetBelow(index, block.size() - 1));
      EXPECT_THROW(AddSumBlock(*layout_, 0, truncated, decoded), RefusalError);
      // Only the sum's checksum detects every change. Here, the sanitizers check the bounds.
      Bytes damaged = block;
      damaged[index] ^= static_cast<uint8_t>(random.GetBits(index) | 1);
      try {
        AddSumBlock(*layout_, 0, damaged, decoded);
      } catch (const RefusalError&) {
        ++refusal_count;
      }
    }
  }
  EXPECT_GT(refusal_count, 100);
}

TEST_F(GradientSumTest, ShardsAddUpToTheWholeSumAndAMissingOneIsRefused) {
  const std::vector<SharedBytes> sums = {EncodeMicrobatches({0, 1}), EncodeMicrobatches({2})};
  const SharedBytes expected = EncodeMicrobatches({0, 1, 2});
  for (const uint8_t count : {2, 5, 6}) {
    std::vector<SharedBytes> shards;
    for (uint8_t index = 0; index < count; ++index) {
      const SumShard shard{index, count};
      std::vector<SharedBytes> terms;
      terms.reserve(sums.size());
      for (const SharedBytes& sum : sums) {
        terms.push_back(
            EncodedTotal(*layout_, kIdentity, {&sum, 1}, pool_, shard).Encode(false, pool_));
      }
      shards.push_back(EncodedTotal(*layout_, kIdentity, terms, pool_, shard).Encode(false, pool_));
    }
    EXPECT_EQ(CopyBytes(DecodeSums(shards).Encode(false, pool_)), CopyBytes(expected));
    shards.push_back(shards.back());
    EXPECT_ERROR(RefusalError, DecodeSums(shards), "contain the same microbatch");
    shards.resize(count - 1);
    EXPECT_ERROR(RefusalError, DecodeSums(shards), "of only 0 of their 3 microbatches");
  }
}

}  // namespace
}  // namespace farpipe
