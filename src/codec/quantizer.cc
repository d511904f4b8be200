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

float FitRowScale(const QuantizerShape& shape, std::span<const float> row,
                  std::span<float> reconstruction, Bf16& scale) {
  const float correlation = ComputeDot(row, reconstruction);
  const float reconstruction_energy = ComputeDot(reconstruction, reconstruction);
  float gain = 0;
  if (correlation > 0 && reconstruction_energy > 0) {
    gain = correlation / reconstruction_energy;
    // A reconstruction that is almost orthogonal to the row would be amplified without bound.
    constexpr float kMaxAmplification = 4;
    if (shape.is_gradient)
      gain = std::min(ComputeDot(row, row) / correlation, kMaxAmplification * gain);
  }
  scale = RoundToBf16(gain);
  for (size_t i = 0; i < row.size(); ++i) {
    reconstruction[i] = reconstruction[i] * ConvertToFloat(scale) - row[i];
  }
  return ComputeDot(reconstruction, reconstruction);
}

std::span<const QuantizerType> ListQuantizerTypes() { return kQuantizerTypes; }

const QuantizerType* FindQuantizerType(std::string_view name) {
  for (const QuantizerType& type : kQuantizerTypes) {
    if (type.name == name) return &type;
  }
  return nullptr;
}

}  // namespace farpipe
