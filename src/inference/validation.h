#pragma once

#include <memory>

#include "data/dataset.h"
#include "inference/committed_step.h"

namespace farpipe {

// Returns the loss of `step` on the first `microbatch_count` validation microbatches, as training
// computes it. It gets and decodes the state of one stage at a time.
double ComputeValidationLoss(const CommittedStep& step,
                             const std::shared_ptr<const Dataset>& dataset, int microbatch_count,
                             int thread_count);

}  // namespace farpipe
