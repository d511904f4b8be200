#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <array>
#include <functional>
#include <memory>
#include <random>
#include <thread>

#include "base/file_owner_scope.h"
#include "cli/commands.h"
#include "client/run_locator.h"
#include "store/checkpoint_query.h"
#include "store/directory_switch.h"
#include "store/retention_files.h"
#include "store/run_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

using Path = std::filesystem::path;

constexpr std::chrono::seconds kTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{20};

struct PinOptions {
  std::vector<Path> directories;
  std::vector<int64_t> steps;
  bool removes = false;
};

using StagesByStep = std::map<Step, std::set<Stage>>;

// What the directories hold together.
struct StoredSteps {
  RunHistory history;
  PinSet pins;
  Step commit_step;
  size_t stage_count = 0;
  // Set for running workers of a larger cluster. A worker may lack a step that others keep.
  std::optional<RetentionPolicy> cluster_policy;
  StagesByStep stages;                        // The committed checkpoints of the current line.
  std::map<int, StagesByStep> pinned_stages;  // Those of GetPinnedDirectory, by the run's index.
};

bool IsWorkerRunning(const Path& directory) try {
  GetPosixFileSystem().LockDirectory(directory);
  return false;
} catch (const DirectoryInUseError&) {
  return true;
}

// `train` writes no address file.
bool IsWorkerDirectory(const Path& directory) { return exists(directory / kAddressFileName); }

// Such a directory has all checkpoints of its run. A worker's copy may lack the address file.
bool IsTrainDirectory(const Path& directory) {
  return !IsWorkerDirectory(directory) && !exists(directory / kIdentityName);
}

// No worker reads a pin in the store of an earlier run, and that store may be removed.
// `path` is an absolute name of `directory`, without a trailing separator.
void CheckIsNotEarlierStore(const Path& directory, const Path& path) {
  const Path owner = path.parent_path().parent_path();
  const bool is_earlier_store = std::ranges::any_of(
      std::array{GetParentDirectory, GetPinnedDirectory, GetSwitchDirectory},
      [&](auto get_path) { return get_path(owner, 0).parent_path() == path.parent_path(); });
  if (!is_earlier_store || !(exists(owner / kForksName) || exists(owner / kPendingForksName))) {
    return;
  }
  throw Error(
      "{} holds the files of an earlier run, and has no pins of its own; name {} instead. To keep "
      "a step that a rollback has abandoned, export it or fork at it",
      directory.string(), owner.string());
}

// Throws Error if they belong to different runs, or to rival forks.
std::vector<Path> FindStateDirectories(const PinOptions& options) {
  std::vector<Path> all;
  for (const Path& directory : options.directories) {
    const std::vector<Path> found = ListStateDirectories(GetPosixFileSystem(), directory);
    if (found.empty()) {
      throw Error("{} is neither the output directory of a run nor a worker's state directory",
                  directory.string());
    }
    if (options.removes || !options.steps.empty()) {
      CheckIsNotEarlierStore(directory, canonical(directory));
      // If parents/ is a symbolic link, the canonical path does not contain the owner.
      CheckIsNotEarlierStore(directory,
                             (absolute(directory) / "").lexically_normal().parent_path());
    }
    all.insert(all.end(), found.begin(), found.end());
  }
  RunHistory history;
  for (const Path& directory : all) {
    MergeRunHistory(history, ReadRunHistory(directory));
    // The state directory of `train` has no history before its first fork.
    for (const CommitRecord& record :
         StoreReader(GetPosixFileSystem(), directory).ReadCommits(Step(1), 1)) {
      MergeRunHistory(history, {{.run_id = record.parent_digest}});
    }
  }
  return all;
}

// A worker that has missed a fork may hold steps that the fork has left behind.
StoredSteps ReadStoredSteps(const std::vector<Path>& directories) {
  FileSystem& file_system = GetPosixFileSystem();
  StoredSteps stored;
  for (const Path& directory : directories) {
    RunHistory history = ReadRunHistory(directory);
    if (history.size() > stored.history.size()) stored.history = std::move(history);
  }
  for (const Path& directory : directories) {
    if (ReadCurrentRunIndex(directory) != GetCurrentRunIndex(stored.history)) continue;
    if (const auto commit = StoreReader(file_system, directory).ReadLastCommit()) {
      stored.commit_step = std::max(stored.commit_step, commit->step);
      stored.stage_count = commit->state_digests.size();
    }
  }
  for (const Path& directory : directories) {
    const auto add_checkpoints = [&](const Path& path, int run_index, StagesByStep* other_stages) {
      for (const auto& [info, epoch] : StoreReader(file_system, path).ListCheckpoints()) {
        StagesByStep* stages =
            IsInLine(stored.history, run_index, info.step) ? &stored.stages : other_stages;
        if (stages != nullptr) (*stages)[info.step].insert(info.stage);
      }
    };
    const int current_index = ReadCurrentRunIndex(directory);
    add_checkpoints(directory, current_index, nullptr);
    for (int index = 0; index < current_index; ++index) {
      add_checkpoints(GetPinnedDirectory(directory, index), index, &stored.pinned_stages[index]);
    }
    stored.pins.merge(RetentionFiles(file_system, directory).ReadPins());
  }
  if (stored.commit_step > Step(0)) {
    stored.stages.erase(stored.stages.upper_bound(stored.commit_step), stored.stages.end());
  }
  return stored;
}

// Returns nothing for the output directories of `train` and `launch`, which hold all that their run
// has.
std::optional<RetentionPolicy> ReadClusterPolicy(const PinOptions& options,
                                                 const RunHistory& history) {
  for (const Path& directory : options.directories) {
    auto policy = RetentionFiles(GetPosixFileSystem(), directory).ReadPolicy();
    if (!policy || ReadCurrentRunIndex(directory) != GetCurrentRunIndex(history)) continue;
    if (!IsWorkerRunning(directory)) continue;
    policy->origin_steps = ListOriginSteps(history);
    return policy;
  }
  return std::nullopt;
}

// The policy says nothing about what an earlier run has deleted, except for the origins.
bool IsKeptByRun(const StoredSteps& stored, Step step) {
  const std::optional<RetentionPolicy>& policy = stored.cluster_policy;
  return stored.stages.contains(step) ||
         (policy && step > Step(0) && step <= stored.commit_step &&
          (policy->origin_steps.contains(step) ||
           policy->origin_steps.upper_bound(step) == policy->origin_steps.end()) &&
          policy->IsCheckpointStep(step) && policy->IsRetained(step, stored.commit_step));
}

// Returns the entries to add. Throws Error for a step that cannot be changed.
PinSet CreateChanges(const PinOptions& options, const StoredSteps& stored) {
  PinSet changes;
  if (options.removes && options.steps.empty()) {
    for (Pin pin : ListActivePins(stored.pins)) {
      pin.is_removal = true;
      changes.insert(pin);
    }
  }
  const std::set<Step> pinned_steps = ListPinnedSteps(stored.pins, stored.history);
  std::random_device device;
  for (const int64_t value : options.steps) {
    const Step step(value);
    if (options.removes) {
      PinSet removals = CreateRemovals(stored.pins, stored.history, step);
      if (removals.empty()) throw Error("step {} is not pinned", step);
      changes.merge(removals);
    } else {
      // A pinned step gets a new entry too, because another worker may have the old one's removal.
      if (!pinned_steps.contains(step) && !IsKeptByRun(stored, step)) {
        throw Error(
            "no given directory has a checkpoint of step {}, and the run does not retain one at "
            "its commit of step {}, the step precedes a fork, or no given worker is running; name "
            "a directory that stores it. A step that a rollback has abandoned cannot be pinned. "
            "Without --step, `farpipe pin` lists the stored steps",
            step, stored.commit_step);
      }
      changes.insert({value, GetCurrentRunIndex(stored.history),
                      std::uniform_int_distribution<uint64_t>()(device)});
    }
  }
  return changes;
}

void PrintSteps(StoredSteps stored) {
  const std::set<Step> pinned_steps = ListPinnedSteps(stored.pins, stored.history);
  for (const Step step : pinned_steps) stored.stages.try_emplace(step);
  for (const auto& [step, stages] : stored.stages) {
    fmt::print(
        "step {}: {}{}\n", step,
        stages.empty() ? "no checkpoint here" : fmt::format("stages {}", fmt::join(stages, " ")),
        pinned_steps.contains(step) ? ", pinned" : "");
  }
  for (const auto& [run_index, steps] : stored.pinned_stages) {
    for (const auto& [step, stages] : steps) {
      fmt::print("step {} before a rollback: stages {}, pinned in {}\n", step,
                 fmt::join(stages, " "), GetPinnedDirectory("", run_index).string());
    }
  }
}

// The state directory itself may belong to root, as a container's volume does.
Path FindWorkerOwnedPath(const Path& directory) {
  const Path path = StoreReader(GetPosixFileSystem(), directory).GetMetadataPath();
  return exists(path) ? path : directory;
}

// A directory that release 0.2.0 has forked gets its earlier pins and checkpoints back.
void CompleteSwitch(const Path& directory) try {
  const FileOwnerScope owner(FindWorkerOwnedPath(directory));
  const RunHistory history = ReadRunHistory(directory);
  if (history.size() < 2 || IsHistoryRecorded(GetPosixFileSystem(), directory, history)) return;
  const auto lock = GetPosixFileSystem().LockDirectory(directory);
  SwitchToFork(directory, DirectoryKind::kState, history);
} catch (const DirectoryInUseError&) {
  // Its worker completes the switch.
}

// Whether `count`, a field of `shared`, refers to entries that include `pins`.
bool CoversPins(const SharedPins& shared, size_t count, const PinSet& pins) {
  // A worker of release 0.3.0 or earlier records only the count.
  if (shared.entries.empty()) return count >= pins.size();
  return count == shared.entries.size() && std::ranges::includes(shared.entries, pins);
}

// Returns why a change of the pins may not take effect, or nothing.
std::string DescribeUnsharedChange(const Path& directory, const PinSet& pins,
                                   const std::vector<Step>& steps) {
  const SharedPins shared = RetentionFiles(GetPosixFileSystem(), directory).ReadSharedPins();
  if (!CoversPins(shared, shared.count, pins)) return "no second worker has the change yet";
  const auto step = std::ranges::find_first_of(steps, shared.incomplete_steps);
  if (step == steps.end()) return "";
  return fmt::format(
      "no worker that holds some stage of step {} has the pin yet, so its holders may still delete "
      "it",
      *step);
}

// Until then, the change is lost with the worker's machine, or one of `steps` expires elsewhere.
// Returns those of `steps` that no worker of the run stores in full.
std::vector<Step> WaitUntilShared(std::vector<Path> directories, const PinSet& pins,
                                  std::vector<Step> steps) {
  std::erase_if(directories, std::not_fn(IsWorkerDirectory));
  if (directories.empty()) return {};
  std::partition(directories.begin(), directories.end(), IsWorkerRunning);
  const Path& directory = directories.front();
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  for (std::string cause; !(cause = DescribeUnsharedChange(directory, pins, steps)).empty();) {
    const bool is_running = IsWorkerRunning(directory);
    if (!is_running || std::chrono::steady_clock::now() > deadline) {
      const SharedPins shared = RetentionFiles(GetPosixFileSystem(), directory).ReadSharedPins();
      std::erase_if(steps, [&](Step step) { return !shared.missing_steps.contains(step); });
      if (is_running && CoversPins(shared, shared.surveyed_count, pins) && !steps.empty()) {
        return steps;
      }
      fmt::print(stderr, "farpipe: warning: {}; they learn it when they reach the worker of {}\n",
                 cause, directory.string());
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

void WritePins(const std::vector<Path>& directories, const PinSet& pins) {
  for (const Path& directory : directories) {
    const FileOwnerScope owner(FindWorkerOwnedPath(directory));
    RetentionFiles(GetPosixFileSystem(), directory).AddPins(pins);
  }
}

// Removes the pins of `missing_steps` among `changes`, and throws Error. Earlier pins remain.
void RefuseMissingSteps(const std::vector<Path>& directories, const PinSet& changes,
                        const std::vector<Step>& missing_steps, std::string_view cause) {
  if (missing_steps.empty()) return;
  PinSet removals;
  for (const Pin& pin : changes) {
    if (std::ranges::count(missing_steps, Step(pin.step)) > 0) removals.insert(CreateRemoval(pin));
  }
  WritePins(directories, removals);
  throw Error("cannot pin step {}: {}", fmt::join(missing_steps, ", "), cause);
}

// A deletion that read the pins before they were written may still remove a checkpoint.
void WaitForDeletions(const std::vector<Path>& directories) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  for (const Path& directory : directories) {
    while (RetentionFiles(GetPosixFileSystem(), directory).IsDeleting()) {
      if (std::chrono::steady_clock::now() > deadline) {
        fmt::print(stderr,
                   "farpipe: warning: {} has been deleting a checkpoint for {} s, which may be one "
                   "of a newly pinned step\n",
                   directory.string(), kTimeout.count());
        break;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

// Returns those of `steps` of which the directories lack a stage, after the pins were written.
std::vector<Step> ListIncompleteSteps(const std::vector<Path>& directories,
                                      const std::vector<int64_t>& steps) {
  WaitForDeletions(directories);
  StoredSteps stored = ReadStoredSteps(directories);
  std::vector<Step> incomplete_steps(steps.begin(), steps.end());
  std::erase_if(incomplete_steps,
                [&](Step step) { return stored.stages[step].size() >= stored.stage_count; });
  return incomplete_steps;
}

void RunPin(const PinOptions& options) {
  const std::vector<Path> directories = FindStateDirectories(options);
  for (const Path& directory : directories) CompleteSwitch(directory);
  const bool is_local_run = std::ranges::all_of(directories, IsTrainDirectory);
  StoredSteps stored = ReadStoredSteps(directories);
  stored.cluster_policy = ReadClusterPolicy(options, stored.history);
  const PinSet changes = CreateChanges(options, stored);
  stored.pins.insert(changes.begin(), changes.end());
  if (options.removes || !options.steps.empty()) {
    WritePins(directories, stored.pins);
    const std::vector<Step> remote_steps =
        options.removes ? std::vector<Step>() : ListIncompleteSteps(directories, options.steps);
    if (is_local_run) {
      RefuseMissingSteps(directories, changes, remote_steps,
                         "the run has deleted the checkpoint of some stage of it");
    }
    if (directories.size() == 1 || !remote_steps.empty()) {
      RefuseMissingSteps(
          directories, changes, WaitUntilShared(directories, stored.pins, remote_steps),
          "all workers are reachable, but none has reported a checkpoint of some stage of it");
    }
  }
  // A running worker may have deleted a checkpoint meanwhile, so the directories are read again.
  PrintSteps(ReadStoredSteps(directories));
}

}  // namespace

void AddPinCommand(CLI::App& app) {
  const auto options = std::make_shared<PinOptions>();
  CLI::App* command =
      app.add_subcommand("pin", "Lists a run's checkpoints, and keeps chosen ones from deletion");
  command->footer(
      "Examples:\n  farpipe pin runs/fenmark\n  farpipe pin runs/fenmark --step 1200\n"
      "  farpipe pin /var/lib/farpipe --remove --step 1200");
  command
      ->add_option("DIR", options->directories,
                   "The output directory of a run, or workers' state directories")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("--step", options->steps, "The steps to pin, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag(
      "--remove", options->removes,
      "Removes the pins of --step, or all; the next commit then deletes expired steps");
  command->callback([options] { RunPin(*options); });
}

}  // namespace farpipe
