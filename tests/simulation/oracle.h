#pragma once

#include <vector>

#include "stage/run_inputs.h"
#include "trainer/local_pipeline.h"

namespace farpipe::simulation {

// A run on generated tokens, and what the single-process trainer commits for it.
struct Oracle : RunInputs {
  Step GetFinalStep() const { return Step(definition->training.steps); }
  const CommitRecord& GetCommit(Step step) const { return commits.at(step.value() - 1); }

  std::vector<CommitRecord> commits;
};

inline Oracle ComputeOracle(const RunInputs& inputs) {
  return {inputs, ComputeReferenceCommits(inputs)};
}

}  // namespace farpipe::simulation
