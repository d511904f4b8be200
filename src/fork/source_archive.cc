#include "fork/source_archive.h"

#include <algorithm>

#include "base/log_output.h"
#include "base/text_file.h"
#include "base/url_check.h"
#include "config/config.h"
#include "data/data_pattern.h"
#include "store/run_directory.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

bool MatchesFiles(const std::vector<std::string>& patterns) try {
  ExpandPatterns(patterns);
  return true;
} catch (const Error&) {
  return false;
}

// Each worker has recorded its own paths. This selects those that exist on this machine, and
// prefers those of the original run, because the record of a fork names its own.
std::optional<Config> SelectDataSettings(const ArchivedInputs& inputs, const RunHistory& history) {
  std::optional<Config> best;
  std::tuple<bool, bool, bool> best_rank;
  for (const std::vector<std::string>& lines : inputs.data_settings) {
    Config config = ReadOverrides(lines);
    if (inputs.data_settings.size() == 1) return config;
    const std::tuple rank(MatchesFiles(config.data.validation),
                          std::ranges::count(history, lines, &RunRecord::data_overrides) == 0,
                          MatchesFiles(config.data.train));
    if (best && rank <= best_rank) continue;
    best = std::move(config);
    best_rank = rank;
  }
  return best;
}

}  // namespace

bool IsSourceArchive(const std::string& source) {
  return IsS3Url(source) ||
         (IsArchiveLocation(source) && ListStateDirectories(GetPosixFileSystem(), source).empty());
}

SourceArchive::SourceArchive(const std::string& location) : reader_(location) {
  reader_.Refresh();
  for (const auto& [id, reason] : reader_.damaged_steps()) {
    LogToStderr("farpipe: warning: step {} of {} is unusable: {}", id.step, location, reason);
  }
  if (reader_.history().empty()) {
    throw Error("{} holds no archive; give the run's checkpoint.archive", location);
  }
  if (reader_.steps().empty()) throw Error("the archive {} has no complete step", location);
  const ArchivedInputs inputs = reader_.ReadInputs();
  WriteArchivedInputs(record_directory(), inputs);
  RecordRunHistory(GetPosixFileSystem(), record_directory(), reader_.history());
  if (const std::optional<Config> config = SelectDataSettings(inputs, reader_.history())) {
    WriteTextFile(record_directory() / kResolvedConfigName,
                  FormatConfig(*config, SettingSelection::kGiven));
  }
}

SharedBytes SourceArchive::AnswerQuery(const CheckpointQuery& query) const {
  FARPIPE_CHECK(!query.offset);
  if (!query.state) return SharedBytes(Serialize(reader_.CreateInventory()));
  const ArchivedStep* step = reader_.FindStepOfState(*query.state);
  FARPIPE_CHECK(step != nullptr);  // The inventory has named the state.
  return reader_.LoadState(*step, query.state->stage);
}

const ArchivedStep& SourceArchive::GetStep(const CommitRecord& commit) const {
  for (const auto& [id, step] : reader_.steps()) {
    if (step.manifest.commit == commit) return step;
  }
  throw Error("the archive {} does not have step {}", reader_.location(), commit.step);
}

}  // namespace farpipe
