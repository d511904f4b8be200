#include "stage/stage_folds.h"

#include <gtest/gtest.h>

#include <cmath>

#include "kernels/block_cache.h"
#include "kernels/isa.h"
#include "kernels/tuning.h"
#include "stage/memory_sizes.h"
#include "stage/state_conversion.h"
#include "support/step_total.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

using Overrides = std::vector<std::string>;
using Tensors = std::map<std::string, Matrix<float>>;

// Several blocks of tokens and of distinct tokens, none of them whole, and a code with axis
// weights.
RunInputs CreateFoldedRun(const Overrides& overrides) {
  Overrides all = {"model={vocab_size=301,hidden_size=140,intermediate_size=150}",
                   "model={num_attention_heads=2,layers_per_stage=[1,2,1]}",
                   "training={sequence_length=151,microbatches=3,steps=6,backward='exact'}",
                   "compression={rank=68,bits=6,projector_row_interval=3,fold_bases=true}"};
  all.insert(all.end(), overrides.begin(), overrides.end());
  return CreateTinyRun(all);
}

// Returns every stage's gradients and terms of the step after `states`.
Tensors ComputeTotals(const std::vector<StageEngine>& engines,
                      const std::vector<StatePtr>& states) {
  ThreadPool pool;
  const Step step = states.front()->info.step + 1;
  const int microbatch_count = engines.front().context().definition->training.microbatches;
  std::vector<std::shared_ptr<GradientSum>> sums(engines.size());
  for (size_t stage = 0; stage < sums.size(); ++stage) sums[stage] = engines[stage].CreateSum(step);
  for (Microbatch index; index.value() < microbatch_count; ++index) {
    const auto activations = RunPasses(engines, states, step, index, pool);
    for (size_t stage = 0; stage < sums.size(); ++stage) {
      engines[stage].RunWeightGradient(*activations[stage], sums[stage].get(), 1, pool);
    }
  }
  Tensors tensors;
  for (size_t stage = 0; stage < sums.size(); ++stage) {
    const SharedBytes encoded = engines[stage].EncodeSum(*sums[stage], /*compact=*/false, pool);
    for (auto& [name, tensor] : DecodeTotal(engines[stage], *states[stage], encoded, pool)) {
      tensors[fmt::format("{}/{}", stage, name)] = std::move(tensor);
    }
  }
  return tensors;
}

// The same from the pipeline's states, without compression.fold_bases and with 8-bit products.
Tensors ComputeUnfoldedTotals(const RunInputs& inputs, const LocalPipeline& pipeline) {
  ThreadPool pool;
  const auto definition = std::make_shared<RunDefinition>(*inputs.definition);
  definition->compression.fold_bases = false;
  definition->training.product_bits = 8;
  std::vector<StageEngine> engines;
  std::vector<StatePtr> states;
  for (const StageEngine& folded : pipeline.engines()) {
    const Stage stage = folded.context().stage;
    engines.emplace_back(definition, inputs.run_id, stage, inputs.dataset);
    states.push_back(ConvertParentState(engines.back().context(), folded.context(),
                                        *pipeline.states()[stage.value()], pool));
  }
  return ComputeTotals(engines, states);
}

double ComputeRelativeError(std::span<const float> actual, std::span<const float> expected) {
  double error = 0;
  double energy = 0;
  for (size_t i = 0; i < expected.size(); ++i) {
    error += (actual[i] - expected[i]) * (actual[i] - expected[i]);
    energy += expected[i] * expected[i];
  }
  return error == 0 ? 0 : std::sqrt(error / energy);
}

class FoldVariantTest : public ::testing::TestWithParam<Overrides> {};

INSTANTIATE_TEST_SUITE_P(
    Variants, FoldVariantTest,
    ::testing::Values(
        Overrides{}, Overrides{"training.precision=bf16", "training.update_delay=1"},
        Overrides{"model={num_attention_heads=4,num_key_value_heads=2,head_dim=22}",
                  "model={qk_norm=true,attention_bias=true}", "compression.anchor_rank=140",
                  "training={mask_documents=true,end_of_document_token=3}"},
        // The projector follows the principal axes.
        Overrides{"compression.calibration_steps=10"},
        // The middle stage folds only one side. Narrow anchors of the output alone would start
        // orthogonal to the subspace, so their gradient would be only rounding noise.
        Overrides{"compression.boundary.0={ratio=1}", "compression.anchor_rank=140"},
        Overrides{"compression.boundary.1={ratio=1}"},
        Overrides{"compression.boundary.0={rank=100,bits=6}"},
        Overrides{"compression.boundary.1={rank=100,bits=6}"},
        Overrides{"training.product_bits=7"}));

// The two paths round their messages differently, which is most of the tolerance.
TEST_P(FoldVariantTest, EverySumMatchesThatOfTheUnfoldedPath) {
  const RunInputs inputs = CreateFoldedRun(GetParam());
  LocalPipeline pipeline(inputs, 1);
  while (pipeline.GetStep() < Step(5)) pipeline.RunStep();
  const Tensors folded = ComputeTotals(pipeline.engines(), pipeline.states());
  double max_error = 0;
  for (const auto& [name, expected] : ComputeUnfoldedTotals(inputs, pipeline)) {
    ASSERT_EQ(folded.at(name).span().size(), expected.span().size()) << name;
    const double error = ComputeRelativeError(folded.at(name).span(), expected.span());
    EXPECT_LT(error, 0.1) << name;
    max_error = std::max(max_error, error);
  }
  EXPECT_GT(max_error, 0);
}

TEST_P(FoldVariantTest, DigestsDependOnNeitherThreadsNorInstructionSet) {
  Overrides overrides = GetParam();
  overrides.emplace_back("training.steps=3");
  const RunInputs inputs = CreateFoldedRun(overrides);
  const std::vector<CommitRecord> expected = ComputeReferenceCommits(inputs, 1);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    EXPECT_EQ(ComputeReferenceCommits(inputs, 5), expected) << GetIsaName(isa);
  }
  const ScopedTuning other_tuning(GetTuning() == Tuning::kAmd ? Tuning::kIntel : Tuning::kAmd);
  EXPECT_EQ(ComputeReferenceCommits(inputs, 1), expected);
}

// The block cache does not count blocks below 32 KiB, so the model is wide enough to have few.
void ExpectMemoryWithinItsEstimates(int product_bits) {
  const RunInputs inputs =
      CreateFoldedRun({"model={hidden_size=512,intermediate_size=640,layers_per_stage=[1,1,1]}",
                       "training.sequence_length=512", "compression.rank=192",
                       fmt::format("training.product_bits={}", product_bits)});
  const LocalPipeline pipeline(inputs, 1);
  const std::vector<StageEngine>& engines = pipeline.engines();
  ThreadPool pool;
  const auto run_passes = [&] {
    return RunPasses(engines, pipeline.states(), Step(1), Microbatch(0), pool);
  };
  const size_t initial_bytes = GetBlockCache().GetUsedBytes();
  run_passes();
  size_t weight_bytes = 0;
  for (const StageEngine& engine : engines) {
    weight_bytes += ComputeMemorySizes(engine, 1).packed_weight_bytes;
  }
  EXPECT_LE(GetBlockCache().GetUsedBytes() - initial_bytes, weight_bytes);

  const auto measure_released_bytes = [](std::shared_ptr<Activations>& activations) {
    const size_t used_bytes = GetBlockCache().GetUsedBytes();
    activations.reset();
    return used_bytes - GetBlockCache().GetUsedBytes();
  };
  auto after_backward = run_passes();
  StageInput input;
  for (size_t stage = 0; stage < engines.size(); ++stage) {
    const StageEngine& engine = engines[stage];
    if (stage > 0) {
      input.codec =
          engine.DecodeCodec(Step(1), GetCodecBytes(pipeline.states()[stage - 1], Step(1)), pool);
    }
    ForwardResult forward =
        engine.RunForward(pipeline.states()[stage], Step(1), Microbatch(0), input, pool);
    input.message = forward.message;
    const size_t size_bytes = std::max(measure_released_bytes(forward.activations),
                                       measure_released_bytes(after_backward[stage]));
    EXPECT_LE(size_bytes, engine.GetActivationSizeBytes()) << stage;
    EXPECT_GT(size_bytes, engine.GetActivationSizeBytes() * 3 / 4) << stage;
  }
}

TEST(StageFoldsTest, MemoryStaysWithinItsEstimates) { ExpectMemoryWithinItsEstimates(8); }

TEST(StageFoldsTest, MemoryOf7BitProductsStaysWithinItsEstimates) {
  ExpectMemoryWithinItsEstimates(7);
}

// The limit of a term's values falls with the microbatch count, and this decoder has values of 1.
TEST(StageFoldsTest, TheDecoderFitsInASumOfTheMostMicrobatches) {
  const RunInputs inputs =
      CreateFoldedRun({fmt::format("training.microbatches={}", kMaxMicrobatchCount),
                       "compression={axis_aligned=true,quantizer='bf16',bits=16}"});
  const LocalPipeline pipeline(inputs, 1);
  ThreadPool pool;
  const auto activations =
      RunPasses(pipeline.engines(), pipeline.states(), Step(1), Microbatch(0), pool);
  EXPECT_NO_THROW(pipeline.engines()[1].RunWeightGradient(*activations[1], nullptr, 1, pool));
}

TEST(StageFoldsTest, OnlyALayerNextToANarrowSubspaceWithAnchorsIsFolded) {
  const auto list_folds = [](const Overrides& overrides) {
    const RunInputs inputs = CreateFoldedRun(overrides);
    std::string folds;
    for (Stage stage; stage < Stage(3); ++stage) {
      const StageContext context(inputs.definition, inputs.run_id, stage);
      folds += fmt::format("[{}{}]", FoldsInput(context) ? "input" : "",
                           FoldsOutput(context) ? " output" : "");
      EXPECT_EQ(ComputeFoldSizeBytes(context) > 0, FoldsInput(context) || FoldsOutput(context));
    }
    return folds;
  };
  EXPECT_EQ(list_folds({}), "[input output][input output][input]");
  EXPECT_EQ(list_folds({"model.layers_per_stage=[0,1,0]"}), "[][input output][]");
  EXPECT_EQ(list_folds({"compression.boundary.1={rank=71,bits=6}"}), "[input output][input][]");
  EXPECT_EQ(list_folds({"compression.anchors=false"}), "[][][]");
  EXPECT_EQ(list_folds({"compression.standard_model=true"}), "[][][]");
  EXPECT_EQ(list_folds({"compression.fold_bases=false"}), "[][][]");
}

TEST(StageFoldsTest, IsTheDefaultOnlyWhereItIsFaster) {
  const auto is_default = [](const Overrides& overrides) {
    constexpr std::string_view kConfig = R"(
      model = {vocab_size=4096, hidden_size=512, intermediate_size=640, num_attention_heads=8, layers_per_stage=[1,1]}
      training = {steps=400, microbatches=64, microbatch_size=1, sequence_length=2048}
    )";
    return ParseConfig(kConfig, ".", overrides).definition.compression.fold_bases;
  };
  EXPECT_TRUE(is_default({}));
  EXPECT_TRUE(is_default({"model={hidden_size=2048,vocab_size=32000}"}));
  EXPECT_FALSE(is_default({"model.hidden_size=256"}));
  EXPECT_FALSE(is_default({"training.microbatches=8"}));
  EXPECT_FALSE(is_default({"training={sequence_length=512,microbatches=256}"}));
  EXPECT_FALSE(is_default({"compression.standard_model=true"}));
}

}  // namespace
}  // namespace farpipe
