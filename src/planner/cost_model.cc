#include "planner/cost_model.h"

#include <algorithm>
#include <cmath>

#include "base/serialize.h"

namespace farpipe {
namespace {

constexpr int kMeasuredMicrobatchCount = 4;

// Derived settings would depend on the number of microbatches, which the measured step changes.
BoundarySettings GetExplicitSettings(const BoundaryLayout& boundary) {
  if (!boundary.IsCompressed()) return {.ratio = 1};
  // Near the full rank, the overheads make the achieved ratio less than any valid setting.
  return {.ratio = std::max(boundary.forward.ratio, 1.0),
          .quantizer = boundary.forward.quantizer,
          .rank = boundary.rank,
          .bits = boundary.forward.bits,
          .backward_quantizer = boundary.backward.quantizer,
          .backward_bits = boundary.backward.bits};
}

}  // namespace

std::vector<LinkConfig> SelectListedLinks(std::vector<LinkConfig> links, const Hardware& hardware) {
  std::erase_if(
      links, [&](const LinkConfig& link) { return hardware.inferred_links.contains(link.sites); });
  return links;
}

int CountBusyCores(const Config& config) {
  double core_count = 0;
  for (const WorkerConfig& worker : config.cluster.workers) {
    core_count += std::min(worker.speed, 1.0) * worker.threads;
  }
  return std::max(static_cast<int>(std::lround(core_count)), 1);
}

std::vector<std::set<std::string>> ListSitesByStage(const Config& config) {
  std::vector<std::set<std::string>> sites(config.definition.GetStageCount());
  for (const WorkerConfig& worker : config.cluster.workers) {
    if (worker.stage != kNoHomeStage) sites[worker.stage].insert(worker.site);
  }
  return sites;
}

const StageCostModel::Components& StageCostModel::GetComponents(const RunDefinition& definition,
                                                                const BoundaryLayout& boundary) {
  const BoundarySettings settings = GetExplicitSettings(boundary);
  const auto [entry, is_new] = components_by_codec_.try_emplace(ComputeDigest(Serialize(settings)));
  Components& components = entry->second;
  if (!is_new) return components;

  RunDefinition sample = definition;
  sample.model.layers_per_stage = {0, first_components_ ? 0 : 1, 0, 0};
  sample.training.microbatches = kMeasuredMicrobatchCount;
  sample.compression.defaults = settings;
  sample.compression.boundaries.clear();
  const std::vector<StageProfile> profiles =
      hardware_.teraflops
          ? EstimateStageProfiles(sample, *hardware_.teraflops * 1e12)
          : MeasureStageProfiles(sample, hardware_.busy_core_count, hardware_.worker_thread_count);
  // Sharing all but the codec's cost keeps noise out of the comparison of codecs.
  components = first_components_.value_or(Components{profiles[0], profiles[3], profiles[1]});
  components.boundary_side = {};
  components.boundary_side.AddMultiple(profiles[2], 0.5);
  if (!first_components_) {
    components.embedding.AddMultiple(components.boundary_side, -1);
    components.head.AddMultiple(components.boundary_side, -1);
    components.layer.AddMultiple(components.boundary_side, -2);
    first_components_ = components;
  }
  return components;
}

std::vector<StageProfile> StageCostModel::GetStageProfiles(const RunDefinition& definition) {
  const std::vector<BoundaryLayout> boundaries =
      ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries;
  std::vector<StageProfile> profiles(definition.GetStageCount());
  for (size_t index = 0; index < boundaries.size(); ++index) {
    const StageProfile& side = GetComponents(definition, boundaries[index]).boundary_side;
    profiles[index].AddMultiple(side, 1);
    profiles[index + 1].AddMultiple(side, 1);
    profiles[index].boundary = GetBoundarySizes(boundaries[index]);
  }
  const Components& shared = first_components_ ? *first_components_ : GetComponents(definition, {});
  profiles.front().AddMultiple(shared.embedding, 1);
  profiles.back().AddMultiple(shared.head, 1);
  for (size_t stage = 0; stage < profiles.size(); ++stage) {
    profiles[stage].AddMultiple(shared.layer, definition.model.layers_per_stage[stage]);
  }
  return profiles;
}

}  // namespace farpipe
