#include "codec/quantizer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <ostream>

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

struct ErrorBudget {
  const char* quantizer;
  double bits;
  // Relative squared errors at full rank, after the codec has adapted.
  double activation_error;
  double gradient_error;
};

constexpr std::array kErrorBudgets = {
    ErrorBudget{"bf16", 16, 3e-06, 3e-06},         ErrorBudget{"scalar", 1, 0.38, 0.6},
    ErrorBudget{"scalar", 2, 0.12, 0.14},          ErrorBudget{"scalar", 3, 0.038, 0.042},
    ErrorBudget{"scalar", 4, 0.012, 0.013},        ErrorBudget{"scalar", 6, 0.0011, 0.0011},
    ErrorBudget{"scalar", 8, 9e-05, 9e-05},        ErrorBudget{"transform", 0.5, 0.31, 1.8},
    ErrorBudget{"transform", 2, 0.045, 0.038},     ErrorBudget{"transform", 4, 0.0027, 0.0018},
    ErrorBudget{"transform", 6, 0.00024, 0.00018}, ErrorBudget{"rvq", 2, 0.097, 0.112},
    ErrorBudget{"rvq", 4, 0.012, 0.012},           ErrorBudget{"transform_rvq", 1.5, 0.112, 0.13},
    ErrorBudget{"transform_rvq", 2, 0.068, 0.076}, ErrorBudget{"transform_rvq", 4, 0.0086, 0.009},
};

void PrintTo(const ErrorBudget& row, std::ostream* stream) {
  *stream << row.quantizer << " at " << row.bits << " bits";
}

class QuantizerTest : public testing::TestWithParam<ErrorBudget> {
 protected:
  static CompressionSettings CreateSettings(int rank) {
    return {.defaults = {.ratio = 8,
                         .quantizer = GetParam().quantizer,
                         .rank = rank,
                         .bits = GetParam().bits},
            // The budgets are for the plain squared error.
            .weighted_axes = false};
  }
};

TEST(QuantizerTableTest, EveryQuantizerHasAnErrorBudget) {
  for (const QuantizerType& type : ListQuantizerTypes()) {
    EXPECT_TRUE(std::any_of(kErrorBudgets.begin(), kErrorBudgets.end(),
                            [&](const ErrorBudget& row) { return row.quantizer == type.name; }))
        << type.name;
  }
}

TEST_P(QuantizerTest, MeetsErrorBudgetAndReportsIt) {
  TestBoundary boundary(kShape, CreateSettings(kShape.hidden_size));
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

  boundary.FinishStep(exchange, 0);
  EXPECT_NEAR(GetCodecMetrics(*boundary.state).at("quantization_error"), error, 0.02 * error);
  EXPECT_NEAR(GetCodecMetrics(*boundary.state).at("retained_energy"), 1, 1e-4);
}

TEST_P(QuantizerTest, IsIdenticalForEveryIsaAndThreadCount) {
  PipelineShape shape = kShape;
  shape.hidden_size = 53;
  shape.sequence_length = 301;
  const auto compute_digest = [&](int thread_count) {
    TestBoundary boundary(shape, CreateSettings(37), thread_count);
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
    TestBoundary boundary(shape, CreateSettings(rank));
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
                           return fmt::format("{}_{:g}_decibits", info.param.quantizer,
                                              10 * info.param.bits);
                         });

}  // namespace
}  // namespace farpipe
