#pragma once

// How a ratio is split between rank and bits by default. journal/codec-recipe.md has the evidence.

#include <string>

#include "codec/layout.h"
#include "codec/settings.h"

namespace farpipe {

inline constexpr double kTokenMeanBits = 3;  // Per value of a version's token means.

struct Recipe {
  int rank = 0;         // The rank to try first.
  double min_bits = 0;  // The rank is lowered until the ratio leaves this many bits per value.
};

// The quantizer of a boundary that names none.
std::string ChooseQuantizer(const BoundarySettings& settings);
// `settings.quantizer` must be set.
Recipe ChooseRecipe(const BoundarySettings& settings, int hidden_size, bool is_high_rank = false);
// A standard model keeps every axis that the overheads allow: the bit allocation then decides the
// effective rank.
Recipe ChooseStandardRecipe(const BoundarySettings& settings, int hidden_size);
// Returns the rows of a standard model's table of token means, or 0 for no table.
int ChooseMeanCount(const BoundarySettings& settings, const PipelineShape& shape);
// Returns how many principal axes of each direction a standard model's versions hold.
int ChooseCompactAxisCount(const BoundarySettings& settings, const PipelineShape& shape);
// Ranks from 8 up are multiples of 8, which suits the kernels and the vector quantizer.
int GetNextLowerRank(int rank);

}  // namespace farpipe
