#include "stage/load_config.h"

#include "base/error.h"
#include "config/settings_table.h"
#include "data/data_tokenizer.h"
#include "stage/initial_weights.h"
#include "stage/transformers_config.h"

namespace farpipe {
namespace {

// Records the starting point, and takes each setting of the [model] table that is not given from
// the initial weights' config.json.
void AdoptModelSettings(Config& config) try {
  config.definition.starting_point = InspectInitialWeights(config.data.initial_weights);
  const std::optional<TransformersConfig> checkpoint =
      ReadTransformersConfig(config.data.initial_weights);
  if (!checkpoint) return;
  RunDefinition source{.model = checkpoint->model};
  const std::vector<Setting> targets = ListSettings(config.definition);
  for (const Setting& setting : ListSettings(source)) {
    if (!setting.name.starts_with("model.") || config.given_settings.contains(setting.name))
      continue;
    ParseSettingValue(*FindSetting(targets, setting.name), FormatSettingValue(setting));
  }
} catch (const Error& error) {
  throw Error("data.initial_weights: {}", error.what());
}

void AdoptEndOfDocumentToken(Config& config) try {
  TrainingSettings& training = config.definition.training;
  if (!training.mask_documents || training.end_of_document_token >= 0) return;
  training.end_of_document_token = FindEndOfDocumentId(config.data.train).value_or(-1);
} catch (const Error& error) {
  throw Error("training.end_of_document_token is not set, and cannot be taken from the data: {}",
              error.what());
}

}  // namespace

Config CompleteConfig(Config config, const RunDefinition* stored) {
  if (stored == nullptr && !config.data.initial_weights.empty()) AdoptModelSettings(config);
  if (stored == nullptr) AdoptEndOfDocumentToken(config);
  ResolveDefinition(config, stored);
  RunDefinition& definition = config.definition;
  if (config.data.initial_weights.empty() || definition.origin.fork.step > 0) return config;
  try {
    definition.initial_weights =
        std::make_shared<const InitialWeights>(config.data.initial_weights, definition);
    definition.origin.initial_weights_digest = definition.initial_weights->digest().ToHex();
  } catch (const std::runtime_error& error) {  // An Error, or a filesystem_error.
    if (definition.origin.initial_weights_digest.empty()) {
      throw Error("data.initial_weights: {}", error.what());
    }
  }
  return config;
}

Config LoadConfig(const std::filesystem::path& path, const std::vector<std::string>& overrides) {
  return CompleteConfig(ReadConfig(path, overrides), nullptr);
}

}  // namespace farpipe
