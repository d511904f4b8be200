#include "trainer/archived_run.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "archive/run_record_writer.h"
#include "base/log_output.h"
#include "base/scratch_directory.h"
#include "fork/command_check.h"
#include "fork/run_selection.h"
#include "store/files.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The run's lists of token files select its files among the matches of the patterns. They go to a
// temporary directory, because a start that is refused changes nothing.
std::optional<Digest> IdentifyDataOfArchive(const ArchiveReader& archive, const Config& config) {
  const ScratchDirectory directory;
  WriteArchivedInputs(directory.path(), archive.ReadInputs());
  return ReadCommandData(config, archive.history(), directory.path());
}

}  // namespace

bool ShouldReadArchive(const Config& config, const fs::path& output_directory) {
  return !config.runtime.archive.empty() &&
         std::ranges::all_of(ListStateDirectories(GetPosixFileSystem(), output_directory),
                             NeedsRestore);
}

std::string FindArchivedRunError(const ArchiveReader& archive, const Config& config,
                                 bool checks_data) {
  const RunHistory& history = archive.history();
  const CommandCheck check = CheckCommand(config, std::nullopt, history);
  std::string difference;
  if (!check.IsAccepted()) {
    std::vector<std::string> archived_lines;
    for (const std::string& line : check.unknown_settings) {
      archived_lines.push_back(FormatRunSetting(history.back(), GetSettingName(line)));
    }
    difference = DescribeRunMismatch(archived_lines, check.unknown_settings);
  } else if (checks_data &&
             !CheckCommand(config, IdentifyDataOfArchive(archive, config), history).IsAccepted()) {
    difference = "the content of data.train or data.validation differs, or data.train_weights does";
  }
  if (difference.empty()) return "";
  return fmt::format(
      "the archive {} holds another run: {}. Restore that run's inputs to resume it, or give this "
      "run its own checkpoint.archive",
      archive.location(), difference);
}

void RecordArchivedRun(const ArchiveReader& archive, const fs::path& directory) {
  const ArchivedInputs inputs = archive.ReadInputs();
  CreateDurableDirectory(GetPosixFileSystem(), fs::absolute(directory));
  const auto lock = GetPosixFileSystem().LockDirectory(directory);
  WriteArchivedInputs(directory, inputs);
  RunHistory history = archive.history();
  if (history.size() > 1) history.back().is_from_archive = true;
  RecordRunHistory(GetPosixFileSystem(), directory, history);
}

void AdoptArchivedRun(const Config& config, const fs::path& output_directory, bool is_dry_run) {
  if (!ShouldReadArchive(config, output_directory)) return;
  ArchiveReader archive(config.runtime.archive);
  archive.Refresh();
  if (archive.history().empty()) return;
  RunHistory stored;
  try {
    stored = ReadOutputHistory(output_directory);
  } catch (const DamageError&) {
    // RecordRunHistory repairs the records, or refuses those of another run.
  }
  if (!stored.empty() && !HasLaterForks(archive, stored)) {
    return CheckArchiveAcceptsRun(archive, stored);
  }
  const std::string error = FindArchivedRunError(archive, config, /*checks_data=*/stored.empty());
  if (!error.empty()) throw Error("{}", error);
  if (!is_dry_run) return RecordArchivedRun(archive, output_directory);
  LogToStdout("This start would resume run {} from the archive {}.",
              archive.history().back().run_id.ToHex(), archive.location());
}

std::string DescribeRestore(const ArchiveReader& archive, Step step) {
  if (step > Step(0)) {
    return fmt::format("Restored step {} from the archive {}.", step, archive.location());
  }
  if (archive.history().empty()) return "";
  return fmt::format("The archive {} has no complete step of the run, so it is computed again.",
                     archive.location());
}

ArchiverOptions CreateArchiverOptions(const Config& config, RunHistory runs,
                                      const fs::path& state_directory, std::string owner) {
  return {
      .source = {state_directory, state_directory, std::move(runs),
                 CreateRetentionPolicy(config.runtime, config.definition, config.history),
                 config.data.train.empty() ? std::vector<std::string>() : ListDataSettings(config)},
      .settings = config.runtime,
      .metrics_directory = state_directory / kTensorBoardDirectoryName,
      .owner = std::move(owner),
      .on_warning = [](const std::string& text) { LogToStderr("farpipe: warning: {}", text); }};
}

void PrintArchivedEnd(const ArchiveStatus& status) {
  if (status.IsComplete()) return LogToStdout("{}", DescribeArchivedEnd(status));
  LogToStderr("farpipe: warning: {}", DescribeArchivedEnd(status));
}

}  // namespace farpipe
