#pragma once

// Ties an encoded gradient sum to the audit samples of the workers that computed it.

#include "base/bytes.h"
#include "protocol/messages/reports.h"

namespace farpipe {

struct SumWithProvenance {
  SharedBytes sum;
  SumProvenance provenance;
};

// The high half covers only the inputs. Digests add half by half, so the same holds for a sum.
Digest ComputeSampleDigest(Microbatch sample, const TaskResult& result);
// Compares two sums of ComputeSampleDigest.
bool HaveEqualSampleInputs(Digest left, Digest right);
void AddProvenance(const SumProvenance& term, SumProvenance& total);

SharedBytes AppendProvenance(const SharedBytes& sum, const SumProvenance& provenance,
                             ThreadPool& pool);
// The inverse, without a copy. Throws ChecksumError if the provenance is truncated or damaged.
SumWithProvenance SplitProvenance(const SharedBytes& bytes);

}  // namespace farpipe
