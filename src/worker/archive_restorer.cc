#include "worker/archive_restorer.h"

#include "archive/run_record_writer.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"
#include "trainer/archived_run.h"
#include "worker/background_job.h"

namespace farpipe {
namespace {

using std::chrono::seconds;

// A replacement in a running cluster hears from a peer in this time, and downloads nothing.
constexpr Duration kPeerSearchDuration = seconds(1);
// After this time without an answer from the archive, any peer with a commit will do.
constexpr Duration kFirstAnswerTimeout = seconds(5);
constexpr Duration kRetryInterval = seconds(2);

// A worker without a home stage does not know yet which stages it will host.
std::set<Stage> ListRestoredStages(const WorkerOptions& options) {
  if (options.stage != kNoHomeStage) return {Stage(options.stage)};
  std::set<Stage> stages;
  for (int stage = 0; stage < options.config.definition.GetStageCount(); ++stage) {
    stages.emplace(stage);
  }
  return stages;
}

// Returns NeedsRestore. A worker restarts after the replay of an origin, and so checks it here.
bool InspectDirectory(const WorkerOptions& options) {
  const RunHistory& history = options.config.history;
  std::vector<CommitRecord> origins;
  try {
    const StoreReader reader(GetPosixFileSystem(), options.state_directory, history);
    for (const Step step : ListOriginSteps(history)) {
      std::ranges::move(reader.ReadCommits(step, 1), std::back_inserter(origins));
    }
  } catch (const Error&) {
    // The node reports a failed disk.
  }
  for (const CommitRecord& origin : origins) CheckOriginCommit(history, origin);
  return NeedsRestore(options.state_directory);
}

// Throws IncompatibilityError unless the arguments of a new worker describe the archive's run.
void CheckArguments(const ArchiveReader& archive, const WorkerOptions& options,
                    const RunSelectorOptions& selector) {
  const std::string error = FindArchivedRunError(archive, options.config, options.stage == 0);
  if (!error.empty()) throw IncompatibilityError("{}", error);
  const std::string mismatch = selector.find_history_error(archive.history(), std::nullopt);
  if (mismatch.empty()) return;
  throw IncompatibilityError("the archive {} holds another run: {}", archive.location(), mismatch);
}

}  // namespace

void ArchiveRestorer::OnHello(const Hello& hello) {
  if (!is_active_ || hello.join_state.committed_step == Step(0) || !hello.run.data_digest) return;
  peers_[hello.name] = {hello.run.ListRuns(), hello.join_state.committed_step};
}

// After the loss of all disks, the workers that have restored their stages are at the archive's
// step. They cannot advance before this one has restored its own.
bool ArchiveRestorer::HasPeerAhead() const {
  return archived_ && std::ranges::any_of(peers_, [&](const auto& entry) {
           const auto& [history, step] = entry.second;
           return HasSameRuns(history, archived_->first)
                      ? step > archived_->second
                      : !ExtendsHistory(archived_->first, history);
         });
}

Task<> ArchiveRestorer::DialFor(Duration duration) {
  const Time end_time = GetMonotonicTime() + duration;
  while (GetMonotonicTime() < end_time && !HasPeerAhead() && !services_.exit.HasBegun()) {
    callbacks_.dial_join_addresses();
    co_await SleepFor(kEventLoopPollInterval);
  }
}

Task<bool> ArchiveRestorer::RunUnlessObsolete(std::function<void()> job, bool writes_store) {
  const auto task = std::make_shared<std::packaged_task<void()>>(std::move(job));
  std::future<void> result = task->get_future();
  thread_->Submit([task] { (*task)(); });
  const Time start_time = GetMonotonicTime();
  bool is_obsolete = false;
  while (result.wait_for(seconds(0)) != std::future_status::ready) {
    if (!archived_ && GetMonotonicTime() > start_time + kFirstAnswerTimeout) archived_.emplace();
    if (archived_) callbacks_.dial_join_addresses();
    if (HasPeerAhead() || services_.exit.HasBegun()) {
      is_obsolete = true;
      archive_->store().CancelRequests();
      // The node must not open the store beside this job.
      if (!writes_store) co_return false;
    }
    co_await SleepFor(kEventLoopPollInterval);
  }
  if (is_obsolete || services_.exit.HasBegun()) co_return false;
  result.get();
  co_return true;
}

Task<> ArchiveRestorer::AttemptRestore(const RunSelectorOptions& selector) {
  const WorkerOptions& options = services_.options;
  const std::filesystem::path& directory = options.state_directory;
  const std::shared_ptr<ArchiveReader> archive = archive_;
  const auto stored = std::make_shared<RunHistory>();
  const std::function<void()> read_archive = [archive, stored, &options] {
    archive->Refresh();
    if (archive->history().empty()) return;
    *stored = ReadRunHistory(options.state_directory);
    // The disk may have failed to record a fork that the worker has adopted.
    if (options.config.history.size() > stored->size()) *stored = options.config.history;
    if (!stored->empty() && !HasLaterForks(*archive, *stored)) {
      CheckArchiveAcceptsRun(*archive, *stored);
    }
  };
  if (!co_await RunUnlessObsolete(read_archive, /*writes_store=*/false)) co_return;
  if (archive->history().empty()) co_return;
  const bool adopts = stored->empty() || HasLaterForks(*archive, *stored);
  const RunHistory history = adopts ? archive->history() : *stored;
  std::set<StepId> ids;
  for (const auto& entry : archive->steps()) ids.insert(entry.first);
  const std::set<Step> steps = SelectLineageSteps(ids, history);
  archived_.emplace(history, steps.empty() ? Step(0) : *steps.rbegin());
  if (stored->empty() && !options.is_paused) {
    const std::function<void()> check_arguments = [archive, &options, &selector] {
      CheckArguments(*archive, options, selector);
    };
    if (!co_await RunUnlessObsolete(check_arguments, /*writes_store=*/false)) co_return;
  }
  if (!options.join_addresses.empty()) co_await DialFor(kPeerSearchDuration);
  if (HasPeerAhead() || services_.exit.HasBegun()) co_return;

  if (adopts) {
    const std::function<void()> record_run = [archive, &directory] {
      CreatePrivateStateDirectory(directory);
      RecordArchivedRun(*archive, directory);
    };
    // The directory may have the run afterwards even if a peer has cancelled the job.
    co_await RunUnlessObsolete(record_run, /*writes_store=*/true);
    services_.exit.RestartInRun(
        {.history = history.size() > 1 ? history : RunHistory(), .has_unchecked_arguments = true},
        fmt::format("Switching to the run of the archive {}.", archive->location()));
    co_return;
  }
  const Config& config = options.config;
  const RestoreRequest request{
      directory, directory, history,
      CreateRetentionPolicy(config.runtime, config.definition, config.history),
      ListRestoredStages(options)};
  const auto step = std::make_shared<Step>();
  const std::function<void()> restore = [archive, request, step] {
    *step = RestoreStateDirectory(*archive, request);
  };
  callbacks_.set_waiting_for(
      fmt::format("step {} from the archive {}", archived_->second, archive->location()));
  if (co_await RunUnlessObsolete(restore, /*writes_store=*/true)) {
    services_.console.PrintLine(DescribeRestore(*archive, *step));
  }
}

Task<std::string> ArchiveRestorer::RestoreStage(const RunSelectorOptions& selector) {
  const WorkerOptions& options = services_.options;
  const std::string& location = options.config.runtime.archive;
  if (location.empty() || selector.is_history_damaged || options.adopted_run.has_hung_disk) {
    co_return "";
  }
  thread_.emplace("restore");
  const std::function<bool()> needs_restore = std::bind_front(InspectDirectory, std::cref(options));
  if (!co_await RunInBackground(*thread_, needs_restore)) co_return "";
  callbacks_.set_waiting_for("the archive " + location);
  is_active_ = true;
  std::string refusal;
  while (!HasPeerAhead() && !services_.exit.HasBegun()) {
    try {
      archive_ = std::make_shared<ArchiveReader>(location);
      co_await AttemptRestore(selector);
      break;
    } catch (const std::runtime_error& error) {
      if (!selector.has_stored_run && dynamic_cast<const IncompatibilityError*>(&error)) {
        refusal = error.what();
        break;
      }
      archived_.emplace();
      const std::string waiting_for =
          fmt::format("the archive, or a worker with a commit: {}", error.what());
      callbacks_.set_waiting_for(waiting_for);
      services_.console.PrintWarning("waiting for " + waiting_for);
    }
    co_await DialFor(kRetryInterval);
  }
  is_active_ = false;
  if (services_.exit.HasBegun()) co_return "";
  // The worker must not fall back to a new run if that peer disappears.
  if (refusal.empty() && HasPeerAhead() && !selector.has_stored_run) {
    refusal = fmt::format("this worker has not restored the run from the archive {}", location);
  }
  services_.background_thread.Submit([directory = options.state_directory] {
    try {
      AbandonRestore(directory);
    } catch (const Error&) {
      // The next start reads the archive again.
    }
  });
  co_return refusal;
}

}  // namespace farpipe
