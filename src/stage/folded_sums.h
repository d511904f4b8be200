#pragma once

// A step sums the gradients of the folded weights W [D P] and E^T W, and only its update multiplies
// them with the bases (journal/folded-bases.md). The update has no version of the input's codec, so
// microbatch 0 adds D to the sum as its last tensor.

#include "stage/gradient_sum.h"
#include "stage/stage_folds.h"
#include "stage/stage_state.h"

namespace farpipe {

// For the constructor of StageContext: these add the parameters, with a segment for each group that
// is clipped together, and the last tensor of the sum.
void AddParameterTensors(const StageContext& context, SumLayout& layout);
void AddDecoderTensor(const StageContext& context, SumLayout& layout);
// Returns StageContext::total_layout, from the complete `context.sum_layout`.
TotalLayout CreateTotalLayout(const StageContext& context);

// Sets the tensor of AddDecoderTensor if this microbatch provides it.
void RoundDecoder(const StageFolds& folds, const SumLayout& layout, Microbatch microbatch,
                  RoundedGradient& rounded);

// `total` has the values of `context.total_layout`, and begins with the sum of the step after
// `parent`. Sets the gradients of the folded weights and of their norm's gain, as far as they are
// in `segment`. It needs the sums of that segment and of segment 0.
void UnfoldTotal(const StageContext& context, const StageState& parent, std::span<float> total,
                 ThreadPool& pool, SumShard segment = {});

}  // namespace farpipe
