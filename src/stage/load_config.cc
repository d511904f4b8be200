#include "stage/load_config.h"

#include <algorithm>

#include "base/error.h"
#include "config/settings_table.h"
#include "data/document_delimiters.h"
#include "data/remote_buckets.h"
#include "stage/initial_subspaces.h"
#include "stage/initial_weights.h"
#include "stage/run_inputs.h"
#include "stage/transformers_config.h"

namespace farpipe {
namespace {

// An outage keeps its type, because a worker waits for its end.
[[noreturn]] void ThrowWithPrefix(std::string_view prefix, const std::runtime_error& error) {
  if (dynamic_cast<const RemoteOutageError*>(&error) != nullptr) {
    throw RemoteOutageError("{}: {}", prefix, error.what());
  }
  throw Error("{}: {}", prefix, error.what());
}

// Records the starting point, and takes each setting of the [model] table that is not given from
// the initial weights' config.json.
void AdoptModelSettings(Config& config) try {
  RunDefinition& definition = config.definition;
  StartingPoint& start = definition.starting_point;
  start = InspectInitialWeights(config.data.initial_weights);
  // Fewer stages cannot keep the trained subspaces. An explicit rank of 0 asks for new ones.
  if (definition.GetStageCount() <= std::ssize(start.ranks) &&
      definition.compression.defaults.rank == 0 &&
      config.given_settings.contains("compression.rank")) {
    start.ranks.clear();
  }
  definition.origin.adapts_initial_subspaces = start.has_projectors;
  if (!start.ranks.empty() && !config.given_settings.contains("compression.anchors")) {
    definition.compression.anchors = start.anchor_rank > 0;
  }
  const std::optional<TransformersConfig> checkpoint =
      ReadTransformersConfig(config.data.initial_weights);
  if (!checkpoint) return;
  start.next_layers = checkpoint->next_layers;
  RunDefinition source;
  source.model = checkpoint->model;
  const std::vector<Setting> targets = ListSettings(definition);
  for (const Setting& setting : ListSettings(source)) {
    if (!setting.name.starts_with("model.") || config.given_settings.contains(setting.name))
      continue;
    ParseSettingValue(*FindSetting(targets, setting.name), FormatSettingValue(setting));
  }
} catch (const Error& error) {
  ThrowWithPrefix("data.initial_weights", error);
}

// A run whose settings give the trained ranks anyway keeps the ID that earlier releases gave it.
void AdoptSubspaceRanks(RunDefinition& definition) {
  const std::vector<int>& ranks = definition.starting_point.ranks;
  if (ranks.empty()) return;
  std::vector<int> run_ranks = ListSubspaceRanks(definition);
  if (run_ranks.size() < ranks.size() || std::equal(ranks.begin(), ranks.end(), run_ranks.begin()))
    return;
  std::ranges::copy(ranks, run_ranks.begin());
  definition.origin.initial_ranks = run_ranks;
}

void AdoptEndOfDocumentToken(Config& config) try {
  TrainingSettings& training = config.definition.training;
  if (!training.mask_documents || training.end_of_document_token >= 0 ||
      training.start_of_document_token >= 0) {
    return;
  }
  const DocumentDelimiters delimiters =
      FindDocumentDelimiters(config.data.train, config.data.validation);
  training.end_of_document_token = delimiters.end_id;
  if (delimiters.end_id < 0) training.start_of_document_token = delimiters.start_id;
} catch (const Error& error) {
  ThrowWithPrefix("training.end_of_document_token is not set, and cannot be taken from the data",
                  error);
}

}  // namespace

Config CompleteConfig(Config config, const RunDefinition* stored) {
  SetDataCacheSize(config.data);
  if (stored == nullptr && !config.data.initial_weights.empty()) AdoptModelSettings(config);
  if (stored == nullptr) AdoptEndOfDocumentToken(config);
  ResolveDefinition(config, stored);
  RunDefinition& definition = config.definition;
  if (stored == nullptr) AdoptSubspaceRanks(definition);
  if (config.data.initial_weights.empty() || definition.origin.fork.step > 0) return config;
  try {
    definition.initial_weights =
        std::make_shared<const InitialWeights>(config.data.initial_weights, definition);
    if (stored == nullptr) CheckAllTensorsAreUsed(definition);
    definition.origin.initial_weights_digest = definition.initial_weights->digest().ToHex();
  } catch (const std::runtime_error& error) {  // An Error, or a filesystem_error.
    if (definition.origin.initial_weights_digest.empty()) {
      ThrowWithPrefix("data.initial_weights", error);
    }
  }
  return config;
}

Config LoadConfig(const std::filesystem::path& path, const std::vector<std::string>& overrides) {
  return CompleteConfig(ReadConfig(path, overrides), nullptr);
}

}  // namespace farpipe
