#include "protocol/replica/encoded_sums.h"

#include <algorithm>

#include "codec/errors.h"
#include "protocol/commit/provenance.h"

namespace farpipe {

SharedBytes AppendShardProvenance(const SharedBytes& sum, SumShard shard,
                                  const SumProvenance& provenance, ThreadPool& pool) {
  if (shard.HasScalars()) return AppendProvenance(sum, provenance, pool);
  return AppendProvenance(sum, {.gradients_digest = provenance.gradients_digest}, pool);
}

std::vector<SharedBytes> ListSumBytes(const EncodedSums& sums) {
  std::vector<SharedBytes> bytes;
  bytes.reserve(sums.size());
  std::map<SumShard, Digest> gradients_digests;
  for (const auto& [key, encoded] : sums) {
    SumWithProvenance parts = SplitProvenance(encoded);
    Digest& digest = gradients_digests[key.shard];
    digest = digest + parts.provenance.gradients_digest;
    bytes.push_back(std::move(parts.sum));
  }
  for (const auto& [shard, digest] : gradients_digests) {
    const auto& [first_shard, first_digest] = *gradients_digests.begin();
    if (digest == first_digest) continue;
    throw RefusalError("shards {} and {} of a sum come from different gradients", first_shard.index,
                       shard.index);
  }
  return bytes;
}

SumProvenance MergeProvenances(const EncodedSums& sums) {
  const auto first =
      std::ranges::find_if(sums, [](const auto& entry) { return entry.first.shard.HasScalars(); });
  const SumShard shard = (first != sums.end() ? first : sums.begin())->first.shard;
  SumProvenance merged;
  for (const auto& [key, encoded] : sums) {
    if (key.shard != shard) continue;
    AddProvenance(SplitProvenance(encoded).provenance, merged);
  }
  return merged;
}

}  // namespace farpipe
