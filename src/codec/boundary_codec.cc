// The per-microbatch half of BoundaryCodec. codec_state.cc has the per-step half.

#include "codec/boundary_codec.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "codec/codec_context.h"
#include "codec/codec_version.h"
#include "codec/matrix_util.h"

namespace farpipe {

// Each end encodes one matrix and decodes one, and its term of the projector's gradient is
// sent^T received: X^T dZ on the owner and dX'^T Z on the receiver.
struct CodecPass {
  CodecPtr version;
  Step step;
  Microbatch microbatch;
  PackedMatrix sent;                 // Before projection. Kept only if the projector learns.
  PackedMatrix received;             // Along the forward axes. Kept only if the projector learns.
  ScaleDependence scale_dependence;  // Of the sent activations.
  Terms terms;                       // All but the projector's.
};
struct OwnerPass : CodecPass {};
struct ReceiverPass : CodecPass {};

namespace {

// The covariance only orients the quantizer's axes, so a sample of rows suffices.
constexpr size_t kCovarianceSampleRowCount = 256;

DirectionIndex GetDirectionIndex(MessageKind kind) {
  return kind == MessageKind::kGradient ? kBackward : kForward;
}

EnvelopeAddress GetMessageAddress(const CodecContext& context, const CodecPass& pass,
                                  MessageKind kind) {
  return context.GetAddress(static_cast<EnvelopeKind>(kind), pass.step, pass.microbatch,
                            pass.version->digest());
}

QuantizerInputs GetQuantizerInputs(const CodecContext& context, const CodecPass& pass,
                                   DirectionIndex index, std::span<const int32_t> tokens) {
  return {
      pass.version->GetCodebook(index),
      pass.step,
      {context.seed, kDitherStream, static_cast<uint64_t>(context.boundary.value()), index,
       static_cast<uint64_t>(pass.step.value()), static_cast<uint64_t>(pass.microbatch.value())},
      context.shape.GetRowTokens(tokens)};
}

// Everything that encoding needs of its input.
struct Projection {
  double input_energy = 0;
  Matrix<float> values;
  PackedMatrix input;  // If requested.
};

// The input is larger than L2, so each block of rows is read once. Its product comes first, which
// hides the time to load it.
Projection ProjectRows(ConstMatrixView<float> input, const PackedMatrix& basis, bool keeps_input,
                       ThreadPool& pool) {
  Projection projection{.values = {input.row_count, basis.column_count()}};
  if (keeps_input) projection.input = PackedMatrix(input.row_count, input.column_count);
  std::vector<float> energies(input.row_count);
  pool.ParallelForRanges(input.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    const ConstMatrixView<float> rows = input.SliceRows(begin, end - begin);
    MultiplyFp32(rows, basis, projection.values.view().SliceRows(begin, end - begin), pool);
    for (size_t row = begin; row < end; ++row) {
      energies[row] = ComputeDot(input.GetRowSpan(row), input.GetRowSpan(row));
    }
    if (keeps_input) projection.input.PackRows(begin, rows);
  });
  projection.input_energy = std::accumulate(energies.begin(), energies.end(), 0.0);
  return projection;
}

// Returns Z^T Z of a sample of rows, scaled to trace 1.
std::vector<float> ComputeCovariance(ConstMatrixView<float> values, ThreadPool& pool) {
  const size_t interval = DivideRoundingUp(values.row_count, kCovarianceSampleRowCount);
  const size_t rank = values.column_count;
  const ConstMatrixView<float> sample{values.GetRow(interval - 1), values.row_count / interval,
                                      rank, values.stride * interval};
  std::vector<float> covariance(rank * rank);
  MultiplyBf16(Transpose(sample), sample, {covariance.data(), rank, rank}, pool);
  double trace = 0;
  for (size_t i = 0; i < rank; ++i) trace += covariance[i * rank + i];
  const float scale = trace > 0 ? static_cast<float>(1 / trace) : 0;
  for (float& value : covariance) value *= scale;
  return covariance;
}

// Each statistic is divided by the microbatch count, so that its sum over a step is a mean.
Terms CollectStatistics(const CodecContext& context, const Direction& direction, double energy,
                        ConstMatrixView<float> projected, const QuantizationResult& result,
                        ThreadPool& pool) {
  Terms terms(direction.terms.size());
  const double retained = ComputeEnergy(projected, pool);
  std::vector<float>& metrics = terms[*direction.metrics_term];
  metrics.resize(kMetricRowCount);
  metrics[kRetainedEnergy] = energy > 0 ? static_cast<float>(retained / energy) : 1;
  metrics[kQuantizationError] =
      retained > 0 ? static_cast<float>(result.squared_error / retained) : 0;
  if (direction.covariance_term) {
    terms[*direction.covariance_term] = ComputeCovariance(
        result.residuals.row_count() > 0 ? result.residuals.view() : projected, pool);
  }
  if (direction.codebook_term) {
    const std::span<const float> statistics = result.statistics.span();
    terms[*direction.codebook_term].assign(statistics.begin(), statistics.end());
  }
  const float weight = 1 / static_cast<float>(context.shape.microbatch_count);
  for (std::vector<float>& term : terms) {
    for (float& value : term) value *= weight;
  }
  return terms;
}

// `tokens` is empty for a gradient.
SharedBytes EncodeMessage(const CodecContext& context, CodecPass& pass, MessageKind kind,
                          std::span<const int32_t> tokens, std::span<const float> values,
                          ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  const DirectionIndex index = GetDirectionIndex(kind);
  const Direction& direction = context.directions.at(index);
  const ConstMatrixView<float> input{
      values.data(), static_cast<size_t>(context.shape.GetRowCount()), context.hidden_size()};
  FARPIPE_CHECK(values.size() == input.row_count * input.column_count);
  const bool is_training = kind != MessageKind::kValidation;
  Projection projection = context.layout.IsCompressed()
                              ? ProjectRows(input, pass.version->GetProjection(index),
                                            is_training && context.layout.learn_projector, pool)
                              : Projection{ComputeEnergy(input, pool)};
  // The margin keeps every later sum of squares finite in fp32.
  if (!(projection.input_energy < 1e32)) {
    throw NonFiniteError(
        "stage {} produced a non-finite or overflowing {} in step {}, microbatch {}",
        context.boundary + index, index == kForward ? "activation" : "gradient", pass.step,
        pass.microbatch);
  }

  const size_t max_size_bytes =
      (index == kForward ? context.layout.forward : context.layout.backward).message_size_bytes;
  Bytes bytes = BeginEnvelope(GetMessageAddress(context, pass, kind), max_size_bytes);
  const int token_bit_count = GetTokenBitCount(context.shape);
  bytes.resize(kEnvelopeSizeBytes + ComputePackedSizeBytes(tokens.size(), token_bit_count));
  PackBits(tokens, token_bit_count, bytes.data() + kEnvelopeSizeBytes);

  if (context.layout.IsCompressed()) {
    const ConstMatrixView<float> projected = projection.values.view();
    QuantizationResult result = direction.quantizer->Encode(
        projected, GetQuantizerInputs(context, pass, index, tokens), bytes, pool);
    if (is_training) {
      pass.terms =
          CollectStatistics(context, direction, projection.input_energy, projected, result, pool);
      pass.scale_dependence = std::move(result.scale_dependence);
      pass.sent = std::move(projection.input);
    }
  } else {
    direction.quantizer->Encode(input, {}, bytes, pool);
  }
  FARPIPE_CHECK(bytes.size() <= max_size_bytes);
  SealEnvelope(bytes);
  return SharedBytes(std::move(bytes));
}

// `tokens` is empty for a gradient. Modifies `pass` only after the last possible refusal.
Matrix<float> DecodeMessage(const CodecContext& context, CodecPass& pass, MessageKind kind,
                            ByteSpan message, std::span<int32_t> tokens, ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  ByteReader reader = OpenEnvelope(message, GetMessageAddress(context, pass, kind));
  const int token_bit_count = GetTokenBitCount(context.shape);
  UnpackBits(reader.ReadBytes(ComputePackedSizeBytes(tokens.size(), token_bit_count)),
             token_bit_count, tokens);
  for (const int32_t token : tokens) {
    if (token < context.shape.vocab_size) continue;
    throw RefusalError("refused a message at boundary {}: token {} is not below vocab_size ({})",
                       context.boundary, token, context.shape.vocab_size);
  }

  const DirectionIndex index = GetDirectionIndex(kind);
  const bool is_compressed = context.layout.IsCompressed();
  Matrix<float> values(context.shape.GetRowCount(),
                       is_compressed ? context.rank() : context.hidden_size());
  context.directions.at(index).quantizer->Decode(
      reader, GetQuantizerInputs(context, pass, index, tokens), values.view(), pool);
  reader.RequireEnd();
  if (!is_compressed) return values;
  if (index == kBackward) {
    if (context.HasBackwardRotation()) {
      Matrix<float> rotated(values.row_count(), values.column_count());
      MultiplyBf16(values, pass.version->gradient_rotation(), rotated.view(), pool);
      values = std::move(rotated);
    }
    std::exchange(pass.scale_dependence, {}).AddTerm(values.view(), pool);
  }
  if (context.layout.learn_projector && kind != MessageKind::kValidation) {
    pass.received = PackedMatrix(values, pool);
  }
  Matrix<float> expanded(values.row_count(), context.hidden_size());
  MultiplyFp32(values, pass.version->expansion(), expanded.view(), pool);
  return expanded;
}

Terms ComputeTerms(const CodecContext& context, const Direction& direction, const CodecPass& pass,
                   ThreadPool& pool) {
  FARPIPE_CHECK(pass.terms.size() == direction.terms.size());
  Terms terms = pass.terms;
  if (direction.projector_term) {
    FARPIPE_CHECK(pass.received.row_count() > 0);
    std::vector<float>& gradient = terms[*direction.projector_term];
    gradient.resize(context.hidden_size() * context.rank());
    const MatrixView<float> rows{gradient.data(), context.hidden_size(), context.rank()};
    pool.ParallelForRanges(rows.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
      MultiplyTransposedRows(pass.sent, pass.received, begin, rows.SliceRows(begin, end - begin));
    });
  }
  return terms;
}

template <typename Pass>
std::shared_ptr<Pass> CreatePass(const CodecPtr& version, MessageKind kind, Step step,
                                 Microbatch microbatch) {
  FARPIPE_CHECK(version != nullptr && kind != MessageKind::kGradient);
  if (kind == MessageKind::kActivation && version->step() != step) {
    throw RefusalError("refused the codec version of step {} for a message of step {}",
                       version->step(), step);
  }
  return std::make_shared<Pass>(Pass{{version, step, microbatch}});
}

}  // namespace

Digest GetMessageCodecDigest(ByteSpan message) { return ReadEnvelopeCodecDigest(message); }

BoundaryCodec::BoundaryCodec(const PipelineShape& shape, const BoundaryLayout& layout,
                             Digest run_id, Stage boundary, uint64_t seed)
    : context_(std::make_shared<const CodecContext>(
          CodecContext{shape, layout, run_id, boundary, seed})) {}

const BoundaryLayout& BoundaryCodec::layout() const { return context_->layout; }

EncodedActivations BoundaryCodec::EncodeActivations(const CodecPtr& version, MessageKind kind,
                                                    Step step, Microbatch microbatch,
                                                    std::span<const int32_t> tokens,
                                                    std::span<const float> hidden,
                                                    ThreadPool& pool) const {
  FARPIPE_CHECK(std::ssize(tokens) == context_->shape.GetTokenCount());
  const auto pass = CreatePass<OwnerPass>(version, kind, step, microbatch);
  return {EncodeMessage(*context_, *pass, kind, tokens, hidden, pool),
          kind == MessageKind::kValidation ? nullptr : pass};
}

DecodedActivations BoundaryCodec::DecodeActivations(const CodecPtr& version, MessageKind kind,
                                                    Step step, Microbatch microbatch,
                                                    ByteSpan message, ThreadPool& pool) const {
  const auto pass = CreatePass<ReceiverPass>(version, kind, step, microbatch);
  std::vector<int32_t> tokens(context_->shape.GetTokenCount());
  Matrix<float> hidden = DecodeMessage(*context_, *pass, kind, message, tokens, pool);
  return {std::move(tokens), std::move(hidden), kind == MessageKind::kValidation ? nullptr : pass};
}

SharedBytes BoundaryCodec::EncodeGradient(ReceiverPass& pass, std::span<const float> gradient,
                                          ThreadPool& pool) const {
  return EncodeMessage(*context_, pass, MessageKind::kGradient, {}, gradient, pool);
}

Matrix<float> BoundaryCodec::DecodeGradient(OwnerPass& pass, ByteSpan message,
                                            ThreadPool& pool) const {
  return DecodeMessage(*context_, pass, MessageKind::kGradient, message, {}, pool);
}

Terms BoundaryCodec::ComputeOwnerTerms(const OwnerPass& pass, ThreadPool& pool) const {
  return ComputeTerms(*context_, context_->directions[kForward], pass, pool);
}

Terms BoundaryCodec::ComputeReceiverTerms(const ReceiverPass& pass, ThreadPool& pool) const {
  return ComputeTerms(*context_, context_->directions[kBackward], pass, pool);
}

std::vector<TermShape> BoundaryCodec::ListOwnerTerms() const {
  return context_->directions[kForward].terms;
}

std::vector<TermShape> BoundaryCodec::ListReceiverTerms() const {
  return context_->directions[kBackward].terms;
}

size_t BoundaryCodec::GetOwnerPassSizeBytes() const {
  const size_t row_count = context_->shape.GetRowCount();
  const size_t sent_column_count = layout().learn_projector ? context_->hidden_size() : 0;
  const size_t dependence_column_count = 2 * context_->rank() + 16;
  return sizeof(CodecPass) + context_->directions[kForward].CountTermElements() * sizeof(float) +
         PackedMatrix::ComputeSizeBytes(row_count, sent_column_count) +
         row_count * dependence_column_count * sizeof(Bf16);
}

size_t BoundaryCodec::GetReceiverPassSizeBytes() const {
  return sizeof(CodecPass) +
         PackedMatrix::ComputeSizeBytes(context_->shape.GetRowCount(), context_->rank());
}

}  // namespace farpipe
