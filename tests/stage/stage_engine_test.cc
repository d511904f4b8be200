#include "stage/stage_engine.h"

#include <cmath>

#include "kernels/isa.h"
#include "stage/stage_context.h"
#include "stage/state_format.h"
#include "support/expect_error.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

using Overrides = std::vector<std::string>;

std::vector<SharedBytes> GetAllStateBytes(const LocalPipeline& pipeline) {
  std::vector<SharedBytes> bytes;
  for (const StatePtr& state : pipeline.states()) bytes.push_back(GetStateBytes(state));
  return bytes;
}

class RunVariantTest : public ::testing::TestWithParam<Overrides> {
 protected:
  const RunInputs inputs_ = CreateTinyRun(GetParam());
  ThreadPool pool_;
};

INSTANTIATE_TEST_SUITE_P(
    Variants, RunVariantTest,
    ::testing::Values(Overrides{}, Overrides{"training.update_delay=1"},
                      Overrides{"compression={ratio=1,rank=0,bits=0}", "optimizer.name=adamw",
                                "optimizer.learning_rate=0.005", "optimizer.weight_decay=0.1"},
                      Overrides{"compression.fold_bases=true", "training.update_delay=1"},
                      Overrides{"model.layers_per_stage=[2]", "training.microbatches=1"},
                      Overrides{"model.layers_per_stage=[0,2,0]", "compression.quantizer=rvq",
                                "compression.bits=4"},
                      Overrides{"compression.fold_bases=true", "training.delayed_microbatches=2"}));

TEST_P(RunVariantTest, DigestsDependOnNeitherThreadsNorInstructionSet) {
  const std::vector<CommitRecord> expected = ComputeReferenceCommits(inputs_, 1);
  EXPECT_EQ(ComputeReferenceCommits(inputs_, 11), expected);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    EXPECT_EQ(ComputeReferenceCommits(inputs_, 2), expected) << GetIsaName(isa);
  }
}

TEST_P(RunVariantTest, RestoringAtEveryStepEqualsAnUnbrokenRun) {
  auto pipeline = std::make_unique<LocalPipeline>(inputs_, 1);
  for (const CommitRecord& expected : ComputeReferenceCommits(inputs_)) {
    ASSERT_EQ(pipeline->RunStep(), expected);
    auto restored = std::make_unique<LocalPipeline>(inputs_, 1);
    restored->Restore(expected, GetAllStateBytes(*pipeline));
    pipeline = std::move(restored);
  }
}

// Two replicas both compute microbatch 0, and one of them subtracts its recomputation.
TEST_P(RunVariantTest, ReplicaSumsWithASubtractedOverlapGiveTheSameState) {
  LocalPipeline pipeline(inputs_, 1);
  pipeline.RunStep();
  const std::vector<StatePtr> parents = pipeline.states();
  const CommitRecord expected = pipeline.RunStep();
  const std::vector<StageEngine>& engines = pipeline.engines();

  for (size_t stage = 0; stage < engines.size(); ++stage) {
    const StageEngine& engine = engines[stage];
    const std::array sums = {engine.CreateSum(Step(2)), engine.CreateSum(Step(2))};
    const auto add_microbatch = [&](int index, GradientSum* sum, int sign) {
      const auto activations = RunPasses(engines, parents, Step(2), Microbatch(index), pool_);
      return engine.RunWeightGradient(*activations[stage], sum, sign, pool_);
    };
    const Digest digest = add_microbatch(0, sums[1].get(), 1);
    for (int index = inputs_.definition->training.microbatches; index-- > 0;) {
      EXPECT_EQ(add_microbatch(index, sums[index % 2].get(), 1) == digest, index == 0);
    }
    const SharedBytes feedback =
        stage + 1 < engines.size() ? GetFeedbackBytes(parents[stage + 1]) : SharedBytes();
    std::vector<SharedBytes> encoded = {engine.EncodeSum(*sums[0], true, pool_),
                                        engine.EncodeSum(*sums[1], false, pool_)};
    EXPECT_ERROR(RefusalError, engine.ApplyUpdate(parents[stage], encoded, feedback, pool_),
                 "same microbatch");

    EXPECT_EQ(add_microbatch(0, sums[1].get(), -1), digest);
    EXPECT_EQ(add_microbatch(0, nullptr, 1), digest);
    encoded[1] = engine.EncodeSum(*sums[1], false, pool_);
    EXPECT_ERROR(RefusalError,
                 engine.ApplyUpdate(parents[stage], {&encoded[1], 1}, feedback, pool_),
                 "needs exactly microbatches");
    const SharedBytes merged = engine.MergeSums(Step(2), encoded, true, pool_);
    for (const auto& parts : {encoded, std::vector{merged}}) {
      const StatePtr state = engine.ApplyUpdate(parents[stage], parts, feedback, pool_);
      EXPECT_EQ(GetStateInfo(*state).digest, expected.state_digests[stage]);
      EXPECT_LE(GetStateBytes(state).size(), engine.GetStateSizeBytes());
    }
  }
}

TEST_P(RunVariantTest, LossFalls) {
  Overrides overrides = GetParam();
  overrides.emplace_back("training.steps=40");
  const std::vector<CommitRecord> records = ComputeReferenceCommits(CreateTinyRun(overrides));
  EXPECT_NEAR(records.front().loss, std::log(61), 0.3);
  EXPECT_LT(records.back().validation_loss.value(), 2);
}

TEST(StageEngineTest, DelayedStepHasTheSameResultFromEitherState) {
  LocalPipeline pipeline(CreateTinyRun({"training.update_delay=1"}), 1);
  ThreadPool pool;
  const auto hash_step_3 = [&] {
    const auto activations =
        RunPasses(pipeline.engines(), pipeline.states(), Step(3), Microbatch(0), pool);
    return pipeline.engines()[1].RunWeightGradient(*activations[1], nullptr, 1, pool);
  };
  pipeline.RunStep();
  const Digest expected = hash_step_3();
  const CommitRecord record = pipeline.RunStep();
  EXPECT_EQ(hash_step_3(), expected);
  pipeline.Restore(record, GetAllStateBytes(pipeline));
  EXPECT_EQ(hash_step_3(), expected);
}

TEST(StageEngineTest, RefusesDamagedMessagesAndStaleCodecs) {
  LocalPipeline pipeline(CreateTinyRun({"model.layers_per_stage=[1,1]"}), 1);
  const std::vector<StageEngine>& engines = pipeline.engines();
  ThreadPool pool;
  pipeline.RunStep();
  const std::vector<StatePtr> old_states = pipeline.states();
  pipeline.RunStep();
  const std::vector<StatePtr>& states = pipeline.states();
  const CodecPtr codec = engines[1].DecodeCodec(Step(3), GetCodecBytes(states[0], Step(3)), pool);
  const CodecPtr stale =
      engines[1].DecodeCodec(Step(2), GetCodecBytes(old_states[0], Step(2)), pool);
  const ForwardResult first = engines[0].RunForward(states[0], Step(3), Microbatch(1), {}, pool);
  const auto run_second = [&](const StageInput& input, int microbatch) {
    return engines[1].RunForward(states[1], Step(3), Microbatch(microbatch), input, pool);
  };
  EXPECT_THROW(run_second({stale, first.message}, 1), RefusalError);
  EXPECT_THROW(run_second({codec, first.message}, 2), RefusalError);

  const SharedBytes gradient =
      engines[1].RunBackward(*run_second({codec, first.message}, 1).activations, {}, pool);
  Bytes damaged(gradient.span().begin(), gradient.span().end());
  damaged.back() ^= 1;
  EXPECT_THROW(engines[0].RunBackward(*first.activations, SharedBytes(damaged), pool),
               RefusalError);
  EXPECT_TRUE(engines[0].RunBackward(*first.activations, gradient, pool).empty());
}

TEST(StageEngineTest, RefusesDamagedAndForeignStates) {
  const LocalPipeline pipeline(CreateTinyRun(), 1);
  const StageEngine& engine = pipeline.engines()[1];
  ThreadPool pool;
  const SharedBytes bytes = GetStateBytes(pipeline.states()[1]);
  EXPECT_EQ(ParseStateInfo(bytes.span()), GetStateInfo(*pipeline.states()[1]));
  for (const size_t offset : {size_t{0}, size_t{17}, size_t{50}, size_t{900}, bytes.size() - 1}) {
    Bytes damaged(bytes.span().begin(), bytes.span().end());
    damaged[offset] ^= 1;
    EXPECT_ERROR(Error, engine.DecodeState(SharedBytes(damaged), pool), "damaged");
  }
  EXPECT_ERROR(Error, engine.DecodeState(bytes.GetSlice(0, bytes.size() - 1), pool), "truncated");
  EXPECT_ERROR(Error, engine.DecodeState(GetStateBytes(pipeline.states()[0]), pool), "stage 0");
  const LocalPipeline other(CreateTinyRun({"training.seed=2"}), 1);
  EXPECT_ERROR(Error, engine.DecodeState(GetStateBytes(other.states()[1]), pool), "of run");
}

TEST(StageEngineTest, NonFiniteWeightNamesStageAndMicrobatchAndIsNotCommitted) {
  for (const size_t stage : {0, 1, 2}) {
    LocalPipeline pipeline(CreateTinyRun(), 2);
    CommitRecord record = pipeline.RunStep();
    std::vector<SharedBytes> state_bytes = GetAllStateBytes(pipeline);
    Bytes bytes(state_bytes[stage].span().begin(), state_bytes[stage].span().end());
    const Parameter& parameter = pipeline.engines()[stage].context().parameters[3];
    parameter.GetSlot(std::span(bytes), Slot::kWeights)[0] = std::nanf("");
    record.state_digests[stage] = WriteStateHeader(GetStateInfo(*pipeline.states()[stage]), bytes);
    state_bytes[stage] = SharedBytes(bytes);
    pipeline.Restore(record, state_bytes);

    EXPECT_ERROR(NonFiniteError, pipeline.RunStep(),
                 fmt::format("stage {}, step 2, microbatch 0", stage));
    EXPECT_EQ(pipeline.GetStep(), Step(1));
  }
}

TEST(CommitRecordTest, RefusesStatesThatDisagree) {
  LocalPipeline pipeline(CreateTinyRun({"training.validate_every=0"}), 1);
  const CommitRecord parent = pipeline.RunStep();
  const CommitRecord expected = pipeline.RunStep();
  std::vector<StateInfo> infos;
  for (const StatePtr& state : pipeline.states()) infos.push_back(GetStateInfo(*state));
  EXPECT_EQ(AssembleCommitRecord(&parent, infos, {}), expected);

  EXPECT_ERROR(Error, AssembleCommitRecord(&expected, infos, {}), "stage 0 has step 2");
  ++infos[2].input_boundary_digest.low;
  EXPECT_ERROR(Error, AssembleCommitRecord(&parent, infos, {}), "stage 1 and stage 2");
  ++infos[1].parent_digest.low;
  EXPECT_ERROR(Error, AssembleCommitRecord(&parent, infos, {}), "stage 1 descends");
}

}  // namespace
}  // namespace farpipe
