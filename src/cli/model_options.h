#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/data_tokenizer.h"
#include "fork/source_archive.h"
#include "inference/committed_step.h"

namespace CLI {
class App;
}

namespace farpipe {

struct StoredModel {
  CommittedStep step;
  DataTokenizer tokenizer;      // What is known about the run's.
  std::string tokenizer_error;  // See StepTokenizer.
  // The sources, with SourceArchive::record_directory for each of `archives`.
  std::vector<std::string> record_directories;
  std::map<std::string, std::shared_ptr<const SourceArchive>> archives;  // By location.

  // Returns the run's tokenizer, or nothing if it is unknown and `given_path` is empty. Throws
  // Error if `given_path` is another tokenizer, or is empty although the recorded one is lost.
  std::optional<TokenizerFile> SelectTokenizer(const std::string& given_path) const;

  // The [data] table that an output directory or an archive records; otherwise empty.
  DataConfig ReadRecordedData() const;
  // For a run that has no copy: returns the tokenizer beside its data, if that data is unchanged.
  DataTokenizer IdentifyDataTokenizer() const;
};

// The arguments with which `evaluate`, `generate` and `export` select a trained model.
struct ModelOptions {
  std::vector<std::string> sources;  // Directories, archives or, with `secret_file`, addresses.
  std::string secret_file;
  int64_t step = 0;  // 0 selects the newest.
  std::string run;   // See StepCatalog::SelectRun.

  StoredModel LoadModel(StateLoading loading = StateLoading::kAll) const;
  // Returns ComputeDeniedModes of the checkpoints, or of the secret that gives access to them.
  mode_t ComputeDeniedOutputModes(const std::filesystem::path& output_path) const;

  // Calls `compute`, which must print nothing before it has read every state. States are read on
  // demand from archives, and for the newest step of directories. If a running job deletes that
  // step meanwhile, `compute` is called again with all states of the newest step in memory.
  void ComputeWithModel(const std::function<void(const StoredModel&)>& compute) const;

 private:
  // Those of the sources that are no archives.
  std::vector<CheckpointSource> ListSources() const;
};

// `options` must outlive `command`.
void AddModelOptions(CLI::App& command, ModelOptions& options);
void AddTokenizerOption(CLI::App& command, std::string& path);

}  // namespace farpipe
