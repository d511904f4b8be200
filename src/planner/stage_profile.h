#pragma once

#include <vector>

#include "config/run_definition.h"
#include "data/dataset.h"
#include "launcher/step_limit.h"

namespace farpipe {

// The objects that cross the boundary after a stage. All are 0 for the last stage.
struct BoundarySizes {
  double activation_bytes = 0;  // Per microbatch, as is the next.
  double gradient_bytes = 0;
  double codec_bytes = 0;  // Per step, as is the next.
  double feedback_bytes = 0;
};

BoundarySizes GetBoundarySizes(const BoundaryLayout& layout);

// What a stage costs on a worker of speed 1.
struct StageProfile {
  StageCost tasks;                // The update is from one sum.
  double encode_seconds = 0;      // Of one gradient sum.
  double compact_seconds = 0;     // The same with entropy coding, for a link between sites.
  double merge_seconds = 0;       // Per input, of merging sums or updating from several.
  double summed_value_count = 0;  // In a gradient sum.
  double state_bytes = 0;
  BoundarySizes boundary;

  // Of all fields but `boundary`, which are linear in the number of layers.
  void AddMultiple(const StageProfile& other, double factor);
};

std::vector<StageCost> ListTaskCosts(const std::vector<StageProfile>& profiles);

Dataset CreateRandomDataset(const RunDefinition& definition);

// The size of an encoded sum over `microbatch_count` microbatches. See journal/planner.md.
double EstimateSumBitsPerValue(int gradient_bits, int microbatch_count, bool is_compact);

// Returns the CPU times of real steps of `definition` on random tokens. Cores share caches, memory
// and execution units, so copies of `worker_thread_count` threads each run on up to
// `busy_core_count` cores, as far as the memory allows.
std::vector<StageProfile> MeasureStageProfiles(const RunDefinition& definition,
                                               int busy_core_count = 1,
                                               int worker_thread_count = 1);

// Takes the times from the operations of the matrix products, at a sustained `flops_per_second`.
// Encoding and merging sums take no time.
std::vector<StageProfile> EstimateStageProfiles(const RunDefinition& definition,
                                                double flops_per_second);

}  // namespace farpipe
