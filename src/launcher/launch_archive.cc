#include "launcher/launch_archive.h"

#include <algorithm>
#include <list>

#include "archive/run_record_writer.h"
#include "base/log_output.h"
#include "store/retention_files.h"
#include "store/state_directories.h"
#include "trainer/archived_run.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// A stage without a worker of its own goes to one without a home stage.
std::map<std::string, std::set<Stage>> AssignStages(const Config& config) {
  std::vector<std::string> free_workers;
  for (const WorkerConfig& worker : config.cluster.workers) {
    if (worker.stage == kNoHomeStage) free_workers.push_back(worker.name);
  }
  std::map<std::string, std::set<Stage>> stages_by_worker;
  for (int stage = 0; stage < config.definition.GetStageCount(); ++stage) {
    const auto worker = std::ranges::find(config.cluster.workers, stage, &WorkerConfig::stage);
    stages_by_worker[worker != config.cluster.workers.end()
                         ? worker->name
                         : free_workers.at(stage % free_workers.size())]
        .emplace(stage);
  }
  return stages_by_worker;
}

}  // namespace

void RestoreWorkers(const Config& config, const RunHistory& runs,
                    const fs::path& output_directory) {
  if (!ShouldReadArchive(config, output_directory)) return;
  ArchiveReader archive(config.runtime.archive);
  RestoreRequest request{
      .history = runs,
      .policy = CreateRetentionPolicy(config.runtime, config.definition, config.history)};
  // A damaged object makes all stages go back.
  std::set<Step> steps;
  while (steps.size() != 1) {
    steps.clear();
    for (const auto& [name, stages] : AssignStages(config)) {
      request.state_directory = output_directory / kWorkersDirectoryName / name;
      request.input_directory = request.state_directory;
      request.stages = stages;
      request.max_step = RestoreStateDirectory(archive, request);
      steps.insert(request.max_step);
    }
  }
  if (const std::string text = DescribeRestore(archive, request.max_step); !text.empty()) {
    LogToStdout("{}", text);
  }
}

ArchiveStatus FinishArchive(const Config& config, const RunHistory& runs,
                            const fs::path& output_directory, bool uploads) {
  if (config.runtime.archive.empty()) return {};
  const Step final_step(config.definition.training.steps);
  ArchiveStatus status{.location = config.runtime.archive,
                       .is_off_site = IsArchiveOffSite(config.runtime),
                       .snapshot_step = final_step};
  PinSet pins;
  std::list<Archiver> archivers;
  for (const fs::path& directory : ListStateDirectories(GetPosixFileSystem(), output_directory)) {
    pins.merge(RetentionFiles(GetPosixFileSystem(), directory).ReadPins());
    if (!uploads) continue;
    ArchiverOptions options = CreateArchiverOptions(config, runs, directory, directory.filename());
    if (!archivers.empty()) options.on_warning = [](const std::string& /*text*/) {};
    archivers.emplace_back(std::move(options)).OnCommit(final_step);
  }
  for (const Archiver& archiver : archivers) archiver.WaitUntilIdle();
  try {
    ArchiveReader archive(status.location);
    archive.ListObjects();
    CheckArchiveAcceptsRun(archive, runs);
    archive.ReadManifests(runs);
    status.SetSteps(archive.ListIntactSteps(), runs, pins);
    status.has_record = archive.run_ids().contains(GetCurrentRunIndex(runs));
  } catch (const Error& error) {
    status.error = error.what();
  }
  PrintArchivedEnd(status);
  return status;
}

}  // namespace farpipe
