#include <gmock/gmock.h>

#include <cmath>

#include "codec/errors.h"
#include "stage/stage_update.h"
#include "support/tiny_run.h"

namespace farpipe {
namespace {

// The first step of three stages with one microbatch, whose sums have several segments.
struct SegmentFixture {
  explicit SegmentFixture(std::vector<std::string> settings) {
    settings.insert(settings.begin(), {"training.microbatches=1", "model.layers_per_stage=[1,2,1]",
                                       "optimizer.clip_group_parameters=1000"});
    inputs = CreateTinyRun(settings);
    for (Stage stage; stage < Stage(3); ++stage) {
      engines.emplace_back(inputs.definition, inputs.run_id, stage, inputs.dataset);
      states.push_back(engines.back().CreateInitialState(pool));
    }
    const auto activations = RunPasses(engines, states, Step(1), Microbatch(0), pool);
    for (size_t stage = 0; stage < engines.size(); ++stage) {
      sums.push_back(engines[stage].CreateSum(Step(1)));
      engines[stage].RunWeightGradient(*activations[stage], sums.back().get(), 1, pool);
    }
  }

  SharedBytes GetFeedback(size_t stage) const {
    return stage + 1 < states.size() ? GetFeedbackBytes(states[stage + 1]) : SharedBytes();
  }

  StatePtr ApplyWholeUpdate(size_t stage) {
    const SharedBytes sum = engines[stage].EncodeSum(*sums[stage], false, pool);
    return engines[stage].ApplyUpdate(states[stage], {&sum, 1}, GetFeedback(stage), pool);
  }

  // Returns the three shards of `segment`.
  std::vector<SharedBytes> EncodeSegment(size_t stage, SumShard segment) {
    std::vector<SharedBytes> shards;
    for (segment.count = 3; segment.index < segment.count; ++segment.index) {
      shards.push_back(engines[stage].EncodeSum(*sums[stage], true, pool, segment));
    }
    return shards;
  }

  RunInputs inputs;
  ThreadPool pool{3};
  std::vector<StageEngine> engines;
  std::vector<StatePtr> states;
  std::vector<std::shared_ptr<GradientSum>> sums;
};

TEST(SegmentsTest, SegmentsThatAreAppliedInTurnGiveTheStateOfTheWholeUpdate) {
  const std::vector<std::vector<std::string>> cases = {
      {},
      {"training.update_delay=1", "optimizer.clip_norm=0.01"},
      {"optimizer.name=adamw", "optimizer.clip_group_parameters=1"},
      {"model.hidden_size=64", "model.num_attention_heads=2", "training.precision=int8",
       "training.sequence_length=64", "compression.rank=0", "compression.bits=0"}};
  for (const std::vector<std::string>& settings : cases) {
    SegmentFixture fixture(settings);
    for (size_t stage = 0; stage < fixture.engines.size(); ++stage) {
      const StageContext& context = fixture.engines[stage].context();
      const SumLayout& layout = *context.sum_layout;
      ASSERT_GT(layout.GetSegmentCount(), 2);
      ASSERT_LE(layout.GetSegmentCount(), kMaxSumSegmentCount);
      StageUpdate update(context, fixture.states[stage],
                         fixture.EncodeSegment(stage, layout.GetSegment(0)),
                         fixture.GetFeedback(stage), fixture.pool, layout.GetSegment(0));
      for (size_t index = 1; index < layout.GetSegmentCount(); ++index) {
        update.UpdateParameters(fixture.pool);
        const SumShard segment = layout.GetSegment(index);
        update.DecodeSegment(segment, fixture.EncodeSegment(stage, segment), fixture.pool);
      }
      update.UpdateParameters(fixture.pool);
      const StatePtr state = std::move(update).Finish();
      const StatePtr expected_state = fixture.ApplyWholeUpdate(stage);
      EXPECT_EQ(GetStateInfo(*state).digest, GetStateInfo(*expected_state).digest);
      EXPECT_EQ(GetTotalDigest(*state), GetTotalDigest(*expected_state));
    }
  }
}

// After one step, AdamW's first moment is the clipped gradient times 1 - beta1.
TEST(SegmentsTest, EachGroupIsClippedToItsPartOfTheNorm) {
  constexpr double kClipNorm = 1e-4;
  for (const int group_parameter_count : {0, 3000}) {
    SegmentFixture fixture(
        {"optimizer.name=adamw", "optimizer.beta1=0.5",
         fmt::format("optimizer.clip_norm={}", kClipNorm),
         fmt::format("optimizer.clip_group_parameters={}", group_parameter_count)});
    const StageContext& context = fixture.engines[1].context();
    const SumLayout& layout = *context.sum_layout;
    EXPECT_EQ(layout.GetSegmentCount() == 1, group_parameter_count == 0);
    const SharedBytes state = GetStateBytes(fixture.ApplyWholeUpdate(1));
    for (size_t index = 0; index < layout.GetSegmentCount(); ++index) {
      const IndexRange tensors = layout.GetTensorRange(layout.GetSegment(index));
      double square_sum = 0;
      size_t parameter_count = 0;
      for (size_t tensor = tensors.begin; tensor < std::min(tensors.end, context.parameters.size());
           ++tensor) {
        for (const double value :
             context.parameters[tensor].GetSlot(state.span(), Slot::kFirstMoment)) {
          square_sum += value * value;
          ++parameter_count;
        }
      }
      EXPECT_GE(parameter_count, group_parameter_count);
      EXPECT_NEAR(2 * std::sqrt(square_sum * 3 * layout.GetSegmentCount()) / kClipNorm, 1, 1e-4);
    }
  }
}

TEST(SegmentsTest, ASegmentWithOtherBlocksOrWithoutAShardIsRefused) {
  SegmentFixture fixture({});
  const StageEngine& engine = fixture.engines[2];
  const SumLayout& layout = *engine.context().sum_layout;
  std::vector<SharedBytes> incomplete = fixture.EncodeSegment(2, layout.GetSegment(0));
  incomplete.erase(incomplete.begin());
  for (const std::vector<SharedBytes>& sums :
       {incomplete, fixture.EncodeSegment(2, layout.GetSegment(1)), fixture.EncodeSegment(2, {})}) {
    EXPECT_THROW(StageUpdate(engine.context(), fixture.states[2], sums, {}, fixture.pool,
                             layout.GetSegment(0)),
                 RefusalError);
  }
}

}  // namespace
}  // namespace farpipe
