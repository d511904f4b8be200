// The constants are fitted to the table in journal/bug-l8-gradient-noise-overflows.md.

#include "config/gradient_noise.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace farpipe {
namespace {

constexpr double kMaxNormExponent = 12;  // That of the range of a gradient sum.

// Returns the factor by which the boundary's dither raises a gradient's squared norm.
double EstimateNoiseGain(const BoundaryLayout& boundary, int hidden_size) {
  if (boundary.backward.quantizer != "transform") return 1;
  const double bits = boundary.backward.bits;
  // A projection of lower rank drops part of the later boundaries' noise.
  return std::max(1.0, boundary.rank == hidden_size ? 2.5 / (bits * bits) : 1.7 / bits);
}

// Returns log2 of the factor by which all boundaries raise a gradient's norm.
double EstimateNormExponent(const RunDefinition& definition) {
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  double exponent = 0;
  for (const BoundaryLayout& boundary : layout.boundaries) {
    exponent += std::log2(EstimateNoiseGain(boundary, definition.model.hidden_size)) / 2;
  }
  return exponent;
}

}  // namespace

void CheckGradientNoise(const RunDefinition& definition, const RunDefinition* parent) {
  const double exponent = EstimateNormExponent(definition);
  if (exponent <= kMaxNormExponent ||
      (parent != nullptr && exponent <= EstimateNormExponent(*parent))) {
    return;
  }
  throw Error(
      "the gradients have too few bits per value for {} stages: rounding noise would raise their "
      "norm by about 2^{:.0f}, and the limit is 2^{:g}. Lower compression.ratio, compress fewer "
      "boundaries, or raise compression.backward_bits or the tokens per step",
      definition.GetStageCount(), std::ceil(exponent), kMaxNormExponent);
}

}  // namespace farpipe
