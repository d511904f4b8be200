#include "stage/load_config.h"

#include "base/error.h"
#include "stage/initial_weights.h"

namespace farpipe {

Config CompleteConfig(Config config, const RunDefinition* stored) {
  ResolveDefinition(config, stored);
  RunDefinition& definition = config.definition;
  if (config.data.initial_weights.empty() || definition.origin.fork.step > 0) return config;
  try {
    definition.initial_weights =
        std::make_shared<const InitialWeights>(config.data.initial_weights, definition);
    definition.origin.initial_weights_digest = definition.initial_weights->digest().ToHex();
  } catch (const Error& error) {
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
