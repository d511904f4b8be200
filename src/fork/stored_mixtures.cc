#include "fork/stored_mixtures.h"

#include <fmt/ranges.h>

#include "base/text_file.h"
#include "data/mixture_record.h"
#include "fork/fork_changes.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

constexpr const char* kCommandTableName = "command_data.toml";

void AddMixture(const DataIdentity& data, RunHistory& history) {
  for (RunRecord& run : history) {
    if (!HasData(run, data.digest)) continue;
    run.data_digest = data.digest;
    run.mixture = data.mixture;
  }
}

}  // namespace

void AddRecordedMixtures(const std::filesystem::path& directory, RunHistory& history) {
  for (const auto& [digest, mixture] : ReadMixtureRecords(directory)) {
    AddMixture({digest, mixture}, history);
  }
}

std::optional<DataConfig> ReadRecordedData(const std::filesystem::path& directory) try {
  return ReadConfig(directory / kResolvedConfigName, {}).data;
} catch (const Error&) {
  return std::nullopt;
}

std::optional<DataConfig> ReadRunData(const std::filesystem::path& directory, int run_index) try {
  const StoreReader reader = StoreReader(GetPosixFileSystem(), directory).SelectRun(run_index);
  return ReadRecordedData(reader.FindRunFile(kResolvedConfigName).parent_path());
} catch (const Error&) {
  return std::nullopt;
}

void WriteCommandTable(const std::filesystem::path& output_directory,
                       const DataConfig& command_data, const DataConfig& run_data) {
  const std::filesystem::path path = output_directory / kCommandTableName;
  const std::vector<std::string> lines = ListDataSettings({.data = command_data});
  if (lines != ListDataSettings({.data = run_data})) {
    return WriteTextFile(path, fmt::format("{}\n", fmt::join(lines, "\n")));
  }
  std::error_code ignored;  // A reader compares the digest of the data.
  std::filesystem::remove(path, ignored);
}

std::optional<DataConfig> ReadCommandTable(const std::filesystem::path& output_directory) try {
  return ReadConfig(output_directory / kCommandTableName, {}).data;
} catch (const Error&) {
  return std::nullopt;
}

std::vector<DataConfig> ListDataCandidates(const std::filesystem::path& directory,
                                           const DataConfig& data, int run_index) {
  if (directory.empty()) return {data};  // The fork's target is an address.
  std::vector<DataConfig> candidates;
  for (const auto& recorded : {ReadRunData(directory, run_index), ReadRecordedData(directory)}) {
    if (recorded) candidates.push_back(*recorded);
  }
  candidates.push_back(data);
  return candidates;
}

void AddMixtureFromData(const std::filesystem::path& directory, const DataConfig& data,
                        int run_index, RunHistory& history) {
  for (const DataConfig& candidate : ListDataCandidates(directory, data, run_index)) {
    if (!history.at(run_index).mixture.empty()) return;
    try {
      Config config{.data = candidate};
      ApplyOverrides(config, history[run_index].data_overrides);
      AddMixture(IdentifyData(config, {history[run_index]}, directory), history);
    } catch (const Error&) {
      continue;  // CreateFork then reads every source from its start, and DescribeFork says so.
    }
  }
}

}  // namespace farpipe
