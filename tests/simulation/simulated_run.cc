#include "simulation/simulated_run.h"

#include "fork/fork_definition.h"

namespace farpipe::simulation {
namespace {

// Returns a pipeline of `inputs` at the step at which the run at `run_index` begins.
std::unique_ptr<LocalPipeline> CreatePipeline(const std::deque<SimulatedRun>& runs,
                                              const RunHistory& history, int run_index,
                                              const RunInputs& inputs) {
  if (run_index == 0) return std::make_unique<LocalPipeline>(inputs, 1);
  const RunRecord& fork = history[run_index];
  const Oracle& parent_oracle = *runs[fork.parent_index].oracle;
  const auto parent = CreatePipeline(runs, history, fork.parent_index, parent_oracle);
  while (parent->GetStep() < fork.fork_step) parent->RunStep();
  std::vector<SharedBytes> states;
  std::ranges::transform(parent->states(), std::back_inserter(states), GetStateBytes);
  return std::make_unique<LocalPipeline>(inputs, 1, parent_oracle.GetCommit(fork.fork_step),
                                         states);
}

}  // namespace

SimulatedRun CreateSimulatedFork(const std::deque<SimulatedRun>& runs, int run_index, Step step,
                                 const std::vector<std::string>& overrides) {
  const Oracle& parent = *runs.at(run_index).oracle;
  const Digest data_digest = parent.dataset->digest();
  RunHistory history = runs.back().history;
  if (history.empty()) history = {{parent.run_id, ListDefinition(*parent.definition), data_digest}};
  history.push_back(
      CreateFork(history, {run_index, parent.GetCommit(step)},
                 {ReadOverrides(overrides), {data_digest}, GetCurrentRunIndex(history)}));

  Oracle oracle = parent;
  oracle.definition = std::make_shared<RunDefinition>(ParseDefinition(history.back().definition));
  oracle.commits.resize(step.value());
  const auto pipeline = CreatePipeline(runs, history, GetCurrentRunIndex(history), oracle);
  while (pipeline->GetStep() < oracle.GetFinalStep()) oracle.commits.push_back(pipeline->RunStep());
  return {history, std::make_shared<const Oracle>(std::move(oracle))};
}

}  // namespace farpipe::simulation
