#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/microbatch_set.h"
#include "protocol/messages/reports.h"
#include "stage/sum_shard.h"

namespace farpipe {

// Names an encoded sum of one stage and step.
struct SumKey {
  SumShard shard;
  MicrobatchSet microbatches;
  auto operator<=>(const SumKey&) const = default;
};

// Each has its provenance appended. Only the shard with the scalars has all of it; the others have
// the digest of the gradients, which ties them to that shard.
using EncodedSums = std::map<SumKey, SharedBytes>;

SharedBytes AppendShardProvenance(const SharedBytes& sum, SumShard shard,
                                  const SumProvenance& provenance, ThreadPool& pool);

// Returns the sums without their provenances. Throws RefusalError if one is malformed, or if two
// shards were summed from different gradients: under two plans, one with a faulty worker.
std::vector<SharedBytes> ListSumBytes(const EncodedSums& sums);
// Returns the provenance of the shard with the scalars, or else of the first one. Requires a sum.
SumProvenance MergeProvenances(const EncodedSums& sums);

}  // namespace farpipe
