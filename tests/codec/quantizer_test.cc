#include "codec/quantizer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <ostream>

#include "codec/codec_version.h"
#include "codec/test_boundary.h"
#include "kernels/isa.h"

namespace farpipe {
namespace {

constexpr PipelineShape kShape{.stage_count = 2,
                               .hidden_size = 64,
                               .vocab_size = 1000,
                               .microbatch_count = 4,
                               .microbatch_size = 2,
                               .sequence_length = 512};

enum class Variant {
  kSubspace,    // The default in a bf16 run. Only the last variant has unit slope.
  kInt8,        // The default in an int8 run.
  kStandard,    // The standard model of release 0.3.1.
  kUnweighted,  // The code of release 0.1.0.
  kUnitSlope,   // The default of a standard model.
};
constexpr std::array kVariantNames = {"subspace", "int8", "standard", "unweighted", "slope"};

struct ErrorBudget {
  const char* quantizer;
  double bits;
  // Relative squared errors at full rank, after the codec has adapted.
  double activation_error;
  double gradient_error;
  Variant variant = Variant::kSubspace;
};

constexpr auto kErrorBudgets = std::to_array<ErrorBudget>({
    {"bf16", 16, 3e-06, 3e-06},
    {"scalar", 1, 0.38, 0.6},
    {"scalar", 2, 0.12, 0.14},
    {"scalar", 3, 0.038, 0.042},
    {"scalar", 4, 0.012, 0.013},
    {"scalar", 6, 0.0011, 0.0011},
    {"scalar", 8, 9e-05, 9e-05},
    {"transform", 0.5, 0.31, 1.8, Variant::kUnweighted},
    {"transform", 2, 0.045, 0.038, Variant::kUnweighted},
    {"transform", 4, 0.0027, 0.0018, Variant::kUnweighted},
    {"transform", 6, 0.00024, 0.00018, Variant::kUnweighted},
    // Axis weights and error diffusion raise the plain squared error, and lower the part of it that
    // affects the loss (standard_model_test.cc).
    {"transform", 0.5, 0.34, 1.8},
    {"transform", 2, 0.054, 0.038},
    {"transform", 4, 0.0034, 0.0018},
    {"transform", 6, 0.00028, 0.0002},
    {"transform", 2, 0.054, 0.038, Variant::kInt8},
    {"transform", 6, 0.00028, 0.00037, Variant::kInt8},
    {"transform", 1, 0.2, 0.48, Variant::kStandard},
    {"transform", 2, 0.055, 0.045, Variant::kStandard},
    {"transform", 4, 0.0035, 0.0021, Variant::kStandard},
    {"transform", 1, 0.22, 0.48, Variant::kUnitSlope},
    {"transform", 2, 0.063, 0.045, Variant::kUnitSlope},
    {"transform", 6, 0.00029, 0.00023, Variant::kUnitSlope},
    {"rvq", 2, 0.097, 0.112},
    {"rvq", 4, 0.012, 0.012},
    {"transform_rvq", 1.5, 0.112, 0.13},
    {"transform_rvq", 2, 0.068, 0.076},
    {"transform_rvq", 4, 0.0086, 0.009},
});

void PrintTo(const ErrorBudget& row, std::ostream* stream) {
  *stream << row.quantizer << " at " << row.bits << " bits";
}

class QuantizerTest : public testing::TestWithParam<ErrorBudget> {
 protected:
  static TestBoundary CreateBoundary(const PipelineShape& shape, int rank, int thread_count = 1) {
    const ErrorBudget& row = GetParam();
    const bool has_unit_slope = row.variant == Variant::kUnitSlope;
    const bool is_standard = row.variant == Variant::kStandard || has_unit_slope;
    return {shape,
            {.defaults = {.ratio = 8, .quantizer = row.quantizer, .rank = rank, .bits = row.bits},
             .standard_model = is_standard,
             .weighted_axes = row.variant != Variant::kUnweighted,
             .error_diffusion = is_standard,
             .unit_slope = has_unit_slope},
            thread_count,
            row.variant == Variant::kInt8 ? NumberFormat::kInt8 : NumberFormat::kBf16};
  }
};

// Returns the relative squared error in the coordinates that the quantizer sees.
double ComputeCodedError(TestBoundary& boundary, const Matrix<float>& actual,
                         const Matrix<float>& expected) {
  const CodecPtr version = boundary.GetVersion();
  const auto project_rows = [&](const Matrix<float>& rows) {
    Matrix<float> values =
        ComputeProduct(rows, version->ComputeEncoder(kForward, boundary.pool), boundary.pool);
    if (const std::optional<TokenMeans>& means = version->token_means()) {
      means->AddTo(values.view(), boundary.shape.GetRowTokens(boundary.tokens), -1, boundary.pool);
    }
    return values;
  };
  return ComputeRelativeError(project_rows(actual), project_rows(expected));
}

TEST(QuantizerTableTest, EveryQuantizerHasAnErrorBudget) {
  for (const QuantizerType& type : ListQuantizerTypes()) {
    EXPECT_TRUE(std::any_of(kErrorBudgets.begin(), kErrorBudgets.end(),
                            [&](const ErrorBudget& row) { return row.quantizer == type.name; }))
        << type.name;
  }
}

TEST_P(QuantizerTest, MeetsErrorBudgetAndReportsIt) {
  TestBoundary boundary = CreateBoundary(kShape, kShape.hidden_size);
  boundary.RunSteps(24, 0);
  const Matrix<float> hidden = boundary.DrawActivations();
  const Matrix<float> gradient = boundary.DrawGradient();
  const Exchange exchange = boundary.RunMicrobatch(hidden, gradient);
  const double error = ComputeRelativeError(exchange.decoded.hidden, hidden);
  EXPECT_LE(error, GetParam().activation_error);
  EXPECT_LE(ComputeRelativeError(exchange.gradient, gradient), GetParam().gradient_error);
  EXPECT_NEAR(
      ComputeInnerProduct(exchange.gradient, gradient) / ComputeInnerProduct(gradient, gradient), 1,
      0.01 * (1 + GetParam().gradient_error))
      << "the gradient shrank";
  EXPECT_EQ(exchange.decoded.tokens, boundary.tokens);
  EXPECT_GE(exchange.encoded.message.size(),
            0.97 * static_cast<double>(boundary.codec.layout().forward.message_size_bytes));

  const double coded_error = ComputeCodedError(boundary, exchange.decoded.hidden, hidden);
  // With axis weights the products are in bf16, whose rounding the metric does not include.
  const double product_error = boundary.codec.layout().has_axis_weights ? 1e-5 : 0;
  boundary.FinishStep(exchange, 0);
  EXPECT_NEAR(GetCodecMetrics(*boundary.state).at("quantization_error"),
              coded_error - product_error, 0.02 * coded_error);
  EXPECT_NEAR(GetCodecMetrics(*boundary.state).at("retained_energy"), 1, 1e-4);
}

TEST_P(QuantizerTest, IsIdenticalForEveryIsaAndThreadCount) {
  PipelineShape shape = kShape;
  shape.hidden_size = 53;
  shape.sequence_length = 301;
  const auto compute_digest = [&](int thread_count) {
    TestBoundary boundary = CreateBoundary(shape, 37, thread_count);
    boundary.RunSteps(4, 0.01);
    const Exchange exchange =
        boundary.RunMicrobatch(boundary.DrawActivations(), boundary.DrawGradient());
    return ComputeDigest(GetCodecStateBytes(*boundary.state)) +
           ComputeDigest(AsBytes(exchange.decoded.hidden.span())) +
           ComputeDigest(AsBytes(exchange.gradient.span()));
  };
  const Digest expected = compute_digest(1);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    EXPECT_EQ(compute_digest(3), expected) << GetIsaName(isa);
  }
}

// The encoder checks the size bound itself, and throws if a message exceeds it.
TEST_P(QuantizerTest, DegenerateInputsStayFiniteAndWithinTheSizeBound) {
  const RandomStream random{5};
  const std::vector<std::function<float(size_t row, size_t column)>> patterns = {
      [](size_t, size_t) { return 0.0F; },
      [](size_t, size_t) { return 3.0F; },
      [](size_t row, size_t column) { return row + column == 0 ? 1e12F : 0.0F; },
      [&](size_t row, size_t column) { return 1e-30F * random.GetNormal(row * 64 + column); },
      [&](size_t row, size_t column) { return 1e-18F * random.GetNormal(row * 64 + column); },
      [&](size_t row, size_t column) {
        return std::ldexp(random.GetNormal(row * 64 + column),
                          static_cast<int>(random.GetBelow(row, 100)) - 60);
      },
      [&](size_t row, size_t column) {
        return std::ldexp(random.GetNormal(row * 64 + column), row % 16 == 0 ? 30 : 0);
      },
  };
  for (const auto& [row_count, rank] : {std::pair{1, 1}, {3, 5}, {40, 12}, {600, 12}}) {
    const PipelineShape shape{2, 12, 2, 1, 1, row_count};
    TestBoundary boundary = CreateBoundary(shape, rank);
    for (size_t index = 0; index < 2 * patterns.size(); ++index) {
      SCOPED_TRACE(testing::Message() << row_count << " rows, pattern " << index);
      Matrix<float> values(row_count, shape.hidden_size);
      for (size_t i = 0; i < values.span().size(); ++i) {
        values.span()[i] = patterns[index % patterns.size()](i / 12, i % 12);
      }
      const Exchange exchange = boundary.RunMicrobatch(values, values);
      const double limit = 8 * ComputeInnerProduct(values, values);
      ASSERT_LE(ComputeInnerProduct(exchange.decoded.hidden, exchange.decoded.hidden), limit);
      ASSERT_LE(ComputeInnerProduct(exchange.gradient, exchange.gradient), limit);
      boundary.FinishStep(exchange, 0.01);
    }
  }
}

// Damage is normally caught by the checksum. A faulty sender could still checksum a bad payload.
TEST_P(QuantizerTest, MalformedPayloadIsRefusedOrDecodedWithinBounds) {
  const auto quantizer =
      FindQuantizerType(GetParam().quantizer)->create({40, 12, GetParam().bits, false});
  const MatrixShape codebook_shape = quantizer->GetCodebookShape();
  Matrix<float> codebook(codebook_shape.row_count, codebook_shape.column_count);
  quantizer->InitializeCodebook(codebook.view(), {1});
  Matrix<float> values = CorrelatedSource(12, 1, 1, 1).DrawRows(40, 0);
  const QuantizerInputs inputs{.codebook = codebook.view(), .row_tokens = std::vector<int32_t>(40)};
  ThreadPool pool;
  Bytes payload;
  quantizer->Encode(values.view(), inputs, payload, pool);
  for (size_t i = 0; i < payload.size(); ++i) {
    ByteReader truncated(ByteSpan(payload).first(i));
    EXPECT_THROW(quantizer->Decode(truncated, inputs, values.view(), pool), RefusalError);
    Bytes damaged = payload;
    damaged[i] ^= 0xff;
    ByteReader reader(damaged);
    try {
      quantizer->Decode(reader, inputs, values.view(), pool);
    } catch (const RefusalError&) {
      continue;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, QuantizerTest, testing::ValuesIn(kErrorBudgets),
                         [](const testing::TestParamInfo<ErrorBudget>& info) {
                           return fmt::format(
                               "{}_{:g}_decibits_{}", info.param.quantizer, 10 * info.param.bits,
                               kVariantNames.at(static_cast<size_t>(info.param.variant)));
                         });

}  // namespace
}  // namespace farpipe
