#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <vector>

namespace farpipe {

class StageEngine;
struct RunDefinition;

// The sizes of one stage's large buffers (journal/memory-budget.md).
struct MemorySizes {
  size_t state_bytes = 0;
  size_t packed_weight_bytes = 0;  // Of one state, in the kernels' layouts.
  size_t sum_bytes = 0;            // Of a GradientSum.
  size_t encoded_sum_bytes = 0;
  size_t activation_bytes = 0;        // Of one microbatch.
  size_t message_bytes = 0;           // Of one microbatch, at both boundaries in both directions.
  size_t task_workspace_bytes = 0;    // The temporary buffers of any task.
  size_t rounded_gradient_bytes = 0;  // A weight-gradient task needs it besides.
  size_t update_workspace_bytes = 0;  // Without the new state.
  size_t direction_bytes = 0;         // The mean of the matrices of a divided update.
  size_t direction_workspace_bytes = 0;  // Of a job that computes or applies directions.
  size_t thread_workspace_bytes = 0;     // Of all threads, whichever tasks they work on.

  // A replica's own encoded sum of a step, those that it receives, and the total.
  size_t GetReductionBytes() const { return 3 * encoded_sum_bytes; }
  // The most that one job needs besides the buffers that outlast it.
  size_t GetJobWorkspaceBytes() const {
    return std::max(update_workspace_bytes, GetTaskHeadroomBytes());
  }
  // For the tasks of one microbatch that is not stored.
  size_t GetTaskHeadroomBytes() const {
    return activation_bytes + task_workspace_bytes + rounded_gradient_bytes;
  }
};

MemorySizes ComputeMemorySizes(const StageEngine& engine, int thread_count);
// By stage.
std::vector<MemorySizes> ListMemorySizes(const std::shared_ptr<const RunDefinition>& definition,
                                         int thread_count);

}  // namespace farpipe
