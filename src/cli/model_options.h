#pragma once

#include <memory>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/data_tokenizer.h"
#include "data/tokenizer.h"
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
  // Returns the run's tokenizer, or null if it is unknown and `given_path` is empty. Throws Error
  // if `given_path` is another tokenizer.
  std::unique_ptr<Tokenizer> LoadRunTokenizer(const CommittedStep& step,
                                              const std::string& given_path) const;
  // Returns what is known about the tokenizer of the run's data.
  DataTokenizer IdentifyRunTokenizer(const CommittedStep& step) const;
};

// `options` must outlive `command`.
void AddModelOptions(CLI::App& command, ModelOptions& options);
void AddTokenizerOption(CLI::App& command, std::string& path);

}  // namespace farpipe
