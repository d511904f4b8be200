#pragma once

#include <array>
#include <cstdint>

#include "codec/direction.h"
#include "codec/envelope.h"
#include "codec/layout.h"
#include "kernels/number_format.h"

namespace farpipe {

// Indices of the arrays that have one element per direction.
enum DirectionIndex { kForward, kBackward };
inline constexpr std::array kDirectionIndices = {kForward, kBackward};

// The second part of a RandomStream's key, after the seed.
enum CodecRandomPurpose : uint64_t {
  kRotationStream = 0xc0dec1,
  kCodebookStream,
  kDitherStream,
};

// What never changes about a boundary during a run.
struct CodecContext {
  PipelineShape shape;
  BoundaryLayout layout;
  Digest run_id;
  Stage boundary;
  uint64_t seed = 0;
  NumberFormat model_format = NumberFormat::kBf16;
  std::array<Direction, 2> directions = {Direction(shape, layout, false),
                                         Direction(shape, layout, true)};

  size_t hidden_size() const { return shape.hidden_size; }
  size_t rank() const { return layout.rank; }
  bool HasBackwardRotation() const {
    return directions[kForward].axes != directions[kBackward].axes ||
           directions[kBackward].axes == QuantizerAxes::kPrincipal;
  }
  EnvelopeAddress GetAddress(EnvelopeKind kind, Step step, Microbatch microbatch = {},
                             Digest codec_digest = {}) const {
    return {run_id, boundary, kind, step, microbatch, codec_digest};
  }
};

}  // namespace farpipe
