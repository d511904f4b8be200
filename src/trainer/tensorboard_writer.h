#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/ids.h"

namespace farpipe {

// Writes scalars to a new event file in `directory`, which TensorBoard merges with earlier ones.
class TensorBoardWriter {
 public:
  // Touches no file before the first scalars.
  explicit TensorBoardWriter(const std::filesystem::path& directory);

  // `scalars` is keyed by tag. Throws Error.
  void AddScalars(Step step, const std::map<std::string, double>& scalars);

 private:
  std::filesystem::path path_;
  bool has_file_ = false;
};

}  // namespace farpipe
