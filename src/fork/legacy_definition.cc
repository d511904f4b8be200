#include "fork/legacy_definition.h"

#include "fork/stored_mixtures.h"
#include "stage/stage_state.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

bool IsInitialWeightsLine(const std::string& line) {
  return line.starts_with("initial_weights = ");
}

// Combines resolved_config.toml with the metadata's run ID and the initial weights of `reported`.
// Returns no run if a file is missing or damaged.
RunHistory ReadResolvedRun(const fs::path& directory, const RunHistory& reported) try {
  // Later lines override these, which ListGivenSettings may omit.
  std::vector<std::string> lines = {fmt::format("numerics_version = \"{}\"", kNumericsVersion),
                                    "training.validation_microbatches = 0"};
  std::ranges::copy(ListGivenSettings(ReadConfig(directory / kResolvedConfigName, {})),
                    std::back_inserter(lines));
  for (const RunRecord& run : reported) {
    std::ranges::copy_if(run.definition, std::back_inserter(lines), IsInitialWeightsLine);
  }
  for (const fs::path& path : ListStateDirectories(GetPosixFileSystem(), directory)) {
    if (const auto metadata = StoreReader(GetPosixFileSystem(), path).ReadMetadata()) {
      return {{metadata->run_id, ListDefinition(ParseDefinition(lines))}};
    }
  }
  return {};
} catch (const Error&) {
  return {};
}

// Returns the run of the first intact checkpoint, or no run.
RunHistory ReadCheckpointRun(const fs::path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  for (const fs::path& state_directory : ListStateDirectories(file_system, directory)) {
    for (const fs::path& path : StoreReader(file_system, state_directory).ListCheckpointPaths()) {
      try {
        const SharedBytes state = ReadCheckpointFile(file_system, path).state_bytes;
        return {{ParseStateInfo(state.span()).run_id,
                 ListDefinition(ReadStateDefinition(state.span()))}};
      } catch (const Error&) {
        continue;
      }
    }
  }
  return {};
}

bool MatchesRunId(const fs::path& directory, const DataConfig& data, RunHistory history) {
  if (history.empty()) return false;
  AddRecordedMixtures(directory, history);
  AddMixtureFromData(directory, data, /*run_index=*/0, history);
  return history.front().data_digest.has_value();
}

}  // namespace

bool RepairLegacyDefinition(const fs::path& output_directory, const DataConfig& data,
                            RunHistory& history) {
  if (output_directory.empty() || history.size() > 1 || ReadOriginalRun(output_directory))
    return true;
  const RunHistory resolved = ReadResolvedRun(output_directory, history);
  const bool are_equal = !history.empty() && !resolved.empty() &&
                         history.front().definition == resolved.front().definition &&
                         history.front().run_id == resolved.front().run_id;
  // resolved_config.toml does not confirm the digest of the initial weights.
  if (are_equal && std::ranges::none_of(history.front().definition, IsInitialWeightsLine))
    return true;
  if (MatchesRunId(output_directory, data, history)) return true;
  const auto adopt_run = [&](const RunHistory& candidate) {
    if (!MatchesRunId(output_directory, data, candidate)) return false;
    history = candidate;
    return true;
  };
  return adopt_run(resolved) || adopt_run(ReadCheckpointRun(output_directory)) || are_equal ||
         resolved.empty();
}

}  // namespace farpipe
