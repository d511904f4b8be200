#include "codec/loss_mask.h"

#include <algorithm>

#include "codec/byte_stream.h"
#include "codec/layout.h"

namespace farpipe {

size_t GetLossMaskSizeBytes(const PipelineShape& shape) {
  if (!shape.has_loss_mask) return 0;
  return sizeof(LossMask::total_target_count) + ComputePackedSizeBytes(shape.GetRowCount(), 1);
}

void AppendLossMask(const PipelineShape& shape, const LossMask& mask, Bytes& output) {
  if (!shape.has_loss_mask) return;
  FARPIPE_CHECK(std::ssize(mask.has_target) == shape.GetRowCount());
  AppendValue(output, mask.total_target_count);
  const size_t offset = output.size();
  output.resize(offset + ComputePackedSizeBytes(mask.has_target.size(), 1));
  PackBits(std::span(mask.has_target), 1, output.data() + offset);
}

LossMask ReadLossMask(const PipelineShape& shape, ByteReader& reader) {
  if (!shape.has_loss_mask) return {};
  LossMask mask{std::vector<uint8_t>(shape.GetRowCount()), reader.ReadValue<int64_t>()};
  UnpackBits(reader.ReadBytes(ComputePackedSizeBytes(mask.has_target.size(), 1)), 1,
             std::span(mask.has_target));
  const int64_t target_count = std::ranges::count(mask.has_target, 1);
  if (target_count > mask.total_target_count) {
    throw RefusalError("refused codec data: the loss mask has {} targets, but its total is {}",
                       target_count, mask.total_target_count);
  }
  return mask;
}

}  // namespace farpipe
