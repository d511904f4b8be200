#include "fork/archive_check.h"

#include "archive/run_record_writer.h"
#include "config/config.h"
#include "store/state_directories.h"

namespace farpipe {

std::set<StepId> ListArchivedSteps(const std::filesystem::path& output_directory,
                                   const RunHistory& history) try {
  const Config config = ReadConfig(output_directory / kResolvedConfigName, {});
  if (config.runtime.archive.empty()) return {};
  ArchiveReader archive(config.runtime.archive);
  archive.ListObjects();
  CheckArchiveAcceptsRun(archive, history);
  archive.ReadManifests(history);
  return archive.ListIntactSteps();
} catch (const Error&) {
  return {};  // The upload of the fork's record reports it.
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
