#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/data_tokenizer.h"
#include "inference/committed_step.h"

namespace CLI {
class App;
}

namespace farpipe {

struct StoredModel {
  CommittedStep step;
  DataTokenizer tokenizer;      // What is known about the run's.
  std::string tokenizer_error;  // See StepTokenizer.

  // Returns the run's tokenizer, or nothing if it is unknown and `given_path` is empty. Throws
  // Error if `given_path` is another tokenizer, or is empty although the recorded one is lost.
  std::optional<TokenizerFile> SelectTokenizer(const std::string& given_path) const;
};

// The arguments with which `evaluate`, `generate` and `export` select a trained model.
struct ModelOptions {
  std::vector<std::string> sources;  // Directories or, with `secret_file`, addresses.
  std::string secret_file;
  int64_t step = 0;  // 0 selects the newest.
  std::string run;   // See StepCatalog::SelectRun.

  StoredModel LoadModel() const;
  // Returns ComputeDeniedModes of the checkpoints, or of the secret that gives access to them.
  mode_t ComputeDeniedOutputModes(const std::filesystem::path& output_path) const;

  // The [data] table that a `train` or `launch` output directory records; otherwise empty.
  DataConfig ReadRecordedData() const;

 private:
  std::vector<CheckpointSource> ListSources() const;
  // For a run that has no copy: returns the tokenizer beside its data, if that data is unchanged.
  DataTokenizer IdentifyDataTokenizer(const CommittedStep& step) const;
};

// `options` must outlive `command`.
void AddModelOptions(CLI::App& command, ModelOptions& options);
void AddTokenizerOption(CLI::App& command, std::string& path);

}  // namespace farpipe
