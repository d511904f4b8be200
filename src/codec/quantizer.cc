#include "codec/quantizer.h"

#include <array>

namespace farpipe {
namespace {

constexpr std::array kQuantizerTypes = {
    QuantizerType{"bf16", QuantizerAxes::kProjector, 16, 16, 1, CreateBf16Quantizer},
    QuantizerType{"scalar", QuantizerAxes::kRandom, 1, 8, 1, CreateScalarQuantizer},
};

}  // namespace

std::span<const QuantizerType> ListQuantizerTypes() { return kQuantizerTypes; }

const QuantizerType* FindQuantizerType(std::string_view name) {
  for (const QuantizerType& type : kQuantizerTypes) {
    if (type.name == name) return &type;
  }
  return nullptr;
}

}  // namespace farpipe
