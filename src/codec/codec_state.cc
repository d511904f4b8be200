// The owner's state and its canonical encoding (docs/formats.md). codec_update.cc advances it.

#include "codec/codec_state.h"

#include <algorithm>
#include <utility>

#include "base/serialize.h"
#include "codec/codec_version.h"
#include "codec/matrix_util.h"
#include "optimizer/stiefel.h"

namespace farpipe {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxMetricsSizeBytes = 1024;

struct Header {
  uint32_t format_version;
  uint32_t hidden_size;
  uint32_t rank;
  uint32_t metrics_size_bytes;
  int64_t step;
};

Header ReadHeader(ByteReader& reader, size_t hidden_size, size_t rank) {
  const auto header = reader.ReadValue<Header>();
  if (header.format_version != kFormatVersion) {
    throw Error("codec state has format version {}, expected {}", header.format_version,
                kFormatVersion);
  }
  if (header.hidden_size != hidden_size || header.rank != rank) {
    throw Error("codec state has a {} x {} projector, expected {} x {}", header.hidden_size,
                header.rank, hidden_size, rank);
  }
  if (header.step < 0 || header.step > INT64_MAX / 2) {
    throw Error("codec state has the invalid step {}", header.step);
  }
  return header;
}

}  // namespace

CodecParameters CodecParameters::CreateZero(const CodecContext& context) {
  const size_t rank = context.rank();
  CodecParameters parameters;
  parameters.projector = CreateZeroMatrix(context.hidden_size(), rank);
  if (context.layout.learn_projector) {
    parameters.momentum = CreateZeroMatrix(context.hidden_size(), rank);
  }
  for (const DirectionIndex index : kDirectionIndices) {
    const Direction& direction = context.directions.at(index);
    if (direction.axes == QuantizerAxes::kPrincipal) {
      parameters.covariances.at(index) = CreateZeroMatrix(rank, rank);
    }
    const MatrixShape shape = direction.quantizer->GetCodebookShape();
    parameters.codebooks.at(index) = CreateZeroMatrix(shape.row_count, shape.column_count);
  }
  parameters.token_averages = TokenAverages::CreateZero(context.shape, context.layout.mean_count);
  return parameters;
}

CodecState::CodecState(const CodecContext& context, CodecStateContents contents, ThreadPool& pool)
    : contents_(std::move(contents)) {
  if (context.layout.IsCompressed()) {
    const double error = MeasureOrthogonalityError(contents_.parameters.projector.view(), pool);
    if (error > kMaxOrthogonalityError) {
      throw Error(
          "the projector of boundary {} at step {} is not orthonormal: max|A^T A - I| is {:g}, "
          "above {:g}",
          context.boundary, contents_.step, error, kMaxOrthogonalityError);
    }
    contents_.metrics["orthogonality_error"] =
        std::max(error, contents_.versions.back()->orthogonality_error());
  }
  const Bytes metrics = Serialize(contents_.metrics);
  if (metrics.size() > kMaxMetricsSizeBytes) {
    throw Error("codec metrics have {} bytes, above {}", metrics.size(), kMaxMetricsSizeBytes);
  }
  AppendValue(bytes_, Header{kFormatVersion, static_cast<uint32_t>(context.hidden_size()),
                             static_cast<uint32_t>(context.rank()),
                             static_cast<uint32_t>(metrics.size()), contents_.step.value()});
  for (const Matrix<float>* matrix : CodecParameters::ListMatrices(contents_.parameters)) {
    AppendValues(bytes_, matrix->span());
  }
  for (const Matrix<float>& term : contents_.pending_terms) AppendValues(bytes_, term.span());
  for (const CodecPtr& version : contents_.versions) AppendValues(bytes_, version->bytes().span());
  AppendValues(bytes_, metrics);
}

CodecStatePtr BoundaryCodec::DecodeState(ByteSpan bytes, ThreadPool& pool) const {
  ByteReader reader(bytes);
  const Header header = ReadHeader(reader, context_->hidden_size(), context_->rank());
  CodecStateContents contents{Step(header.step), CodecParameters::CreateZero(*context_)};
  for (Matrix<float>* matrix : CodecParameters::ListMatrices(contents.parameters)) {
    reader.ReadValues(matrix->span());
  }
  if (contents.step > Step(0)) {
    for (const TermShape& shape : context_->directions[kForward].terms) {
      reader.ReadValues(
          contents.pending_terms.emplace_back(shape.row_count, shape.column_count).span());
    }
  }
  const Step last_step = contents.step + 1 + context_->shape.update_delay;
  for (Step step = std::max(contents.step, Step(1)); step <= last_step; ++step) {
    const ByteSpan version = reader.ReadBytes(layout().forward.sync_size_bytes);
    contents.versions.push_back(std::make_shared<const CodecVersion>(
        *context_, step, SharedBytes(Bytes(version.begin(), version.end())), pool));
  }
  contents.metrics = Deserialize<std::map<std::string, double>>(
      reader.ReadBytes(header.metrics_size_bytes), "codec metrics");
  reader.RequireEnd();
  return std::make_shared<const CodecState>(*context_, std::move(contents), pool);
}

size_t BoundaryCodec::GetStateSizeBytes() const {
  size_t element_count = context_->directions[kForward].CountTermElements();
  const CodecParameters parameters = CodecParameters::CreateZero(*context_);
  for (const Matrix<float>* matrix : CodecParameters::ListMatrices(parameters)) {
    element_count += matrix->span().size();
  }
  return sizeof(Header) + element_count * sizeof(float) + kMaxMetricsSizeBytes +
         (2 + context_->shape.update_delay) * layout().forward.sync_size_bytes;
}

void ReadSavedProjector(ByteSpan state_bytes, Matrix<float>& projector) {
  ByteReader reader(state_bytes);
  ReadHeader(reader, projector.row_count(), projector.column_count());
  reader.ReadValues(projector.span());
}

ByteSpan GetCodecStateBytes(const CodecState& state) { return state.bytes(); }

CodecPtr GetCodecVersion(const CodecState& state, Step step) {
  const std::vector<CodecPtr>& versions = state.contents().versions;
  FARPIPE_CHECK(step > state.contents().step && step <= versions.back()->step());
  return versions[step - versions.front()->step()];
}

const std::map<std::string, double>& GetCodecMetrics(const CodecState& state) {
  return state.contents().metrics;
}

}  // namespace farpipe
