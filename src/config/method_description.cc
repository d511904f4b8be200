#include "config/method_description.h"

#include <fmt/format.h>

#include <algorithm>

namespace farpipe {
namespace {

bool HasBoundary(const RunDefinition& definition, bool (BoundaryLayout::*predicate)() const) {
  return std::ranges::any_of(
      ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries,
      predicate);
}

}  // namespace

bool IsSubspaceModel(const RunDefinition& definition) {
  return HasBoundary(definition, &BoundaryLayout::IsSubspace);
}

std::string DescribeMethod(const RunDefinition& definition) {
  if (!IsSubspaceModel(definition)) {
    return fmt::format("{}; transformers, llama.cpp and vLLM can load the export",
                       HasBoundary(definition, &BoundaryLayout::IsCompressed)
                           ? "standard model"
                           : "standard model, uncompressed");
  }
  // Trained subspaces cannot be removed.
  const bool can_change =
      definition.origin.fork.step == 0 && definition.origin.initial_weights_digest.empty();
  return fmt::format(
      "subspace; only transformers, with trust_remote_code, can load the export, and llama.cpp and "
      "vLLM cannot{}",
      can_change ? ". They need a new run with compression.standard_model = true" : "");
}

}  // namespace farpipe
