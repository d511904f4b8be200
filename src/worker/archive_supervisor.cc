#include "worker/archive_supervisor.h"

#include "archive/directory_owner.h"
#include "archive/run_record_writer.h"
#include "protocol/messages/membership.h"
#include "store/state_directories.h"
#include "trainer/archived_run.h"
#include "worker/background_job.h"

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kWatchInterval{100};
constexpr std::chrono::seconds kReplayCheckInterval{2};
// The uploads of a site may leave through the same link as its activations.
constexpr double kMaxLinkShare = 0.2;
constexpr double kUnknownLinkMbitPerSecond = 100;

// Returns the archive's history if it has forks that `runs` lacks, after recording it for a
// restore.
RunHistory AdoptLaterForks(const WorkerOptions& options, const RunHistory& runs) {
  ArchiveReader archive(options.config.runtime.archive);
  archive.ListObjects();
  if (archive.run_ids().empty() || archive.run_ids().rbegin()->first < std::ssize(runs)) return {};
  archive.ReadHistory();
  const RunHistory& history = archive.history();
  if (!HasLaterForks(archive, runs) ||
      std::ranges::any_of(std::span(history).subspan(runs.size()), &RunRecord::is_side_branch)) {
    return {};
  }
  RequestRestore(options.state_directory);
  RecordArchivedRun(archive, options.state_directory);
  return history;
}

ArchiveOwnership ReadInitialOwnership(const WorkerOptions& options) try {
  return ReadArchiveOwnership(options.state_directory, options.config.runtime.archive);
} catch (const Error&) {
  return {};  // The node reports a failed disk.
}

}  // namespace

// Peers must learn that this is a copy before they get its pins.
ArchiveSupervisor::ArchiveSupervisor(WorkerServices services)
    : services_(services),
      archive_id_(ComputeDigest(Serialize(services.options.config.runtime.archive))),
      ownership_(ReadInitialOwnership(services.options)) {}

void ArchiveSupervisor::StartUploads(const RunHistory& runs, bool is_paused) {
  const WorkerOptions& worker = services_.options;
  if (worker.config.runtime.archive.empty()) return;
  runs_ = runs;
  ArchiverOptions options =
      CreateArchiverOptions(worker.config, runs, worker.state_directory, worker.name);
  options.thread_count = worker.thread_count;
  options.is_paused = is_paused;
  options.has_peers = true;
  // Under `launch`, the output directory has the metrics of all stages.
  if (worker.IsLaunched() && worker.name == worker.config.cluster.workers.at(0).name) {
    options.metrics_directory =
        worker.state_directory.parent_path().parent_path() / kTensorBoardDirectoryName;
  }
  options.on_warning = [this](const std::string& text) {
    asio::post(services_.io_context, [this, text] {
      if (!services_.exit.HasBegun()) services_.console.PrintWarning(text);
    });
  };
  archiver_.emplace(std::move(options));
}

Task<> ArchiveSupervisor::WatchNode(NodeRunner& runner) {
  SpawnTask(services_.io_context.get_executor(), ShareOwnership(runner));
  if (!archiver_) co_return;
  download_thread_.emplace("download");
  SpawnTask(services_.io_context.get_executor(), FollowArchivedForks());
  SpawnTask(services_.io_context.get_executor(), ShortenReplays(runner));
  for (; !services_.exit.HasBegun(); co_await SleepFor(kWatchInterval)) {
    archiver_->SetPeerRules(runner.node().GetPeerRules());
    archiver_->SetPeerRoles(GetPeerRoles(runner.node()));
    if (archiver_->OnCommit(runner.node().GetCommittedStep())) {
      LimitUploadRate(runner.GetNodeForInput().GetStatus(/*polls_leaders=*/false));
    }
  }
}

PeerRoles ArchiveSupervisor::GetPeerRoles(const Node& node) const {
  const ArchiveClaim claim = node.CombinePeerClaims(archive_id_);
  return {claim.is_copy, claim.owned_archive.has_value(), claim.is_confirmed,
          /*has_former_copy=*/node.CombinePeerClaims(/*archive_id=*/Digest()).is_copy};
}

// The archive cannot tell a new worker whether its cluster is the original: a copy has the same
// run, and during an outage there is no answer. A copy without an archive may get one later.
Task<> ArchiveSupervisor::ShareOwnership(NodeRunner& runner) {
  ArchiveClaim published_claim;
  while (!services_.exit.HasBegun()) {
    const bool is_confirmed = ownership_.role == ArchiveRole::kConfirmedOwner;
    ArchiveClaim claim{.is_copy = ownership_.was_copy};
    if (archiver_ && IsOwner(ownership_.role)) {
      claim.owned_archive = archive_id_;
      claim.is_confirmed = is_confirmed;
    }
    if (std::exchange(published_claim, claim) != claim) {
      runner.GetNodeForInput().SetArchiveClaim(claim);
    }
    if (is_confirmed && (ownership_.was_copy || !archiver_)) co_return;
    co_await SleepFor(kWatchInterval);
    if (services_.exit.HasBegun()) co_return;
    const PeerRoles peers = GetPeerRoles(runner.node());
    if (!archiver_ && !peers.has_copy && !IsCopy(ownership_.role)) continue;
    // A new worker may have created the archive of a copy before it meets that copy.
    if (is_confirmed && !peers.has_former_copy) continue;
    const std::function<ArchiveOwnership()> inherit_role =
        std::bind_front(InheritArchiveRole, services_.options.state_directory,
                        services_.options.config.runtime.archive, peers);
    try {
      ownership_ = co_await RunInBackground(services_.background_thread, inherit_role);
    } catch (const Error&) {
      // The node reports a failed disk.
    }
  }
}

// An old disk may have missed a rollback of which only the archive knows. Only the first answer
// counts: a fork that appears later is that of another cluster, and the Archiver reports it.
Task<> ArchiveSupervisor::FollowArchivedForks() {
  const std::function<RunHistory()> adopt_forks =
      std::bind_front(AdoptLaterForks, std::cref(services_.options), runs_);
  for (; !services_.exit.HasBegun(); co_await SleepFor(kReplayCheckInterval)) {
    try {
      const RunHistory history = co_await RunInBackground(*download_thread_, adopt_forks);
      if (history.empty()) co_return;
      services_.exit.RestartInRun(
          {.history = history},
          "Switching to a fork in the archive. The steps that it abandons are pinned.");
    } catch (const std::runtime_error&) {
      // The Archiver reports the cause.
    }
  }
}

// Each stage that the site hosts may be uploaded from it at once.
void ArchiveSupervisor::LimitUploadRate(const RunStatus& status) {
  const std::string& site = services_.options.site;
  std::set<Stage> stages;
  std::map<std::string, double> link_rates;  // In Mbit/s, by the other site.
  for (const WorkerStatus& worker : status.workers) {
    if (worker.site == site) stages.insert(worker.stage);
    if (worker.site != site) link_rates[worker.site] = kUnknownLinkMbitPerSecond;
  }
  for (const LinkConfig& link : services_.options.config.cluster.links) {
    if (link.sites[0] == site) link_rates[link.sites[1]] = link.mbit_per_second;
    if (link.sites[1] == site) link_rates[link.sites[0]] = link.mbit_per_second;
  }
  if (link_rates.empty() || !archiver_->GetStatus().is_off_site) return;
  double mbit_per_second = link_rates.begin()->second;
  for (const auto& [other_site, rate] : link_rates)
    mbit_per_second = std::min(mbit_per_second, rate);
  archiver_->SetMaxBytesPerSecond(kMaxLinkShare * mbit_per_second * 1e6 / 8 /
                                  static_cast<double>(std::max<size_t>(stages.size(), 1)));
}

// Each stage's leader fetches the same step, and the replay then continues from it.
Task<> ArchiveSupervisor::ShortenReplays(NodeRunner& runner) {
  for (; !services_.exit.HasBegun(); co_await SleepFor(kReplayCheckInterval)) {
    const std::set<Stage> stages = runner.node().GetHostedStages();
    for (const Stage stage : stages) {
      const std::optional<Step> replay_step = runner.node().FindReplayStep(stage);
      if (!replay_step) continue;
      const WorkerOptions& options = services_.options;
      const std::function<std::vector<std::filesystem::path>()> download =
          std::bind_front(DownloadLaterStates, options.config.runtime.archive,
                          StoreReader(GetPosixFileSystem(), options.state_directory, runs_),
                          std::set{stage}, *replay_step, runner.node().GetCommittedStep());
      try {
        const auto paths = co_await RunInBackground(*download_thread_, download);
        if (paths.empty() || services_.exit.HasBegun()) continue;
        runner.GetNodeForInput().AddCheckpointFile(paths.front());
        services_.console.PrintLine(
            fmt::format("Restored stage {} of step {} from the archive, to shorten a replay.",
                        stage, ParseCheckpointFileStep(paths.front().filename().native())));
      } catch (const Error& error) {
        services_.console.PrintWarning(
            fmt::format("the replay goes on without the archive: {}", error.what()));
      }
    }
  }
}

bool ArchiveSupervisor::IsArchivingEnd() {
  if (!archiver_) return false;
  archiver_->OnCommit(Step(services_.options.config.definition.training.steps));
  return archiver_->IsBusy();
}

void ArchiveSupervisor::FillStatus(StatusReport& status) const {
  status.archive.location = services_.options.config.runtime.archive;
  if (!archiver_) return;
  status.archive = archiver_->GetStatus();
  if (!status.archive.is_off_site) return;
  const std::set<Step> steps = SelectLineageSteps(status.archive.steps, runs_);
  for (StageStatus& stage : status.run.stages) {
    std::erase_if(stage.unmirrored_steps, [&](Step step) { return steps.contains(step); });
  }
}

void ArchiveSupervisor::UpdateOutcome(NodeOutcome& outcome) const {
  if (!archiver_ || outcome.kind != NodeOutcome::Kind::kFinished) return;
  ArchiveStatus status = archiver_->GetStatus();
  // The archiver may not have read the newest pins from the disk yet.
  status.SetSteps(status.steps, runs_, outcome.pins);
  // The archive is one site, so the workers must have shown a copy too.
  if (status.is_off_site && status.IsComplete() && outcome.site_count > 0 &&
      std::exchange(outcome.is_unmirrored, false)) {
    outcome.message = "The sites do not all have their copies, but the archive counts as a site.";
  }
  outcome.message += " " + DescribeArchivedEnd(status);
  outcome.is_unmirrored |= status.LacksSecondCopy(outcome.lost_steps) && outcome.site_count < 2;
}

}  // namespace farpipe
