#include "codec/quantizer.h"

#include <algorithm>
#include <array>

#include "codec/matrix_util.h"

namespace farpipe {
namespace {

constexpr std::array kQuantizerTypes = {
    QuantizerType{"bf16", QuantizerAxes::kProjector, 16, 16, 1, CreateBf16Quantizer},
    QuantizerType{"scalar", QuantizerAxes::kRandom, 1, 8, 1, CreateScalarQuantizer},
    QuantizerType{"transform", QuantizerAxes::kPrincipal, 0.25, 6, 1.0 / 512,
                  CreateTransformQuantizer},
    QuantizerType{"rvq", QuantizerAxes::kRandom, 0.25, 6, 1.0 / 64, CreateRvqQuantizer},
    QuantizerType{"transform_rvq", QuantizerAxes::kPrincipal, 0.25, 6, 1.0 / 64,
                  CreateRvqQuantizer},
};

}  // namespace

float ComputeReconstructionGain(const QuantizerShape& shape, double energy, double correlation,
                                double reconstruction_energy) {
  if (correlation <= 0 || reconstruction_energy <= 0) return 0;
  const double least_squares_gain = correlation / reconstruction_energy;
  if (!shape.is_gradient) return static_cast<float>(least_squares_gain);
  // A reconstruction that is almost orthogonal to the original would be amplified without bound.
  constexpr double kMaxAmplification = 4;
  return static_cast<float>(std::min(energy / correlation, kMaxAmplification * least_squares_gain));
}

double FitRowScale(const QuantizerShape& shape, std::span<const float> row,
                   std::span<const float> reconstruction, Bf16& scale) {
  const double energy = ComputeDot(row, row);
  const double correlation = ComputeDot(row, reconstruction);
  const double reconstruction_energy = ComputeDot(reconstruction, reconstruction);
  scale = RoundToBf16(ComputeReconstructionGain(shape, energy, correlation, reconstruction_energy));
  const double gain = ConvertToFloat(scale);
  return std::max(energy - 2 * gain * correlation + gain * gain * reconstruction_energy, 0.0);
}

std::span<const QuantizerType> ListQuantizerTypes() { return kQuantizerTypes; }

const QuantizerType* FindQuantizerType(std::string_view name) {
  for (const QuantizerType& type : kQuantizerTypes) {
    if (type.name == name) return &type;
  }
  return nullptr;
}

}  // namespace farpipe
