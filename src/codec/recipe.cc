#include "codec/recipe.h"

#include <algorithm>
#include <cmath>

namespace farpipe {

std::string ChooseQuantizer(const BoundarySettings& settings) {
  return settings.bits == 16 ? "bf16" : "scalar";
}

Recipe ChooseRecipe(const BoundarySettings& settings, int hidden_size) {
  if (settings.rank != 0) return {.rank = settings.rank};
  double bits = settings.bits;
  if (bits == 0) bits = settings.quantizer == "bf16" ? 16 : settings.ratio <= 8 ? 6 : 4;
  const auto rank = static_cast<int>(hidden_size * 16 / (settings.ratio * bits));
  if (rank >= hidden_size) return {hidden_size, bits};
  return {std::max(GetNextLowerRank(rank + 1), 1), bits};
}

int GetNextLowerRank(int rank) { return rank <= 8 ? rank - 1 : (rank - 1) / 8 * 8; }

}  // namespace farpipe
