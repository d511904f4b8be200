// How the owner's state starts and advances.

#include <algorithm>
#include <utility>

#include "codec/codec_state.h"
#include "codec/codec_version.h"
#include "codec/feedback.h"
#include "codec/matrix_util.h"
#include "codec/parameter_conversion.h"
#include "optimizer/stiefel.h"

namespace farpipe {
namespace {

constexpr float kCovarianceDecay = 0.75F;
// Added to the diagonal of a covariance with trace 1, so that it has full rank.
constexpr float kCovarianceRidge = 1e-6F;
constexpr std::array<const char*, 2> kMetricPrefixes = {"", "gradient_"};

// One step's sums for each direction, in the coordinates of that step's version.
using StepTerms = std::array<const std::vector<Matrix<float>>*, 2>;

// Returns the rotation from the projector's columns to a version's axes. The projector has moved
// since the version was made, but only by a small fraction and mostly out of its own span.
Matrix<float> ComputeRotation(const CodecParameters& parameters, const CodecVersion& version,
                              DirectionIndex index, ThreadPool& pool) {
  return ComputeProduct(Transpose(parameters.projector), version.GetBasis(index), pool);
}

// Each row was rounded relative to its own maximum, so of two mirrored elements the one in the row
// with the smaller variance is the more precise.
Matrix<float> SymmetrizeCovariance(const Matrix<float>& covariance) {
  Matrix<float> symmetric(covariance.row_count(), covariance.column_count());
  for (size_t i = 0; i < covariance.row_count(); ++i) {
    for (size_t j = 0; j <= i; ++j) {
      symmetric(i, j) = symmetric(j, i) =
          covariance(i, i) < covariance(j, j) ? covariance(i, j) : covariance(j, i);
    }
  }
  return symmetric;
}

void UpdateCovariance(Matrix<float>& average, const Matrix<float>& covariance,
                      const Matrix<float>& rotation, ThreadPool& pool) {
  const Matrix<float> rotated = ComputeProduct(
      ComputeProduct(rotation, SymmetrizeCovariance(covariance), pool), Transpose(rotation), pool);
  for (size_t i = 0; i < rotated.span().size(); ++i) {
    average.span()[i] =
        kCovarianceDecay * average.span()[i] + (1 - kCovarianceDecay) * rotated.span()[i];
  }
}

// Applies the terms of the step of `version`.
void ApplyTerms(const CodecContext& context, const CodecVersion& version, const StepTerms& terms,
                double projector_rate, CodecStateContents& state, ThreadPool& pool) {
  CodecParameters& parameters = state.parameters;
  const std::array rotations = {ComputeRotation(parameters, version, kForward, pool),
                                ComputeRotation(parameters, version, kBackward, pool)};
  Matrix<float> gradient = CreateZeroMatrix(context.hidden_size(), context.rank());
  for (const DirectionIndex index : kDirectionIndices) {
    const Direction& direction = context.directions.at(index);
    const std::vector<Matrix<float>>& sums = *terms.at(index);
    const std::string prefix = kMetricPrefixes.at(index);
    if (direction.projector_term) {
      const std::span<const float> term = sums[*direction.projector_term].span();
      for (size_t i = 0; i < term.size(); ++i) gradient.span()[i] += term[i];
    }
    if (direction.covariance_term) {
      UpdateCovariance(parameters.covariances.at(index), sums[*direction.covariance_term],
                       rotations.at(index), pool);
    }
    if (direction.codebook_term) {
      const RandomStream random{context.seed, kCodebookStream,
                                static_cast<uint64_t>(context.boundary.value()), index,
                                static_cast<uint64_t>(version.step().value())};
      state.metrics[prefix + "codebook_use"] = direction.quantizer->UpdateCodebook(
          parameters.codebooks.at(index).view(), sums[*direction.codebook_term].view(),
          version.step(), random);
    }
  }
  if (context.layout.learn_projector) {
    gradient = ComputeProduct(gradient, Transpose(rotations[kForward]), pool);
    UpdateStiefel(parameters.projector, parameters.momentum, gradient.view(), projector_rate, pool);
  }
}

void RecordMetrics(const CodecContext& context, DirectionIndex index,
                   const std::vector<Matrix<float>>& sums, CodecStateContents& state) {
  if (sums.empty()) return;
  const Matrix<float>& metrics = sums[*context.directions.at(index).metrics_term];
  const std::string prefix = kMetricPrefixes.at(index);
  state.metrics[prefix + "retained_energy"] = metrics(kRetainedEnergy, 0);
  state.metrics[prefix + "quantization_error"] = metrics(kQuantizationError, 0);
}

// Returns the rotation from the projector's columns to the axes of the next version.
Matrix<float> ChooseAxes(const CodecContext& context, const CodecStateContents& state,
                         DirectionIndex index, ThreadPool& pool) {
  const QuantizerAxes axes = context.directions.at(index).axes;
  const size_t rank = context.rank();
  if (axes == QuantizerAxes::kRandom) {
    return CreateRandomOrthonormal(rank, rank, {context.seed, kRotationStream}, pool);
  }
  if (axes == QuantizerAxes::kProjector || state.versions.empty()) {
    return CreateIdentityMatrix(rank);
  }
  // One round of orthogonal iteration per step tracks the eigenvectors. It converges slowly only
  // between axes of similar variance, whose separation would save no bits.
  Matrix<float> covariance = CopyMatrix(state.parameters.covariances.at(index));
  for (size_t i = 0; i < rank; ++i) covariance(i, i) += kCovarianceRidge;
  Matrix<float> rotation = ComputeProduct(
      covariance, ComputeRotation(state.parameters, *state.versions.back(), index, pool), pool);
  OrthonormalizeColumns(rotation.view(), pool);
  return rotation;
}

void AppendVersion(const CodecContext& context, Step step, CodecStateContents& state,
                   ThreadPool& pool) {
  VersionSource source{.projector = state.parameters.projector.view()};
  if (context.layout.IsCompressed()) {
    for (const DirectionIndex index : kDirectionIndices) {
      if (index == kForward || context.HasBackwardRotation()) {
        source.rotations.at(index) = ChooseAxes(context, state, index, pool);
      }
      source.codebooks.at(index) = state.parameters.codebooks.at(index).view();
    }
  }
  state.versions.push_back(CreateVersion(context, step, source, pool));
}

}  // namespace

CodecStatePtr BoundaryCodec::CreateInitialState(ThreadPool& pool,
                                                ByteSpan previous_run_state) const {
  const ScopedFlushToZero flush_to_zero;
  const CodecContext& context = *context_;
  CodecStateContents state{Step(0), CodecParameters::CreateZero(context)};
  if (previous_run_state.empty()) {
    // Every boundary starts with the same subspace, so that the residual stream passes through the
    // whole pipeline. Independent subspaces would each remove another share of it.
    state.parameters.projector = CreateBasisColumns(context.hidden_size(), 0, context.rank());
  } else {
    ReadSavedProjector(previous_run_state, state.parameters.projector);
  }
  for (const DirectionIndex index : kDirectionIndices) {
    context.directions.at(index).quantizer->InitializeCodebook(
        state.parameters.codebooks.at(index).view(), {context.seed, kCodebookStream});
  }
  for (Step step(1); step <= Step(1 + context.shape.update_delay); ++step) {
    AppendVersion(context, step, state, pool);
  }
  return std::make_shared<const CodecState>(context, std::move(state), pool);
}

CodecStatePtr BoundaryCodec::UpdateState(const CodecState& parent, Terms sums, ByteSpan feedback,
                                         double projector_rate, ThreadPool& pool) const {
  const ScopedFlushToZero flush_to_zero;
  const CodecContext& context = *context_;
  const CodecStateContents& previous = parent.contents();
  // A converted state has no terms of its own step, and its receiver sends the feedback of step 0.
  const std::vector<Matrix<float>> receiver_terms =
      DecodeFeedback(context, previous.is_converted ? Step(0) : previous.step, feedback);

  CodecStateContents state{.step = previous.step + 1, .versions = previous.versions};
  const auto sources = CodecParameters::ListMatrices(previous.parameters);
  const auto destinations = CodecParameters::ListMatrices(state.parameters);
  for (size_t i = 0; i < sources.size(); ++i) *destinations.at(i) = CopyMatrix(*sources.at(i));

  const std::vector<TermShape>& shapes = context.directions[kForward].terms;
  FARPIPE_CHECK(sums.size() == shapes.size());
  for (size_t i = 0; i < shapes.size(); ++i) {
    Matrix<float>& term =
        state.pending_terms.emplace_back(shapes[i].row_count, shapes[i].column_count);
    FARPIPE_CHECK(sums[i].size() == term.span().size());
    std::copy(sums[i].begin(), sums[i].end(), term.span().begin());
  }
  RecordMetrics(context, kForward, state.pending_terms, state);
  RecordMetrics(context, kBackward, receiver_terms, state);

  if (!receiver_terms.empty()) {
    ApplyTerms(context, *previous.versions.front(), {&previous.pending_terms, &receiver_terms},
               projector_rate, state, pool);
  }
  if (previous.step > Step(0)) state.versions.erase(state.versions.begin());
  AppendVersion(context, state.step + 1 + context.shape.update_delay, state, pool);
  return std::make_shared<const CodecState>(context, std::move(state), pool);
}

bool BoundaryCodec::SharesStates(const BoundaryCodec& parent) const {
  return layout() == parent.layout() &&
         context_->shape.update_delay == parent.context_->shape.update_delay;
}

CodecStatePtr BoundaryCodec::ConvertState(const BoundaryCodec& parent,
                                          const CodecState& parent_state, ThreadPool& pool) const {
  // Each version moves the quantizer's axes towards the covariance's eigenvectors.
  constexpr int kAxisIterationCount = 16;
  const ScopedFlushToZero flush_to_zero;
  const CodecContext& context = *context_;
  CodecStateContents state{.step = parent_state.contents().step,
                           .parameters = ConvertCodecParameters(context, *parent.context_,
                                                                parent_state.contents(), pool),
                           .is_converted = true};
  for (int index = 0; index < kAxisIterationCount; ++index) {
    AppendVersion(context, state.step, state, pool);
    state.versions.erase(state.versions.begin(), state.versions.end() - 1);
  }
  for (int offset = 1; offset <= 1 + context.shape.update_delay; ++offset) {
    AppendVersion(context, state.step + offset, state, pool);
  }
  return std::make_shared<const CodecState>(context, std::move(state), pool);
}

}  // namespace farpipe
