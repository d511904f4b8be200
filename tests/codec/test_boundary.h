#pragma once

// Synthetic boundary traffic and a driver for both ends of one boundary, shared by the codec's
// tests and its benchmark.

#include <cmath>
#include <utility>
#include <vector>

#include "base/random.h"
#include "codec/boundary_codec.h"
#include "codec/matrix_util.h"
#include "optimizer/stiefel.h"

namespace farpipe {

// Draws rows whose variance falls as 1 / k along hidden axes, with a common offset and with row
// norms that spread over `octave_spread` octaves, as activations and gradients do.
class CorrelatedSource {
 public:
  CorrelatedSource(size_t column_count, uint64_t seed, float scale, float octave_spread)
      : seed_(seed), scale_(scale), octave_spread_(octave_spread) {
    ThreadPool pool;
    axes_ = CreateRandomOrthonormal(column_count, column_count, {seed}, pool);
  }

  Matrix<float> DrawRows(size_t row_count, uint64_t index) const {
    const RandomStream random{seed_, index};
    Matrix<float> latent(row_count, axes_.column_count());
    uint64_t counter = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const float factor = scale_ * std::exp2(octave_spread_ * random.GetNormal(counter++));
      for (size_t k = 0; k < latent.column_count(); ++k) {
        latent(row, k) =
            factor * random.GetNormal(counter++) / std::sqrt(static_cast<float>(k + 1));
      }
      latent(row, 0) += scale_ / 2;
    }
    ThreadPool pool;
    return ComputeProduct(latent, Transpose(axes_), pool);
  }

 private:
  uint64_t seed_;
  float scale_;
  float octave_spread_;
  Matrix<float> axes_;
};

// Everything that one microbatch produces at both ends.
struct Exchange {
  EncodedActivations encoded;
  DecodedActivations decoded;
  SharedBytes gradient_message;
  Matrix<float> gradient;
};

struct TestBoundary {
  static constexpr Digest kRunId{1, 2};

  TestBoundary(const PipelineShape& pipeline_shape, const CompressionSettings& settings,
               int thread_count = 1, NumberFormat model_format = NumberFormat::kBf16)
      : shape(pipeline_shape),
        pool(thread_count),
        codec(shape, ResolveCompression(settings, shape).boundaries.at(0), kRunId, Stage(0), 7,
              model_format),
        state(codec.CreateInitialState(pool)),
        feedback(codec.EncodeFeedback(Step(0), {})) {
    const RandomStream random{3};
    for (int i = 0; i < shape.GetTokenCount(); ++i) {
      tokens.push_back(static_cast<int32_t>(random.GetBelow(i, shape.vocab_size)));
    }
  }

  CodecPtr GetVersion() const { return GetCodecVersion(*state, step); }

  // The receiver uses its own copy of the version, decoded from bytes.
  Exchange RunMicrobatch(const Matrix<float>& hidden, const Matrix<float>& gradient,
                         Microbatch microbatch = {}) {
    Exchange exchange;
    exchange.encoded = codec.EncodeActivations(GetVersion(), MessageKind::kActivation, step,
                                               microbatch, tokens, hidden.span(), pool);
    exchange.decoded = codec.DecodeActivations(
        codec.DecodeVersion(step, GetCodecBytes(*GetVersion()), pool), MessageKind::kActivation,
        step, microbatch, exchange.encoded.message.span(), pool);
    exchange.gradient_message = codec.EncodeGradient(*exchange.decoded.pass, gradient.span(), pool);
    exchange.gradient =
        codec.DecodeGradient(*exchange.encoded.pass, exchange.gradient_message.span(), pool);
    return exchange;
  }

  // Ends the step as if every microbatch had equalled this one.
  void FinishStep(const Exchange& exchange, double projector_rate) {
    const auto sum_terms = [&](Terms terms) {
      for (std::vector<float>& term : terms) {
        for (float& value : term) value *= static_cast<float>(shape.microbatch_count);
      }
      return terms;
    };
    state =
        codec.UpdateState(*state, sum_terms(codec.ComputeOwnerTerms(*exchange.encoded.pass, pool)),
                          feedback, projector_rate, pool);
    feedback = codec.EncodeFeedback(
        step, sum_terms(codec.ComputeReceiverTerms(*exchange.decoded.pass, pool)));
    ++step;
  }

  Matrix<float> DrawActivations() const {
    return activation_source.DrawRows(shape.GetRowCount(), step.value());
  }
  Matrix<float> DrawGradient() const {
    return gradient_source.DrawRows(shape.GetRowCount(), step.value());
  }

  void RunSteps(int step_count, double projector_rate) {
    for (int i = 0; i < step_count; ++i) {
      FinishStep(RunMicrobatch(DrawActivations(), DrawGradient()), projector_rate);
    }
  }

  PipelineShape shape;
  ThreadPool pool;
  BoundaryCodec codec;
  CodecStatePtr state;
  Bytes feedback;
  Step step{1};  // The next step.
  std::vector<int32_t> tokens;
  CorrelatedSource activation_source{static_cast<size_t>(shape.hidden_size), 1, 1.0F, 0.25F};
  CorrelatedSource gradient_source{static_cast<size_t>(shape.hidden_size), 2, 1e-7F, 0.75F};
};

inline double ComputeInnerProduct(const Matrix<float>& left, const Matrix<float>& right) {
  double sum = 0;
  for (size_t i = 0; i < left.span().size(); ++i) {
    sum += static_cast<double>(left.span()[i]) * right.span()[i];
  }
  return sum;
}

// Returns |actual - expected|^2 / |expected|^2.
inline double ComputeRelativeError(const Matrix<float>& actual, const Matrix<float>& expected) {
  const double energy = ComputeInnerProduct(expected, expected);
  return (ComputeInnerProduct(actual, actual) - 2 * ComputeInnerProduct(actual, expected) +
          energy) /
         energy;
}

}  // namespace farpipe
