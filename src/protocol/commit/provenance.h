#pragma once

// Ties an encoded gradient sum to the audit samples of the workers that computed it.

#include "base/bytes.h"
#include "protocol/messages/reports.h"

namespace farpipe {

struct SumWithProvenance {
  SharedBytes sum;
  SumProvenance provenance;
};

Digest ComputeSampleDigest(Microbatch sample, const TaskResult& result);
void AddProvenance(const SumProvenance& term, SumProvenance& total);

SharedBytes AppendProvenance(const SharedBytes& sum, const SumProvenance& provenance);
// The inverse, without a copy. Throws RefusalError if `bytes` is malformed.
SumWithProvenance SplitProvenance(const SharedBytes& bytes);

}  // namespace farpipe
