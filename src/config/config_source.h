#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/fields.h"
#include "config/config.h"

namespace farpipe {

// Everything that the result of ReadConfig depends on, so that a process can compute the same
// configuration after its file or its working directory has changed.
struct ConfigSource {
  std::string path;  // For messages.
  std::string text;
  std::vector<std::string> overrides;
  // The bases of the relative paths in `text` and in `overrides`.
  std::string file_directory;
  std::string working_directory;
  FARPIPE_FIELDS(path, text, overrides, file_directory, working_directory)
};

// The two halves of ReadConfig. Both throw Error.
ConfigSource ReadConfigSource(const std::filesystem::path& path,
                              const std::vector<std::string>& overrides);
Config ParseConfigSource(const ConfigSource& source);

}  // namespace farpipe
