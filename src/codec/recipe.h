#pragma once

// How a ratio is split between rank and bits by default. journal/codec-recipe.md has the evidence.

#include <string>

#include "codec/settings.h"

namespace farpipe {

struct Recipe {
  int rank = 0;         // The rank to try first.
  double min_bits = 0;  // The rank is lowered until the ratio leaves this many bits per value.
};

// The quantizer of a boundary that names none.
std::string ChooseQuantizer(const BoundarySettings& settings);
// `settings.quantizer` must be set.
Recipe ChooseRecipe(const BoundarySettings& settings, int hidden_size);
// Ranks from 8 up are multiples of 8, which suits the kernels and the vector quantizer.
int GetNextLowerRank(int rank);

}  // namespace farpipe
