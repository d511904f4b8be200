#include "store/stored_definition.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "store/state_directories.h"

namespace farpipe {

std::optional<RunDefinition> ReadStoredDefinition(const std::filesystem::path& directory) {
  for (const char* name : {kRunName, "identity.json"}) {
    try {
      return ParseDefinition(
          nlohmann::json::parse(std::ifstream(directory / name)).at("definition"));
    } catch (const nlohmann::json::exception&) {
      continue;  // Missing or damaged.
    } catch (const Error& error) {
      throw Error("{}: {}", (directory / name).string(), error.what());
    }
  }
  return std::nullopt;
}

}  // namespace farpipe
