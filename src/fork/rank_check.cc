#include "fork/rank_check.h"

#include <fmt/format.h>

#include "base/error.h"

namespace farpipe {
namespace {

std::vector<BoundaryLayout> ListBoundaries(const RunDefinition& definition) {
  return ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries;
}

// A standard model's weights do not depend on its ranks, so a higher one only lowers the error.
bool ChangesRank(const BoundaryLayout& parent, const BoundaryLayout& fork) {
  if (fork.IsSubspace()) return fork.rank != (parent.IsSubspace() ? parent.rank : 0);
  return fork.IsCompressed() && fork.rank < parent.rank;
}

// Returns the table whose `rank` applies to the boundary.
std::string GetRankTable(const CompressionSettings& settings, int boundary) {
  const auto own = settings.boundaries.find(boundary);
  const bool has_own_rank =
      own != settings.boundaries.end() && (own->second.rank != 0 || own->second.ratio != 0);
  return has_own_rank ? fmt::format("compression.boundary.{}", boundary) : "compression";
}

}  // namespace

void CheckRanksAreKept(const Config& fork, const RunDefinition& parent) {
  const CompressionSettings& settings = fork.definition.compression;
  const std::vector<BoundaryLayout> parent_boundaries = ListBoundaries(parent);
  const std::vector<BoundaryLayout> boundaries = ListBoundaries(fork.definition);
  for (int index = 0; index < std::ssize(boundaries); ++index) {
    const int rank = boundaries[index].rank;
    const int parent_rank = parent_boundaries.at(index).rank;
    const std::string table = GetRankTable(settings, index);
    const bool is_given = fork.given_settings.contains(table + ".rank") &&
                          GetBoundarySettings(settings, index).rank == rank;
    if (is_given || !ChangesRank(parent_boundaries[index], boundaries[index])) continue;
    if (!parent_boundaries[index].IsCompressed()) {
      throw Error(
          "this fork would add an untrained subspace of rank {0} at boundary {1}, which raises the "
          "loss. Set {2}.rank = {0} to add it, or compression.boundary.{1}.ratio = 1",
          rank, index, table);
    }
    throw Error(
        "this fork would change the rank of boundary {0} from {1} to {2}, which raises the loss. "
        "Set {3}.rank = {2} to accept that. To keep rank {1}, lower {3}.ratio or {3}.bits, raise "
        "the tokens per step, or set {3}.rank = {1}",
        index, parent_rank, rank, table);
  }
}

}  // namespace farpipe
