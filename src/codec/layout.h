#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "codec/settings.h"

namespace farpipe {

// What the codec needs to know about the run.
struct PipelineShape {
  int stage_count = 0;
  int hidden_size = 0;
  int vocab_size = 0;
  int microbatch_count = 0;
  int microbatch_size = 0;  // Sequences.
  int sequence_length = 0;
  int update_delay = 0;
  double validation_share = 0;  // Validation microbatches per training microbatch.
  // In a fork, the rank of each of its parent's subspaces; 0 where the boundary had none.
  std::vector<int> parent_ranks;
  bool lowers_scalar_bits = false;  // The scalar quantizer too gives up bits to keep those ranks.
  bool keeps_ranks_with_bits = false;  // Those ranks apply even if the settings give `bits`.
  bool has_loss_mask = false;          // Each forward message carries a LossMask.

  int GetRowCount() const { return microbatch_size * sequence_length; }
  // Each sequence has one more token than rows: the last row's target.
  int GetTokenCount() const { return microbatch_size * (sequence_length + 1); }
  // Returns each row's input token, or nothing if `tokens` is empty.
  std::vector<int32_t> GetRowTokens(std::span<const int32_t> tokens) const;
};

struct DirectionLayout {
  std::string quantizer;
  double bits = 0;                // Per projected value.
  size_t message_size_bytes = 0;  // Upper bound on a whole message.
  size_t sync_size_bytes = 0;     // Upper bound on a version (forward) or on feedback (backward).
  double ratio = 0;  // Lower bound on the ratio of training, with synchronization and framing.

  bool operator==(const DirectionLayout&) const = default;
};

struct BoundaryLayout {
  bool operator==(const BoundaryLayout&) const = default;

  int rank = 0;       // 0 on an uncompressed boundary.
  int sync_bits = 0;  // Bits per matrix element in versions and feedback.
  bool learn_projector = false;
  bool uses_anchors = false;
  bool is_standard = false;  // Only a lossy code, which validation and inference bypass.
  bool has_axis_weights = false;
  bool is_axis_aligned = false;  // Of the initial projector.
  bool diffuses_errors = false;
  bool has_unit_slope = false;
  bool fills_zero_rows = false;
  int projector_row_interval = 1;
  int mean_count = 0;          // Rows of the table of token means; 0 without one.
  int compact_axis_count = 0;  // Per direction (codec/compact_axes.h); 0 sends whole matrices.
  int calibration_steps = 0;
  DirectionLayout forward;
  DirectionLayout backward;
  size_t validation_size_bytes = 0;  // Upper bound on a validation message.

  bool IsCompressed() const { return rank > 0; }
  bool HasCompactAxes() const { return compact_axis_count > 0; }
  // Whether the projector and the anchors are part of the model.
  bool IsSubspace() const { return IsCompressed() && !is_standard; }
  // Whether the terms of `step` move the projector to the activations' principal axes.
  bool TracksPrincipalAxes(Step step) const {
    return learn_projector && (is_standard || step <= Step(calibration_steps));
  }
};

struct CompressionLayout {
  std::vector<BoundaryLayout> boundaries;  // stage_count - 1 entries.
  // Per stage; 0 where the stage has no anchors. Those of stage 0 are its embedding.
  std::vector<int> anchor_ranks;
};

// Returns the boundary's own settings on top of the defaults.
BoundarySettings GetBoundarySettings(const CompressionSettings& settings, int boundary);

// Whether a second replica of the next stage receives each validation message too.
enum class Auditing : uint8_t { kOff, kOn };
// Returns a lower bound on the forward ratio over a whole run, validation included.
double ComputeForwardRatio(const PipelineShape& shape, const BoundaryLayout& layout,
                           Auditing auditing);

// Derives every boundary's layout. Throws Error, naming the setting, if a value is out of range or
// a ratio cannot be met.
CompressionLayout ResolveCompression(const CompressionSettings& settings,
                                     const PipelineShape& shape);

}  // namespace farpipe
