#include "protocol/replica/encoded_sums.h"

#include "codec/errors.h"
#include "protocol/commit/provenance.h"

namespace farpipe {

SharedBytes AppendShardProvenance(const SharedBytes& sum, SumShard shard,
                                  const SumProvenance& provenance) {
  if (shard.index == 0) return AppendProvenance(sum, provenance);
  return AppendProvenance(sum, {.gradients_digest = provenance.gradients_digest});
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
  SumProvenance merged;
  for (const auto& [key, encoded] : sums) {
    if (key.shard != sums.begin()->first.shard) break;
    AddProvenance(SplitProvenance(encoded).provenance, merged);
  }
  return merged;
}

}  // namespace farpipe
