#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "config/run_definition.h"
#include "config/run_history.h"
#include "config/runtime_settings.h"

namespace farpipe {

// The [data] table. The run's ID covers the content of these files, but not their paths.
struct DataConfig {
  std::vector<std::string> train;       // Absolute glob patterns.
  std::vector<std::string> validation;  // Absolute glob patterns.
  // The share of the sequences of each pattern of `train`. If empty, they form one source.
  std::vector<double> train_weights;
  std::string initial_weights;  // An absolute path, or empty.
  int cache_mib = 4096;         // Disk space for the parts of s3:// files that have been read.
};

// A worker without a home stage hosts the stages that need it.
inline constexpr int kNoHomeStage = -1;

struct WorkerConfig {
  std::string name;  // Letters, digits, '-', '_' and '.'; unique in the cluster.
  int stage = kNoHomeStage;
  std::string site = "local";
  double speed = 1;  // The share of each core that `launch` allows.
  int threads = 1;
  std::string isa;  // The worker's FARPIPE_ISA; empty inherits the launcher's.
};

struct LinkConfig {
  std::vector<std::string> sites;  // Exactly two.
  double mbit_per_second = 0;
  double round_trip_ms = 0;
};

// The [cluster] table.
struct ClusterConfig {
  std::vector<WorkerConfig> workers;
  std::vector<LinkConfig> links;
};

struct Config {
  RunDefinition definition;
  DataConfig data;
  ClusterConfig cluster;
  RuntimeSettings runtime;
  std::set<std::string> given_settings;  // The names that the file or an override sets.
  RunHistory history;  // Empty unless the run is a fork, which is then its last entry.

  int GetRunIndex() const { return GetCurrentRunIndex(history); }
};

// Reads a TOML file and applies `overrides`, each of the form "table.key=value". The value is TOML,
// or else a bare string. Relative paths in overrides are resolved against the working directory.
// Throws Error, naming the setting, for an unknown key or a bad value. The definition is incomplete
// until ResolveDefinition.
Config ReadConfig(const std::filesystem::path& path, const std::vector<std::string>& overrides);

// The same for a command without a configuration file.
Config ReadOverrides(const std::vector<std::string>& overrides);

// Applies overrides as ReadConfig does.
void ApplyOverrides(Config& config, const std::vector<std::string>& overrides);

// Returns a "table.key = value" line for each setting of the definition that `config` gives.
std::vector<std::string> ListGivenSettings(Config config);
// Whether the setting called `name` selects the training or the validation data.
bool IsDataSetting(const std::string& name);
// Returns such a line for each of those settings.
std::vector<std::string> ListDataSettings(Config config);

// Sets the origin and every setting of the definition that is not given: to its value in `stored`,
// or to the default of a new run if that is null. Throws Error if the result is inconsistent.
void ResolveDefinition(Config& config, const RunDefinition* stored);

// The configuration of a new run from TOML text, with relative paths resolved against
// `base_directory`. It opens no file; LoadConfig (stage/load_config.h) reads the initial weights.
Config ParseConfig(std::string_view text, const std::filesystem::path& base_directory,
                   const std::vector<std::string>& overrides);

enum class SettingSelection : uint8_t { kAll, kGiven };

// Returns TOML with the selected settings and the cluster, which parses to an equal configuration.
std::string FormatConfig(Config config, SettingSelection selection = SettingSelection::kAll);

// Throws Error, naming `setting`, unless `name` is a valid name of a worker or a site.
void ValidateName(const std::string& setting, const std::string& name);

// Throws Error unless every stage of the model has a worker that can host it and every link joins
// two of their sites. LoadConfig does not require this: only `launch` and `plan` read the cluster.
void ValidateCluster(const Config& config);

}  // namespace farpipe
