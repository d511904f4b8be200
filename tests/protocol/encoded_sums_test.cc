#include "protocol/replica/encoded_sums.h"

#include <gmock/gmock.h>

#include "codec/errors.h"
#include "kernels/thread_pool.h"
#include "support/expect_error.h"

namespace farpipe {
namespace {

void AddSum(SumShard shard, const std::vector<int>& microbatches, uint64_t gradients_digest,
            EncodedSums& sums) {
  SumKey key{shard};
  for (const int microbatch : microbatches) key.microbatches.Insert(Microbatch(microbatch));
  const SumProvenance provenance{{Microbatch(microbatches.front())}, {0, 1}, {0, gradients_digest}};
  ThreadPool pool;
  sums[key] = AppendShardProvenance(SharedBytes(Bytes(1)), shard, provenance, pool);
}

TEST(EncodedSumsTest, EachContributorIsCountedOnceHoweverManyShardsItsSumHas) {
  EncodedSums sums;
  AddSum({0, 2}, {0}, 3, sums);
  AddSum({0, 2}, {1}, 4, sums);
  AddSum({1, 2}, {0, 1}, 7, sums);
  EXPECT_THAT(ListSumBytes(sums), testing::SizeIs(3));
  EXPECT_EQ(MergeProvenances(sums),
            (SumProvenance{{Microbatch(0), Microbatch(1)}, {0, 2}, {0, 7}}));
}

// The audits of shard 0 must not vouch for a shard that a faulty worker summed under another plan.
TEST(EncodedSumsTest, ShardsOfDifferentGradientsAreRefused) {
  EncodedSums sums;
  AddSum({0, 2}, {0, 1}, 7, sums);
  AddSum({1, 2}, {0, 1}, 8, sums);
  EXPECT_ERROR(RefusalError, ListSumBytes(sums),
               "shards 0 and 1 of a sum come from different gradients");
}

}  // namespace
}  // namespace farpipe
