#include <gtest/gtest.h>

#include "stage/stage_context.h"
#include "support/expect_error.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

std::vector<int> ListDelayedCounts(const std::vector<std::string>& overrides) {
  const RunDefinition definition = ParseConfig(kTinyConfig, ".", overrides).definition;
  std::vector<int> counts;
  for (Stage stage; stage < Stage(definition.GetStageCount()); ++stage) {
    counts.push_back(definition.CountDelayedMicrobatches(stage));
  }
  return counts;
}

TEST(DelayedMicrobatchesTest, CountFallsQuadraticallyToZero) {
  EXPECT_EQ(ListDelayedCounts({"model.layers_per_stage=[1,1,1,1,1,1,1,1]",
                               "training={microbatches=64,delayed_microbatches=32}"}),
            (std::vector{32, 24, 17, 11, 6, 3, 1, 0}));
  EXPECT_EQ(ListDelayedCounts({"training.delayed_microbatches=9"}), (std::vector{5, 3, 0}));
  EXPECT_EQ(ListDelayedCounts({"training.delayed_microbatches=2", "model.layers_per_stage=[1]"}),
            std::vector{0});
  EXPECT_EQ(ListDelayedCounts({"training.delayed_microbatches=0"}), (std::vector{0, 0, 0}));
  EXPECT_EQ(ListDelayedCounts({"training.update_delay=1"}), (std::vector{5, 5, 5}));
}

TEST(DelayedMicrobatchesTest, ExcludesUpdateDelay) {
  EXPECT_ERROR(Error, ListDelayedCounts({"training={update_delay=1,delayed_microbatches=2}"}),
               "excludes training.delayed_microbatches (2)");
}

TEST(DelayedMicrobatchesTest, ResultIsTheSameFromEitherStateAndAfterDecoding) {
  for (const char* setting : {"compression.fold_bases=false", "compression.fold_bases=true"}) {
    LocalPipeline pipeline(CreateTinyRun({"training.delayed_microbatches=2", setting}), 1);
    const std::vector<StageEngine>& engines = pipeline.engines();
    ThreadPool pool;
    pipeline.RunStep();
    pipeline.RunStep();
    const std::vector<StatePtr> parents = pipeline.states();
    pipeline.RunStep();
    for (const Microbatch microbatch : {Microbatch(0), Microbatch(1)}) {
      const auto hash_step_4 = [&](bool uses_parents, bool decodes) {
        std::vector<StatePtr> states = pipeline.states();
        for (size_t index = 0; index < states.size(); ++index) {
          const StageContext& context = engines[index].context();
          if (uses_parents && context.definition->GetWeightDelay(context.stage, microbatch) > 0)
            states[index] = parents[index];
          if (decodes)
            states[index] = engines[index].DecodeState(GetStateBytes(states[index]), pool);
        }
        const auto activations = RunPasses(engines, states, Step(4), microbatch, pool);
        return engines[0].RunWeightGradient(*activations[0], nullptr, 1, pool);
      };
      const Digest expected = hash_step_4(/*uses_parents=*/false, /*decodes=*/true);
      EXPECT_EQ(hash_step_4(/*uses_parents=*/true, /*decodes=*/true), expected);
      EXPECT_EQ(hash_step_4(/*uses_parents=*/true, /*decodes=*/false), expected);
      EXPECT_EQ(hash_step_4(/*uses_parents=*/false, /*decodes=*/false), expected);
    }
  }
}

TEST(DelayedMicrobatchesTest, StateHasOnlyTheWeightsThatItsStageUses) {
  const std::vector<StageEngine> engines =
      CreateEngines(CreateTinyRun({"training.delayed_microbatches=2"}));
  for (const StageEngine& engine : engines) {
    const StageContext& context = engine.context();
    for (const Parameter& parameter : context.parameters) {
      EXPECT_EQ(context.HasSlot(parameter, Slot::kPreviousWeights), !context.shape.has_head);
      EXPECT_EQ(context.HasSlot(parameter, Slot::kPredictedWeights),
                !context.shape.has_head && parameter.rule == UpdateRule::kAdamW);
      EXPECT_FALSE(context.HasSlot(parameter, Slot::kLastUpdate));
    }
  }
}

}  // namespace
}  // namespace farpipe
