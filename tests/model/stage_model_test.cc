#include "model/stage_model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <limits>

#include "kernels/block_cache.h"
#include "kernels/test_matrices.h"
#include "model/random_stage.h"
#include "model/reference_model.h"

namespace farpipe {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr float kLossScale = 0.25F;

StageShape CreateShape(size_t hidden_size, size_t head_count, size_t sequence_length,
                       size_t layer_count, bool has_embedding, bool has_head) {
  return {.vocab_size = 2 * hidden_size + 5,
          .hidden_size = hidden_size,
          .intermediate_size = hidden_size + 3,
          .head_count = head_count,
          .sequence_length = sequence_length,
          .layer_count = layer_count,
          .has_embedding = has_embedding,
          .has_head = has_head};
}

StageShape CreateModifiedShape(const std::function<void(StageShape&)>& modify_shape) {
  StageShape shape = CreateShape(24, 4, 70, 1, true, true);
  modify_shape(shape);
  return shape;
}

void EnableAttentionFeatures(StageShape& shape) {
  shape.key_value_head_count = 2;
  shape.head_size = 10;
  shape.has_qk_norm = shape.has_qkv_bias = shape.has_output_bias = true;
  shape.rope_scaling = {.factor = 8, .original_length = 64};
}

// Documents of 5 tokens on average, some of a single token.
void EnableShortDocuments(StageShape& shape) {
  shape.vocab_size = 5;
  shape.document_end_token = 3;
}

Matrix<float> CloneMatrix(const Matrix<float>& source) {
  Matrix<float> clone(source.row_count(), source.column_count());
  CopyMatrix(source.view(), clone.view());
  return clone;
}

struct StageResult {
  double loss;
  Matrix<float> output;
  Matrix<float> input_gradient;
  std::vector<std::vector<float>> parameter_gradients;

  Digest ComputeResultDigest() const {
    Digest digest = ComputeDigest(AsBytes(std::span(&loss, 1))) + ComputeMatrixDigest(output) +
                    ComputeMatrixDigest(input_gradient);
    for (const auto& gradient : parameter_gradients)
      digest = digest + ComputeDigest(AsBytes(std::span(gradient)));
    return digest;
  }
};

StageResult RunStage(const StageShape& shape, const RandomStage& stage, ThreadPool& pool) {
  const StageModel model(shape, stage.parameters, pool);
  StageResult result{0, CloneMatrix(stage.input), CloneMatrix(stage.output_gradient)};
  for (const auto& parameter : stage.parameters)
    result.parameter_gradients.emplace_back(parameter.size());
  ModelActivations activations;
  result.loss = model.RunForward(stage.batch, result.output.view(), &activations, pool);
  model.RunInputGradient(activations, kLossScale, result.input_gradient.view(), pool);
  // Adding, rather than assigning, exposes a row that is emitted twice.
  const auto add_rows = [&](size_t tensor_index, size_t first_row, MatrixView<const float> rows) {
    float* destination = &result.parameter_gradients[tensor_index][first_row * rows.column_count];
    for (size_t row = 0; row < rows.row_count; ++row) {
      for (const float value : rows.GetRowSpan(row)) *destination++ += value;
    }
  };
  model.RunWeightGradient(activations, add_rows, pool);
  return result;
}

StageShape SetFormat(StageShape shape, NumberFormat format) {
  shape.number_format = format;
  return shape;
}

auto ListFormats() { return testing::Values(NumberFormat::kBf16, NumberFormat::kInt8); }

struct Case {
  StageShape shape;
  size_t sequence_count;
};

class StageModelTest : public testing::TestWithParam<std::tuple<Case, NumberFormat>> {
 protected:
  const StageShape shape_ =
      SetFormat(std::get<Case>(GetParam()).shape, std::get<NumberFormat>(GetParam()));
  const RandomStage stage_{shape_, std::get<Case>(GetParam()).sequence_count};
  ThreadPool pool_;
};

TEST_P(StageModelTest, MatchesFp64Reference) {
  const StageResult actual = RunStage(shape_, stage_, pool_);
  const ReferenceResult expected = RunReferenceModel(
      shape_, stage_.parameters, stage_.batch, stage_.input.span(), stage_.output_gradient.span());
  const auto scale_gradient = [&](std::vector<double> gradient) {
    for (double& value : gradient) value *= shape_.has_head ? kLossScale : 1;
    return gradient;
  };
  // bf16 rounds to 0.4%, and a gradient passes through tens of roundings.
  // int8 rounds to about 1% of a block's RMS.
  const double error_scale = shape_.number_format == NumberFormat::kInt8 ? 3 : 1;
  const double tolerance = 0.03 * error_scale;
  EXPECT_NEAR(actual.loss, expected.loss, 0.003 * error_scale * expected.loss);
  EXPECT_LT(ComputeRelativeError(actual.output.span(), expected.output), 0.01 * error_scale);
  EXPECT_LT(
      ComputeRelativeError(actual.input_gradient.span(), scale_gradient(expected.input_gradient)),
      tolerance);
  const std::vector<TensorSpec> tensors = ListTensors(shape_);
  for (size_t i = 0; i < tensors.size(); ++i) {
    // The terms of a key bias's gradient almost cancel, but their stochastic roundings do not.
    const bool is_noisy =
        shape_.number_format == NumberFormat::kInt8 && tensors[i].name.ends_with("k_proj.bias");
    EXPECT_LT(ComputeRelativeError(actual.parameter_gradients[i],
                                   scale_gradient(expected.parameter_gradients[i])),
              is_noisy ? 2 * tolerance : tolerance)
        << tensors[i].name;
  }
}

TEST_P(StageModelTest, GivesSameBitsEverywhere) {
  ExpectSameBitsEverywhere(
      [&](ThreadPool& pool) { return RunStage(shape_, stage_, pool).ComputeResultDigest(); });
}

TEST_P(StageModelTest, ForwardOnlyModeEqualsTrainingForward) {
  const StageResult expected = RunStage(shape_, stage_, pool_);
  Matrix<float> hidden = CloneMatrix(stage_.input);
  EXPECT_EQ(StageModel(shape_, stage_.parameters, pool_)
                .RunForward(stage_.batch, hidden.view(), nullptr, pool_),
            expected.loss);
  EXPECT_EQ(ComputeMatrixDigest(hidden), ComputeMatrixDigest(expected.output));
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, StageModelTest,
    testing::Combine(testing::Values(Case{CreateShape(8, 2, 3, 1, true, true), 2},
                                     Case{CreateShape(20, 2, 45, 2, true, true), 3},
                                     Case{CreateShape(12, 1, 150, 1, false, false), 1},
                                     Case{CreateShape(132, 1, 9, 1, true, false), 1},
                                     Case{CreateShape(64, 2, 16, 1, false, true), 1},
                                     Case{CreateShape(6, 1, 300, 0, true, true), 1},
                                     Case{CreateShape(6, 1, 5, 0, false, false), 1}),
                     ListFormats()));

std::vector<Case> ListFeatureCases() {
  const std::vector<std::function<void(StageShape&)>> modifiers = {
      [](StageShape& shape) { shape.key_value_head_count = 2; },
      [](StageShape& shape) { shape.key_value_head_count = 1; },
      [](StageShape& shape) { shape.head_size = 16; },
      [](StageShape& shape) { shape.has_qk_norm = true; },
      [](StageShape& shape) { shape.has_qkv_bias = true; },
      [](StageShape& shape) { shape.has_output_bias = true; },
      [](StageShape& shape) { shape.rope_scaling = {.factor = 8, .original_length = 16}; },
      [](StageShape& shape) { shape.z_loss = 0.1; },
      EnableShortDocuments,
      [](StageShape& shape) {
        EnableAttentionFeatures(shape);
        shape.layer_count = 2;
        shape.document_end_token = 3;
        shape.has_embedding = false;
      }};
  std::vector<Case> cases;
  cases.reserve(modifiers.size());
  for (const auto& modifier : modifiers) cases.push_back({CreateModifiedShape(modifier), 2});
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Features, StageModelTest,
                         testing::Combine(testing::ValuesIn(ListFeatureCases()), ListFormats()));

// Doubling the rounding error of some products at most doubles that of the results.
TEST(Int7ModelTest, HasAtMostTwiceTheErrorOfInt8WithSameBitsEverywhere) {
  StageShape shape = SetFormat(CreateShape(132, 2, 70, 1, false, true), NumberFormat::kInt8);
  shape.has_qkv_bias = shape.has_output_bias = true;
  const RandomStage stage(shape, 2);
  ThreadPool serial_pool;
  const ReferenceResult expected = RunReferenceModel(
      shape, stage.parameters, stage.batch, stage.input.span(), stage.output_gradient.span());
  const auto measure_errors = [&] {
    StageResult actual = RunStage(shape, stage, serial_pool);
    std::vector errors = {ComputeRelativeError(actual.output.span(), expected.output)};
    for (size_t i = 0; i < actual.parameter_gradients.size(); ++i) {
      for (float& value : actual.parameter_gradients[i]) value /= kLossScale;
      errors.push_back(
          ComputeRelativeError(actual.parameter_gradients[i], expected.parameter_gradients[i]));
    }
    return errors;
  };
  const std::vector<double> int8_errors = measure_errors();
  shape.has_int7_products = true;
  const std::vector<double> int7_errors = measure_errors();
  EXPECT_NE(int7_errors, int8_errors);
  for (size_t i = 0; i < int7_errors.size(); ++i)
    EXPECT_LT(int7_errors[i], 2 * int8_errors[i]) << i;
  ExpectSameBitsEverywhere(
      [&](ThreadPool& pool) { return RunStage(shape, stage, pool).ComputeResultDigest(); });
}

class WholeModelTest : public testing::TestWithParam<NumberFormat> {
 protected:
  const StageShape shape_ = SetFormat(CreateShape(16, 2, 70, 1, true, true), GetParam());
  RandomStage stage_{shape_, 1};
  ThreadPool pool_;
};

TEST_P(WholeModelTest, LogitsOfPrefixEqualThoseOfWholeSequence) {
  const StageModel model(shape_, stage_.parameters, pool_);
  const auto compute_logits = [&](size_t length, size_t position) {
    Matrix<float> hidden(length, shape_.hidden_size);
    Matrix<float> logits(1, shape_.vocab_size);
    ModelActivations cache;
    model.ExtendSequence(0, stage_.batch.inputs.first(length), hidden.view(), cache, pool_);
    model.ComputeLogits(hidden.view().SliceRows(position, 1), logits.view(), pool_);
    return logits;
  };
  double loss = 0;
  for (size_t position = 0; position < shape_.sequence_length; ++position) {
    const Matrix<float> logits = compute_logits(position + 1, position);
    EXPECT_EQ(ComputeMatrixDigest(logits),
              ComputeMatrixDigest(compute_logits(shape_.sequence_length, position)));
    double sum = 0;
    for (const float logit : logits.span()) sum += std::exp(logit);
    loss += std::log(sum) - logits(0, stage_.batch.targets[position]);
  }
  EXPECT_NEAR(RunStage(shape_, stage_, pool_).loss, loss, 1e-3);
}

TEST_P(WholeModelTest, CachedTokensGiveTheResultOfTheWholeSequence) {
  StageShape shape = SetFormat(CreateShape(16, 4, 300, 2, true, true), GetParam());
  EnableAttentionFeatures(shape);
  const RandomStage stage(shape, 1);
  ThreadPool pool(2);
  const StageModel model(shape, stage.parameters, pool);
  Matrix<float> expected(shape.sequence_length, shape.hidden_size);
  ModelActivations cache;
  model.ExtendSequence(0, stage.batch.inputs, expected.view(), cache, pool);
  for (const size_t chunk_size : {1, 7, 140}) {
    Matrix<float> hidden(shape.sequence_length, shape.hidden_size);
    for (size_t first = 0; first < shape.sequence_length; first += chunk_size) {
      const MatrixView<float> rows = hidden.view().SliceRows(first, chunk_size);
      model.ExtendSequence(first, stage.batch.inputs.subspan(first, rows.row_count), rows, cache,
                           pool);
    }
    if (chunk_size == 1) {  // A single token has its own attention kernel.
      const std::vector<double> values(expected.span().begin(), expected.span().end());
      EXPECT_LT(ComputeRelativeError(hidden.span(), values),
                GetParam() == NumberFormat::kInt8 ? 0.02 : 0.005);
    } else {
      EXPECT_EQ(ComputeMatrixDigest(hidden), ComputeMatrixDigest(expected)) << chunk_size;
    }
  }
}

// The logit gradients of a token add up to zero, so a component that all rows of the head share has
// no effect. It has one if the small probabilities are rounded away: the error is then 0.39.
TEST_P(WholeModelTest, InputGradientKeepsTheSmallProbabilities) {
  StageShape shape = SetFormat(CreateShape(16, 2, 20, 0, false, true), GetParam());
  shape.vocab_size = 4096;
  RandomStage stage(shape, 1);
  for (float& value : stage.tensors.back().span()) value = 0.05F * value + 0.05F;
  const ReferenceResult expected = RunReferenceModel(
      shape, stage.parameters, stage.batch, stage.input.span(), stage.output_gradient.span());
  Matrix<float> gradient = RunStage(shape, stage, pool_).input_gradient;
  for (float& value : gradient.span()) value /= kLossScale;
  EXPECT_LT(ComputeRelativeError(gradient.span(), expected.input_gradient),
            GetParam() == NumberFormat::kInt8 ? 0.04 : 0.03);
}

TEST_P(WholeModelTest, SampledAttentionOfDocumentsHasSameBitsEverywhere) {
  StageShape shape = SetFormat(CreateShape(24, 4, 450, 2, true, false), GetParam());
  EnableAttentionFeatures(shape);
  shape.vocab_size = 300;
  shape.document_end_token = 3;
  const RandomStage stage(shape, 3);
  const Digest exact_digest = RunStage(shape, stage, pool_).ComputeResultDigest();
  shape.is_backward_sampled = true;
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    const Digest digest = RunStage(shape, stage, pool).ComputeResultDigest();
    EXPECT_NE(digest, exact_digest);
    return digest;
  });
}

// With equal draws, the errors of equal sequences would add up instead of averaging out.
TEST_P(WholeModelTest, EqualSequencesDrawDifferentQueries) {
  constexpr size_t kLength = 384;
  StageShape shape = SetFormat(CreateShape(16, 1, kLength, 1, false, false), GetParam());
  RandomStage stage(shape, 2);
  for (Matrix<float>* const rows : {&stage.input, &stage.output_gradient}) {
    CopyMatrix<float>(rows->view().SliceRows(0, kLength), rows->view().SliceRows(kLength, kLength));
  }
  for (const bool is_sampled : {false, true}) {
    shape.is_backward_sampled = is_sampled;
    const StageResult result = RunStage(shape, stage, pool_);
    const std::span<const float> gradient = result.input_gradient.span();
    EXPECT_EQ(
        std::ranges::equal(gradient.first(gradient.size() / 2), gradient.last(gradient.size() / 2)),
        !is_sampled);
  }
}

TEST_P(WholeModelTest, ActivationSizesCountAttentionSamplers) {
  StageShape shape = SetFormat(CreateShape(8, 2, 2200, 1, false, false), GetParam());
  const RandomStage stage(shape, 2);
  const auto measure_uncounted_bytes = [&] {
    const StageModel model(shape, stage.parameters, pool_);
    Matrix<float> hidden = CloneMatrix(stage.input);
    ModelActivations activations;
    model.RunForward(stage.batch, hidden.view(), &activations, pool_);
    const size_t used_bytes = GetBlockCache().GetUsedBytes();
    activations = {};
    return static_cast<int64_t>(used_bytes - GetBlockCache().GetUsedBytes()) -
           static_cast<int64_t>(
               ComputeActivationSizes(shape, stage.token_count).after_forward_bytes);
  };
  const int64_t exact_bytes = measure_uncounted_bytes();
  shape.is_backward_sampled = true;
  EXPECT_EQ(measure_uncounted_bytes(), exact_bytes);
}

TEST_P(WholeModelTest, SampledLogitsChangeOnlyTheGradientsAndFollowTheStream) {
  StageShape shape = SetFormat(CreateShape(37, 2, 150, 0, false, true), GetParam());
  shape.vocab_size = 1031;
  RandomStage stage(shape, 2);
  const StageResult exact = RunStage(shape, stage, pool_);
  shape.is_backward_sampled = true;
  const StageResult sampled = RunStage(shape, stage, pool_);
  EXPECT_EQ(sampled.loss, exact.loss);
  for (size_t i = 0; i < exact.parameter_gradients.size(); ++i) {
    EXPECT_LT(ComputeRelativeError(sampled.parameter_gradients[i], exact.parameter_gradients[i]),
              0.15);
  }
  EXPECT_LT(ComputeRelativeError(sampled.input_gradient.span(), exact.input_gradient.span()), 0.15);
  ExpectSameBitsEverywhere(
      [&](ThreadPool& pool) { return RunStage(shape, stage, pool).ComputeResultDigest(); });
  stage.batch.sampling_stream = RandomStream{1};
  EXPECT_NE(RunStage(shape, stage, pool_).ComputeResultDigest(), sampled.ComputeResultDigest());
}

TEST_P(WholeModelTest, RefusesTokenOutsideVocabulary) {
  for (uint32_t* token : {&stage_.tokens.front(), &stage_.tokens.back()}) {
    *token = 37;
    EXPECT_THAT([&] { RunStage(shape_, stage_, pool_); },
                ThrowsMessage<Error>(HasSubstr("token ID 37 is outside the vocabulary")));
    *token = 0;
  }
}

TEST_P(WholeModelTest, NonFiniteParameterReachesLoss) {
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (Matrix<float>& tensor : stage_.tensors) {
      float& parameter = tensor(&tensor == stage_.tensors.data() ? stage_.tokens[5] : 0, 1);
      const float original = std::exchange(parameter, std::numeric_limits<float>::quiet_NaN());
      EXPECT_TRUE(std::isnan(RunStage(shape_, stage_, pool_).loss));
      parameter = original;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, WholeModelTest, ListFormats());

}  // namespace
}  // namespace farpipe
