#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/ids.h"
#include "trainer/report_file.h"

namespace farpipe {

// Writes scalars to a new event file in `directory`, which TensorBoard merges with earlier ones.
class TensorBoardWriter {
 public:
  // Touches no file before the first scalars.
  explicit TensorBoardWriter(const std::filesystem::path& directory, int run_index = 0);

  // `scalars` is keyed by tag. A file that was removed is created again, and a write error only
  // gives a warning.
  void AddScalars(Step step, const std::map<std::string, double>& scalars);

 private:
  ReportFile file_;
};

}  // namespace farpipe
