#include "codec/feedback.h"

#include "codec/matrix_util.h"

namespace farpipe {

Bytes BoundaryCodec::EncodeFeedback(Step step, const Terms& sums) const {
  const ScopedFlushToZero flush_to_zero;
  const std::vector<TermShape>& shapes = context_->directions[kBackward].terms;
  FARPIPE_CHECK(sums.size() == (step == Step(0) ? 0 : shapes.size()));
  Bytes bytes = BeginEnvelope(context_->GetAddress(EnvelopeKind::kFeedback, step),
                              layout().backward.sync_size_bytes);
  for (size_t i = 0; i < sums.size(); ++i) {
    const ConstMatrixView<float> sum{sums[i].data(), static_cast<size_t>(shapes[i].row_count),
                                     static_cast<size_t>(shapes[i].column_count)};
    FARPIPE_CHECK(sums[i].size() == sum.row_count * sum.column_count);
    AppendNarrowMatrix(bytes, sum, layout().sync_bits);
  }
  SealEnvelope(bytes);
  return bytes;
}

std::vector<Matrix<float>> DecodeFeedback(const CodecContext& context, Step step, ByteSpan bytes) {
  ByteReader reader = OpenEnvelope(bytes, context.GetAddress(EnvelopeKind::kFeedback, step));
  std::vector<Matrix<float>> sums;
  if (step > Step(0)) {
    for (const TermShape& shape : context.directions[kBackward].terms) {
      sums.push_back(
          ReadNarrowMatrix(reader, shape.row_count, shape.column_count, context.layout.sync_bits));
    }
  }
  reader.RequireEnd();
  return sums;
}

size_t ComputeFeedbackSizeBytes(const CodecContext& context) {
  size_t size = kEnvelopeSizeBytes;
  for (const TermShape& shape : context.directions[kBackward].terms) {
    size += ComputeNarrowSizeBytes(shape.row_count, shape.column_count, context.layout.sync_bits);
  }
  return size;
}

}  // namespace farpipe
