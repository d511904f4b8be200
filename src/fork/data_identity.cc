#include "fork/data_identity.h"

#include <algorithm>
#include <set>

#include "data/source_weights.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"

namespace farpipe {

Config CreateDataConfig(Config config, const RunRecord& run) {
  const RunDefinition current = ParseDefinition(run.definition);
  // The delay does not affect the data, and a value that a fork has replaced may exclude the run's.
  config.definition.training.update_delay = 0;
  config.definition.training.delayed_microbatches = 0;
  config.given_settings.insert({"training.update_delay", "training.delayed_microbatches"});
  ResolveDefinition(config, &current);
  config.history.clear();
  return config;
}

DataIdentity GetDataIdentity(const RunInputs& inputs) {
  return {inputs.dataset->digest(),    inputs.dataset->mixture(), inputs.dataset->tokenizer(),
          inputs.dataset->file_list(), inputs.file_mismatch,      !inputs.file_notes.empty()};
}

DataIdentity IdentifyData(Config config, const RunHistory& history,
                          const std::filesystem::path& record_directory) {
  config = CreateDataConfig(std::move(config), history.back());
  const auto is_history_data = [&](Digest digest) {
    return std::ranges::any_of(history, [&](const RunRecord& run) { return HasData(run, digest); });
  };
  const auto identify = [&](std::optional<Digest> expected_digest) {
    return GetDataIdentity(OpenWorkerInputs(
        config, record_directory, /*is_existing_run=*/false,
        {.data_digest = expected_digest, .logs_notes = false, .is_history_data = is_history_data}));
  };
  DataIdentity data = identify(std::nullopt);
  if (is_history_data(data.digest)) return data;
  // The directory may list the files of a run outside `history`.
  std::set<Digest> digests;
  for (const RunRecord& run : RunHistory(history.rbegin(), history.rend())) {
    if (!run.data_digest || !digests.insert(*run.data_digest).second) continue;
    if (DataIdentity other = identify(run.data_digest); other.digest == run.data_digest)
      return other;
  }
  return data;
}

namespace {

// Returns the tables that may name the data of the run at `run_index`, the most specific first.
std::vector<DataConfig> ListRunTables(const RunHistory& history, int run_index,
                                      const std::filesystem::path& directory) {
  const RunRecord& run = history.at(run_index);
  std::vector<DataConfig> tables;
  // A resolved configuration has the table of a command, which a fork may have replaced.
  const auto add_table = [&](const std::optional<DataConfig>& table) {
    if (!table || table->train.empty()) return;
    if (!run.mixture.empty() && !HasSourceWeights(run.mixture, table->train_weights)) return;
    const auto is_listed = [&](const DataConfig& other) {
      return std::tie(other.train, other.train_weights, other.validation) ==
             std::tie(table->train, table->train_weights, table->validation);
    };
    if (std::ranges::none_of(tables, is_listed)) tables.push_back(*table);
  };
  add_table(ReadOverrides(run.data_overrides).data);
  if (directory.empty()) return tables;
  // The original run was started with its own table, unlike a fork that has returned to its data.
  if (HasSameData(history.front(), run)) add_table(ReadRunData(directory, 0));
  add_table(ReadRunData(directory, run_index));
  add_table(ReadRecordedData(directory));
  return tables;
}

}  // namespace

DataConfig FindRecordedTable(const RunHistory& history, int run_index,
                             const std::filesystem::path& directory) {
  const RunRecord& run = history.at(run_index);
  for (const DataConfig& table : ListRunTables(history, run_index, directory)) {
    // A directory that has joined or restored a fork records its command's table for every run.
    const std::vector<std::string> lines = ListDataSettings({.data = table});
    const auto is_other_run = [&](const RunRecord& other) {
      return other.data_overrides == lines && !HasSameData(run, other);
    };
    if (lines == run.data_overrides || std::ranges::none_of(history, is_other_run)) return table;
  }
  return {};
}

RunData FindRunData(const RunHistory& history, int run_index,
                    const std::filesystem::path& directory, const DataConfig& command_data) {
  const RunRecord& run = history.at(run_index);
  std::vector<DataConfig> tables = ListRunTables(history, run_index, directory);
  tables.push_back(command_data);
  for (DataConfig& table : tables) {
    table.cache_mib = command_data.cache_mib;
    try {
      if (HasData(run, IdentifyData({.data = table}, {run}, directory).digest)) {
        return {table, /*is_verified=*/true};
      }
    } catch (const Error&) {
      continue;  // The files may have moved, or be on other machines.
    }
  }
  return {FindRecordedTable(history, run_index, directory)};
}

bool HasOtherValidationData(const RunRecord& run, const DataIdentity& data) {
  if (run.mixture.empty() || data.file_list.sources.empty()) return !HasData(run, data.digest);
  return !HasData(run, ComputeDataDigest(run.mixture, data.file_list.sources.back().digest));
}

bool HasSameData(const RunRecord& run, const RunRecord& fork) {
  return run.run_id == fork.run_id || (fork.data_digest && HasData(run, *fork.data_digest));
}

}  // namespace farpipe
