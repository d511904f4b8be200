#include "fork/stored_mixtures.h"

#include "data/mixture_record.h"
#include "fork/fork_changes.h"
#include "store/run_files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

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

void AddMixtureFromData(const std::filesystem::path& directory, const DataConfig& data,
                        int run_index, RunHistory& history) {
  for (const std::filesystem::path& path :
       {GetParentDirectory(directory, run_index), directory, std::filesystem::path()}) {
    if (!history.at(run_index).mixture.empty()) return;
    try {
      Config config{.data = path.empty() ? data : ReadConfig(path / kResolvedConfigName, {}).data};
      ApplyOverrides(config, history[run_index].data_overrides);
      AddMixture(IdentifyData(config, {history[run_index]}, directory), history);
    } catch (const Error&) {
      continue;  // CreateFork then reads every source from its start, and DescribeFork says so.
    }
  }
}

}  // namespace farpipe
