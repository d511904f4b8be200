#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "inference/committed_step.h"

namespace CLI {
class App;
}

namespace farpipe {

// The arguments with which `evaluate`, `generate` and `export` select a trained model.
struct ModelOptions {
  std::vector<std::string> sources;  // Directories or, with `secret_file`, addresses.
  std::string secret_file;
  int64_t step = 0;  // 0 selects the newest.

  CommittedStep Load() const;

  // The [data] table that a `train` or `launch` output directory records; otherwise empty.
  DataConfig ReadRecordedData() const;
  // Returns `given_path`, or else the tokenizer.model beside the recorded training data, if any.
  std::optional<std::filesystem::path> FindTokenizer(const std::string& given_path) const;
};

// `options` must outlive `command`.
void AddModelOptions(CLI::App& command, ModelOptions& options);
void AddTokenizerOption(CLI::App& command, std::string& path);

}  // namespace farpipe
