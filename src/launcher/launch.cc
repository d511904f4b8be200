#include "launcher/launch.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/descriptor_limit.h"
#include "base/log_output.h"
#include "base/memory_size.h"
#include "base/terminal_text.h"
#include "base/text_file.h"
#include "client/stored_mirror.h"
#include "config/path_encoding.h"
#include "fork/recovery_advice.h"
#include "fork/stored_mixtures.h"
#include "launcher/alert_printer.h"
#include "launcher/launch_archive.h"
#include "launcher/local_cluster.h"
#include "launcher/trace_merge.h"
#include "monitor/monitor.h"
#include "stage/run_inputs.h"
#include "stage/stage_engine.h"
#include "store/finished_retention.h"
#include "store/retention_files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"
#include "trainer/model_size.h"
#include "trainer/output_check.h"
#include "trainer/run_progress.h"
#include "worker/memory_check.h"
#include "worker/stored_roster.h"

namespace farpipe {
namespace {

constexpr int kSignalExitStatusBase = 128;
constexpr size_t kMaxFaultFileBytes = size_t{16} << 20;

FaultSchedule LoadFaultSchedule(const std::filesystem::path& path, const Config& config) {
  const std::string text = path.empty() ? "" : ReadTextFile(path, kMaxFaultFileBytes);
  try {
    return ParseFaultSchedule(text, config);
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

// Each worker checks only its own needs, and the kernel would kill them in turn.
void CheckClusterMemory(const Config& config) {
  std::vector<Stage> stages;
  stages.reserve(config.cluster.workers.size());
  // A worker without a stage may host any; the first stands for them.
  const auto get_stage = [](const WorkerConfig& worker) {
    return Stage(std::max(worker.stage, 0));
  };
  for (const WorkerConfig& worker : config.cluster.workers) stages.push_back(get_stage(worker));
  CheckWeightsFitMemory(config.definition, stages);
  const auto definition = std::make_shared<RunDefinition>(config.definition);
  std::map<int, size_t> bytes_by_stage;
  size_t total_bytes = 0;
  for (const WorkerConfig& worker : config.cluster.workers) {
    size_t& min_bytes = bytes_by_stage[worker.stage];
    if (min_bytes == 0) {
      const StageEngine engine(definition, Digest(), get_stage(worker), /*dataset=*/nullptr);
      min_bytes = ComputeStepMemoryBytes(ComputeMemorySizes(engine, worker.threads));
    }
    total_bytes += min_bytes;
  }
  if (total_bytes <= GetMemorySizeBytes()) return;
  throw Error(
      "the {} workers of [cluster] need at least {} MiB of memory, but this process may use only "
      "{} MiB; use a smaller model, fewer workers, or `farpipe worker` on several machines",
      config.cluster.workers.size(), total_bytes >> 20, GetMemorySizeBytes() >> 20);
}

// Returns why the workers must restore a retained step or the log of a finished run, or an empty
// string.
std::string DescribeDamage(const OutputDirectory& output, const StoredMirror& mirror) {
  FileSystem& file_system = GetPosixFileSystem();
  const Step final_step(output.config().definition.training.steps);
  std::set<std::filesystem::path> member_directories;
  for (const WorkerConfig& worker : output.config().cluster.workers) {
    member_directories.insert(output.GetWorkerDirectory(worker.name));
  }
  std::vector<Digest> expected_digests;
  std::set<Digest> intact_digests;
  for (const auto& directory : ListStateDirectories(file_system, output.path())) {
    const StoreReader reader(file_system, directory);
    const CommitLogScan scan = reader.ScanCommits(output.run_id(), [](const CommitRecord&) {});
    if (member_directories.contains(directory) && !scan.damage_report.empty() && !scan.is_torn) {
      return scan.damage_report;
    }
    for (const CommitRecord& record : reader.ReadCommits(final_step, 1)) {
      expected_digests = record.state_digests;
    }
    for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
      if (!mirror.IsRetained(file.run_index, file.step)) continue;
      try {
        const CheckpointHeader header = ReadCheckpointHeader(file_system, file.path);
        VerifyCheckpointFile(file_system, file.path, header);
        intact_digests.insert(header.entry.info.digest);
      } catch (const DamageError& error) {
        // No worker would replace a damaged file in another directory.
        if (member_directories.contains(directory)) return error.what();
      } catch (const FileError& error) {
        if (member_directories.contains(directory)) return error.what();
      }
    }
  }
  for (size_t stage = 0; stage < expected_digests.size(); ++stage) {
    if (!intact_digests.contains(expected_digests[stage])) {
      return fmt::format("no worker has an intact checkpoint of stage {}", stage);
    }
  }
  return "";
}

bool HasOneSite(const std::vector<WorkerConfig>& workers) {
  return std::ranges::count(workers, workers.front().site, &WorkerConfig::site) ==
         std::ssize(workers);
}

// StoredMirror::DescribeMissingCopy for a [cluster] with one site, whose workers have met others.
// It counts the directories of the absent sites' workers.
std::string DescribeMissingCopyOfAbsentSites(const OutputDirectory& output) try {
  Config config = output.config();
  const std::vector<WorkerConfig>& members = output.config().cluster.workers;
  const std::string& site = members.front().site;
  if (!HasOneSite(members)) return "";
  std::vector<WorkerConfig>& workers = config.cluster.workers;
  for (const WorkerConfig& member : members) {
    for (const RosterEntry& entry : ReadStoredRoster(output.GetWorkerDirectory(member.name))) {
      if (entry.site == site || std::ranges::count(workers, entry.name, &WorkerConfig::name) > 0) {
        continue;
      }
      workers.push_back({.name = entry.name, .site = entry.site});
    }
  }
  return StoredMirror(config, output.path()).DescribeMissingCopy();
} catch (const Error&) {
  return "";  // Neither the metadata nor an absent worker's directory is needed by a finished run.
}

// Returns whether the run is finished, intact and mirrored. If it is only finished, removes the
// markers, so that the run counts as finished only once the workers have restored the copies.
bool VerifyFinishedRun(const OutputDirectory& output, bool has_faults) {
  if (!output.IsRunFinished()) return false;
  const StoredMirror mirror(output.config(), output.path());
  std::string risk = mirror.DescribeMissingCopy();
  if (risk.empty() && !has_faults) risk = DescribeMissingCopyOfAbsentSites(output);
  if (const std::string damage = DescribeDamage(output, mirror); !damage.empty()) {
    LogToStderr("farpipe: warning: restoring the finished run: {}", damage);
  } else if (!risk.empty()) {
    LogToStderr("farpipe: warning: mirroring the finished run: {}", risk);
  } else {
    if (const std::set<Step> steps = mirror.ListLostSteps(RetentionReason::kPin); !steps.empty()) {
      LogToStderr("farpipe: warning: no worker holds some stage of pinned step {}",
                  fmt::join(steps, ", "));
    }
    return true;
  }
  for (const auto& directory : ListStateDirectories(GetPosixFileSystem(), output.path())) {
    RetentionFiles(GetPosixFileSystem(), directory).RemoveFinishedMarker();
  }
  return false;
}

// Whether the workers are in one site, and the off-site archive lacks what that site has.
bool LacksSecondSite(const OutputDirectory& output, const ArchiveStatus& archive) {
  const Config& config = output.config();
  if (!HasOneSite(config.cluster.workers)) return false;
  const StoredMirror mirror(config, output.path());
  std::set<Step> lost_steps = mirror.ListLostSteps(RetentionReason::kPin);
  lost_steps.merge(mirror.ListLostSteps(RetentionReason::kOrigin));
  return archive.LacksSecondCopy(lost_steps);
}

// Returns whether it has warned of missing copies. A worker that restarted while the others exited
// cannot check the copies, so the directories decide if the workers disagree.
bool WarnOfUnmirroredEnd(const LocalCluster& cluster, const OutputDirectory& output) {
  const std::string warning = cluster.DescribeUnmirroredEnd();
  if (warning.empty() ||
      (cluster.HasMirroredEnd() &&
       StoredMirror(output.config(), output.path()).DescribeMissingCopy().empty())) {
    return false;
  }
  LogToStderr("farpipe: warning: {}", warning);
  return true;
}

}  // namespace

int LaunchRun(LaunchOptions options) {
  IgnoreWriteSignals();  // Workers inherit this, so SetDiskFull gives them write errors.
  ValidateCluster(options.config);
  CheckClusterMemory(options.config);
  FaultSchedule schedule = LoadFaultSchedule(options.faults_path, options.config);
  for (auto* workers : {&options.config.cluster.workers, &schedule.workers}) {
    for (WorkerConfig& worker : *workers) worker.threads *= options.thread_multiplier;
  }
  const RunInputs inputs = OpenRunInputs(options.config, options.output_directory);
  const DataConfig command_data = std::exchange(options.config.data, inputs.data);
  CheckPathEncoding(options.config.data);  // The workers read resolved_config.toml.
  CheckOutputDirectory(options.output_directory, OutputOwner::kLaunch, options.config, inputs);
  if (options.is_dry_run) {
    PrintEscaped("{}\n{}\n", DescribeRun(options.config), kDryRunMessage);
    return 0;
  }

  Monitor monitor(options.monitor_address);
  OutputDirectory output(options.output_directory, options.config, inputs);
  inputs.dataset->SaveRecord(output.path());
  RunReport& report = output.report();
  if (VerifyFinishedRun(output, !schedule.faults.empty())) {
    LogToStdout("{}", DescribeRun(options.config));
    report.WriteSummary(nlohmann::json::object());
    LogToStdout("The run is already finished, at step {}.", report.GetLastStep());
    const ArchiveStatus archive =
        FinishArchive(output.config(), output.runs(), output.path(), /*uploads=*/true);
    const Config& config = output.config();
    DeleteReleasedCheckpoints(
        output.path(), config.history,
        CreateRetentionPolicy(config.runtime, config.definition, config.history));
    return LacksSecondSite(output, archive) ? kWorkerUnmirroredExitStatus : 0;
  }
  if (options.config.history.empty() &&
      !options.config.definition.CanStartFrom(report.GetLastStep())) {
    throw Error("the run has no commit yet, so data.initial_weights must name its initial weights");
  }
  WriteCommandTable(output.path(), command_data, inputs.data);
  if (options.writes_trace) {
    std::filesystem::remove_all(output.GetTraceDirectory());
    std::filesystem::create_directory(output.GetTraceDirectory());
  }

  RaiseDescriptorLimit();  // The proxy holds two descriptors per connection between sites.
  LocalCluster cluster(options, schedule, output);
  StartLogThreads();
  LogToStdout("{}", DescribeRun(options.config));
  LogToStdout("Starting {} workers after step {}; their logs are in {}",
              options.config.cluster.workers.size(), report.GetLastStep(),
              output.GetWorkerDirectory("").string());
  monitor.Start(RunLocator(output.path(), {}), output.path(), options.config);
  if (!monitor.url().empty()) LogToStdout("Status page: {}", monitor.url());
  std::jthread alert_printer = StartAlertPrinter(output.path());
  cluster.RunWorkers();
  alert_printer.request_stop();

  output.RecoverCommits();
  report.WriteSummary(cluster.BuildSummary());
  if (options.writes_trace) {
    MergeTraces(output.GetTraceDirectory(), output.path() / "trace.json");
    std::filesystem::remove_all(output.GetTraceDirectory());
  }
  const char* const end_phase = cluster.failure().empty() ? "stopped" : "failed";
  monitor.AnnounceEnd(output.IsRunFinished() ? "finished" : end_phase, cluster.failure());
  if (output.IsRunFinished()) {
    output.RecordRunsInWorkers();  // So that a later start changes no file.
    FinishArchive(output.config(), output.runs(), output.path(), /*uploads=*/false);
    // The workers write their markers before they wait for the archive.
    if (cluster.interrupt_signal() != 0 && !cluster.HasMirroredEnd()) {
      LogToStdout("Stopped before the copies were checked. Run the same command again to resume.");
      return kSignalExitStatusBase + cluster.interrupt_signal();
    }
    // A schedule of faults takes workers and disks away on purpose.
    return WarnOfUnmirroredEnd(cluster, output) && schedule.faults.empty()
               ? kWorkerUnmirroredExitStatus
               : 0;
  }
  if (cluster.failure_kind() == FailureKind::kDivergence) {
    throw Error("{}", AddRecoveryAdvice(cluster.failure(), output.config(), output.path(),
                                        /*cluster_steps=*/std::nullopt));
  }
  if (!cluster.failure().empty()) throw Error("{}", cluster.failure());
  LogToStdout("Stopped after step {}. Run the same command again to resume.", report.GetLastStep());
  return cluster.interrupt_signal() == 0 ? 0 : kSignalExitStatusBase + cluster.interrupt_signal();
}

}  // namespace farpipe
