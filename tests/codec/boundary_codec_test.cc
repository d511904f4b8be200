#include "codec/boundary_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <numeric>

#include "codec/codec_version.h"
#include "codec/envelope.h"
#include "codec/test_boundary.h"
#include "kernels/bf16.h"
#include "support/expect_error.h"

namespace farpipe {
namespace {

constexpr PipelineShape kShape{.stage_count = 2,
                               .hidden_size = 24,
                               .vocab_size = 100,
                               .microbatch_count = 4,
                               .microbatch_size = 2,
                               .sequence_length = 32};

CompressionSettings CreateSettings(const char* quantizer, double bits) {
  return {.defaults = {.ratio = 8, .quantizer = quantizer, .rank = 8, .bits = bits}};
}

Bytes CopyBytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

class BoundaryCodecTest : public testing::Test {
 protected:
  BoundaryCodecTest() {
    boundary_.RunSteps(3, 0.01);
    exchange_ = boundary_.RunMicrobatch(boundary_.DrawActivations(), boundary_.DrawGradient());
  }

  void DecodeActivations(ByteSpan message, const CodecPtr& version,
                         MessageKind kind = MessageKind::kActivation, int microbatch = 0) {
    boundary_.codec.DecodeActivations(version, kind, boundary_.step, Microbatch(microbatch),
                                      message, boundary_.pool);
  }

  TestBoundary boundary_{kShape, CreateSettings("transform", 4)};
  Exchange exchange_;
};

TEST_F(BoundaryCodecTest, RefusesEveryDamagedOrTruncatedMessage) {
  const Bytes message = CopyBytes(exchange_.encoded.message.span());
  for (size_t i = 0; i < message.size(); ++i) {
    Bytes damaged = message;
    damaged[i] ^= 1U << (i % 8);
    EXPECT_THROW(DecodeActivations(damaged, boundary_.GetVersion()), RefusalError) << i;
    EXPECT_THROW(DecodeActivations(ByteSpan(message).first(i), boundary_.GetVersion()),
                 RefusalError);
  }
}

TEST(BoundaryFormatTest, Int8RoundsOnlyTheGradients) {
  const auto run_microbatch = [](NumberFormat format) {
    TestBoundary boundary(kShape, CreateSettings("transform", 6), 1, format);
    return boundary.RunMicrobatch(boundary.DrawActivations(), boundary.DrawGradient());
  };
  const Exchange expected = run_microbatch(NumberFormat::kBf16);
  const Exchange actual = run_microbatch(NumberFormat::kInt8);
  EXPECT_TRUE(std::ranges::equal(actual.decoded.hidden.span(), expected.decoded.hidden.span()));
  EXPECT_FALSE(std::ranges::equal(actual.gradient.span(), expected.gradient.span()));
  EXPECT_LT(ComputeRelativeError(actual.gradient, expected.gradient), 0.05 * 0.05);
}

TEST_F(BoundaryCodecTest, RefusesAnotherVersionOfTheSameStep) {
  TestBoundary diverged(kShape, CreateSettings("transform", 4));
  diverged.RunSteps(3, 0.02);
  EXPECT_EQ(GetMessageCodecDigest(exchange_.encoded.message.span()),
            ComputeDigest(GetCodecBytes(*boundary_.GetVersion()).span()));
  EXPECT_ERROR(RefusalError,
               DecodeActivations(exchange_.encoded.message.span(), diverged.GetVersion()),
               "its codec digest is");
  const Exchange other =
      diverged.RunMicrobatch(diverged.DrawActivations(), diverged.DrawGradient());
  EXPECT_ERROR(RefusalError,
               boundary_.codec.DecodeGradient(*exchange_.encoded.pass,
                                              other.gradient_message.span(), boundary_.pool),
               "its codec digest is");
}

TEST_F(BoundaryCodecTest, RefusesAMessageWithAnotherAddress) {
  const ByteSpan message = exchange_.encoded.message.span();
  const CodecPtr version = boundary_.GetVersion();
  EXPECT_ERROR(RefusalError, DecodeActivations(message, version, MessageKind::kActivation, 1),
               "its microbatch is 0, expected 1");
  EXPECT_ERROR(RefusalError, DecodeActivations(message, version, MessageKind::kValidation),
               "its kind is");
  EXPECT_ERROR(RefusalError, DecodeActivations(exchange_.gradient_message.span(), version),
               "its kind is");
  boundary_.FinishStep(exchange_, 0.01);
  EXPECT_ERROR(RefusalError, DecodeActivations(message, boundary_.GetVersion()),
               "its step is 4, expected 5");
  EXPECT_ERROR(RefusalError, DecodeActivations(message, version),
               "version of step 4 for a message of step 5");
}

TEST_F(BoundaryCodecTest, RefusesAVersionOfAnotherRunBoundaryOrStep) {
  const SharedBytes bytes = GetCodecBytes(*boundary_.GetVersion());
  const BoundaryLayout& layout = boundary_.codec.layout();
  EXPECT_ERROR(RefusalError,
               BoundaryCodec(kShape, layout, Digest{9, 9}, Stage(0), 7)
                   .DecodeVersion(boundary_.step, bytes, boundary_.pool),
               "its run ID is");
  EXPECT_ERROR(RefusalError,
               BoundaryCodec(kShape, layout, TestBoundary::kRunId, Stage(1), 7)
                   .DecodeVersion(boundary_.step, bytes, boundary_.pool),
               "its boundary is 0, expected 1");
  EXPECT_ERROR(RefusalError,
               boundary_.codec.DecodeVersion(boundary_.step + 1, bytes, boundary_.pool),
               "its step is");
}

TEST_F(BoundaryCodecTest, RefusesAVersionWhoseProjectorIsSingular) {
  Bytes bytes = CopyBytes(GetCodecBytes(*boundary_.GetVersion()).span());
  std::fill(bytes.begin() + kEnvelopeSizeBytes, bytes.end(), 0);
  SealEnvelope(bytes);
  EXPECT_ERROR(RefusalError,
               boundary_.codec.DecodeVersion(boundary_.step, SharedBytes(bytes), boundary_.pool),
               "max|A^T A - I|");
}

TEST_F(BoundaryCodecTest, RefusesATokenOutsideTheVocabulary) {
  Bytes message = CopyBytes(exchange_.encoded.message.span());
  message[kEnvelopeSizeBytes] |= 0x7f;
  SealEnvelope(message);
  EXPECT_ERROR(RefusalError, DecodeActivations(message, boundary_.GetVersion()), "token 127");
}

TEST_F(BoundaryCodecTest, RefusesFeedbackOfAnotherStep) {
  const Bytes stale = boundary_.feedback;
  boundary_.FinishStep(exchange_, 0.01);
  boundary_.feedback = stale;
  EXPECT_ERROR(RefusalError, boundary_.RunSteps(1, 0.01), "refused the feedback of step 4");
}

TEST_F(BoundaryCodecTest, NamesTheStageAndMicrobatchOfANonFiniteValue) {
  Matrix<float> values = boundary_.DrawActivations();
  values(5, 3) = std::numeric_limits<float>::quiet_NaN();
  EXPECT_THROW(boundary_.RunMicrobatch(values, boundary_.DrawGradient()), NonFiniteError);
  EXPECT_ERROR(NonFiniteError, boundary_.RunMicrobatch(boundary_.DrawActivations(), values),
               "stage 1 produced a non-finite or overflowing gradient in step 4, microbatch 0");
}

TEST_F(BoundaryCodecTest, DamagedProjectorIsNeverLoadedOrSaved) {
  constexpr size_t kProjectorOffset = 24;
  Bytes bytes = CopyBytes(GetCodecStateBytes(*boundary_.state));
  float element = 0;
  std::memcpy(&element, &bytes[kProjectorOffset], sizeof(element));
  element += 1e-4F;
  std::memcpy(&bytes[kProjectorOffset], &element, sizeof(element));
  EXPECT_ERROR(Error, boundary_.codec.DecodeState(bytes, boundary_.pool), "is not orthonormal");
  EXPECT_ERROR(Error, boundary_.codec.CreateInitialState(boundary_.pool, bytes),
               "is not orthonormal");
  EXPECT_THROW(boundary_.FinishStep(exchange_, std::numeric_limits<double>::infinity()), Error);
}

TEST(CodecStateTest, ResumesIdenticallyFromItsBytesAtEveryStep) {
  for (const int update_delay : {0, 1}) {
    PipelineShape shape = kShape;
    shape.update_delay = update_delay;
    TestBoundary unbroken(shape, CreateSettings("transform_rvq", 2));
    TestBoundary resumed(shape, CreateSettings("transform_rvq", 2));
    for (int i = 0; i < 6; ++i) {
      const ByteSpan bytes = GetCodecStateBytes(*resumed.state);
      EXPECT_LE(bytes.size(), resumed.codec.GetStateSizeBytes());
      EXPECT_THROW(resumed.codec.DecodeState(bytes.first(bytes.size() - 1), resumed.pool), Error);
      resumed.state = resumed.codec.DecodeState(bytes, resumed.pool);
      const Step last_step = unbroken.step + update_delay;
      const CodecPtr announced = GetCodecVersion(*unbroken.state, last_step);
      unbroken.RunSteps(1, 0.01);
      resumed.RunSteps(1, 0.01);
      EXPECT_EQ(CopyBytes(GetCodecStateBytes(*resumed.state)),
                CopyBytes(GetCodecStateBytes(*unbroken.state)));
      if (update_delay == 0) continue;
      EXPECT_EQ(GetCodecDigest(*resumed.GetVersion()), GetCodecDigest(*announced));
    }
  }
}

// The loss is the energy outside the subspace, up to a constant: -|X A|^2 / 2 has the gradient -X
// with respect to X'. This holds only if both terms are rotated back from the quantizers' axes.
TEST(CodecLearningTest, ProjectorFindsThePrincipalSubspaceWithEveryKindOfAxes) {
  for (const auto& [quantizer, bits] : {std::pair{"bf16", 16}, {"scalar", 8}, {"transform", 6}}) {
    TestBoundary boundary(kShape, CreateSettings(quantizer, bits));
    std::vector<double> retained;
    for (int i = 0; i < 300; ++i) {
      const Matrix<float> hidden = boundary.DrawActivations();
      Matrix<float> gradient = CopyMatrix(hidden);
      for (float& value : gradient.span()) value *= -1e-6F;
      boundary.FinishStep(boundary.RunMicrobatch(hidden, gradient), 0.01);
      retained.push_back(GetCodecMetrics(*boundary.state).at("retained_energy"));
      ASSERT_LT(GetCodecMetrics(*boundary.state).at("orthogonality_error"), 2e-7);
    }
    // The best 8 of the source's 24 axes hold 0.73 of its energy.
    EXPECT_LT(retained.front(), 0.5) << quantizer;
    EXPECT_GT(std::accumulate(retained.end() - 20, retained.end(), 0.0) / 20, 0.69) << quantizer;
  }
}

// Every row is in the sample of exactly one of `interval` consecutive microbatches.
TEST(CodecLearningTest, SampledProjectorTermsAverageToTheWholeTerm) {
  constexpr int kInterval = 4;
  const auto compute_mean_terms = [](int interval) {
    CompressionSettings settings = CreateSettings("bf16", 16);
    settings.projector_row_interval = interval;
    TestBoundary boundary(kShape, settings);
    Matrix<float> means =
        CreateZeroMatrix(2, boundary.GetVersion()->GetBasis(kForward).span().size());
    for (Microbatch microbatch; microbatch < Microbatch(kInterval); ++microbatch) {
      const Exchange exchange =
          boundary.RunMicrobatch(boundary.DrawActivations(), boundary.DrawGradient(), microbatch);
      const std::array terms = {
          boundary.codec.ComputeOwnerTerms(*exchange.encoded.pass, boundary.pool),
          boundary.codec.ComputeReceiverTerms(*exchange.decoded.pass, boundary.pool)};
      for (const DirectionIndex index : kDirectionIndices) {
        AddScaledRow(terms.at(index).back().data(), 1.0F / kInterval,
                     means.view().GetRowSpan(index));
      }
    }
    return means;
  };
  EXPECT_LT(ComputeRelativeError(compute_mean_terms(kInterval), compute_mean_terms(1)), 1e-10);
}

TEST(CodecLearningTest, AxisAlignedProjectorStartsWithTheFirstCoordinates) {
  CompressionSettings settings = CreateSettings("bf16", 16);
  settings.axis_aligned = true;
  TestBoundary boundary(kShape, settings);
  const Matrix<float> hidden = boundary.DrawActivations();
  const Exchange exchange = boundary.RunMicrobatch(hidden, boundary.DrawGradient());
  for (size_t column = 0; column < hidden.column_count(); ++column) {
    const float expected = column < 8 ? ConvertToFloat(RoundToBf16(hidden(5, column))) : 0;
    EXPECT_EQ(exchange.decoded.hidden(5, column), expected) << column;
  }
}

TEST(CodecLearningTest, FixedProjectorNeverMoves) {
  CompressionSettings settings = CreateSettings("scalar", 4);
  settings.learn_projector = false;
  TestBoundary boundary(kShape, settings);
  const CodecPtr first = boundary.GetVersion();
  boundary.RunSteps(4, 0.01);
  EXPECT_EQ(CopyBytes(AsBytes(GetProjector(*boundary.GetVersion()))),
            CopyBytes(AsBytes(GetProjector(*first))));
}

// With the loss |X' - X|^2 / 2 inside the subspace, scaling X by 1 + e scales the loss by (1 + e)^2
// through the step alone. The gradient must say so: <dX, X> = 2 * loss.
TEST(CodecLearningTest, GradientIncludesTheDependenceOfTheStepOnTheActivations) {
  for (const char* quantizer : {"scalar", "transform", "rvq"}) {
    PipelineShape shape = kShape;
    shape.sequence_length = 512;
    TestBoundary boundary(shape, {.defaults = {8, quantizer, shape.hidden_size, 4, "bf16", 16}});
    const Matrix<float> hidden = boundary.DrawActivations();
    Matrix<float> noise = std::move(boundary.RunMicrobatch(hidden, hidden).decoded.hidden);
    for (size_t i = 0; i < noise.span().size(); ++i) noise.span()[i] -= hidden.span()[i];
    const Exchange exchange = boundary.RunMicrobatch(hidden, noise);
    const double added =
        ComputeInnerProduct(exchange.gradient, hidden) - ComputeInnerProduct(noise, hidden);
    EXPECT_NEAR(added / ComputeInnerProduct(noise, noise), 1, 0.05) << quantizer;
  }
}

TEST(UncompressedBoundaryTest, SendsPlainBf16) {
  TestBoundary boundary(kShape, {.defaults = {.ratio = 1}});
  boundary.RunSteps(2, 0.01);
  const Matrix<float> hidden = boundary.DrawActivations();
  const Matrix<float> gradient = boundary.DrawGradient();
  const Exchange exchange = boundary.RunMicrobatch(hidden, gradient);
  for (size_t i = 0; i < hidden.span().size(); ++i) {
    ASSERT_EQ(exchange.decoded.hidden.span()[i], ConvertToFloat(RoundToBf16(hidden.span()[i])));
    ASSERT_EQ(exchange.gradient.span()[i], ConvertToFloat(RoundToBf16(gradient.span()[i])));
  }
  EXPECT_EQ(exchange.decoded.tokens, boundary.tokens);
  EXPECT_EQ(GetCodecBytes(*boundary.GetVersion()).size(), kEnvelopeSizeBytes);
  EXPECT_TRUE(boundary.codec.ListOwnerTerms().empty());
}

}  // namespace
}  // namespace farpipe
