#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace farpipe {

class ByteReader;
struct PipelineShape;

// The rows of a microbatch that have a loss. Only the first stage reads the data, so the forward
// messages carry it to the last one. Empty unless PipelineShape::has_loss_mask.
struct LossMask {
  std::vector<uint8_t> has_target;  // 0 or 1 for each row.
  int64_t total_target_count = 0;   // Over all microbatches of the step, or of the validation.
};

// These three do nothing, or return 0, unless `shape.has_loss_mask`.
size_t GetLossMaskSizeBytes(const PipelineShape& shape);
void AppendLossMask(const PipelineShape& shape, const LossMask& mask, Bytes& output);
// Throws RefusalError if the mask has more targets than its total.
LossMask ReadLossMask(const PipelineShape& shape, ByteReader& reader);

}  // namespace farpipe
