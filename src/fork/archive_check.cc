#include "fork/archive_check.h"

#include "archive/run_record_writer.h"
#include "config/config.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {

std::set<StepId> ListArchivedSteps(const std::filesystem::path& output_directory,
                                   const RunHistory& history) {
  std::string location;
  try {
    location = ReadConfig(output_directory / kResolvedConfigName, {}).runtime.archive;
    if (location.empty()) return {};
    ArchiveReader archive(location);
    archive.ListObjects();
    CheckArchiveAcceptsRun(archive, history);
    archive.ReadManifests(history);
    return archive.ListIntactSteps();
  } catch (const IncompatibilityError&) {
    return {};  // The archive refuses the fork's record too.
  } catch (const Error& error) {
    if (location.empty()) return {};  // No start has recorded its configuration.
    ThrowUnreadArchive(error.what());
  }
}

void ThrowUnreadArchive(const std::string& error) {
  throw Error(
      "the archive may have later steps of this run, and cannot be read: {}. Repeat the command "
      "once it answers, or choose the step with --fork-at",
      error);
}

void CheckArchiveIsNotAhead(const std::set<StepId>& archived_steps, const RunHistory& history,
                            Step last_step) {
  const std::set<Step> steps = SelectLineageSteps(archived_steps, history);
  if (steps.empty() || *steps.rbegin() <= last_step) return;
  throw Error(
      "the last commit here is step {0}, but the archive has step {1} of this run. Resume the run "
      "in an empty directory and fork that, or abandon the later steps with --fork-at {0}",
      last_step, *steps.rbegin());
}

}  // namespace farpipe
