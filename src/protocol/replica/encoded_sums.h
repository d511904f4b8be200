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

// Each has its provenance appended. Only shard 0 has all of it; the others have the digest of the
// gradients, which ties them to shard 0.
using EncodedSums = std::map<SumKey, SharedBytes>;

SharedBytes AppendShardProvenance(const SharedBytes& sum, SumShard shard,
                                  const SumProvenance& provenance);

// Returns the sums without their provenances. Throws RefusalError if one is malformed, or if two
// shards were summed from different gradients: under two plans, one with a faulty worker.
std::vector<SharedBytes> ListSumBytes(const EncodedSums& sums);
// Returns the provenance of the first shard in `sums`.
SumProvenance MergeProvenances(const EncodedSums& sums);

}  // namespace farpipe
