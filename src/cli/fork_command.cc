#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <thread>

#include "base/file_owner_scope.h"
#include "base/log_output.h"
#include "base/terminal_text.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/target_options.h"
#include "client/archived_fork.h"
#include "client/live_fork.h"
#include "fork/directory_fork.h"
#include "fork/fork_copy.h"
#include "fork/source_archive.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The processes of a run that has just ended, or is starting, hold their locks without answering.
constexpr std::chrono::seconds kLockTimeout{2};
constexpr std::chrono::milliseconds kLockPollInterval{50};

struct ForkOptions {
  TargetOptions target;
  std::string config_path;
  std::string output_directory;
  ForkRequest request;
};

ForkRequest CreateRequest(const ForkOptions& options) {
  ForkRequest request = options.request;
  for (const std::string& assignment : request.overrides) {
    ReadOverrides({assignment});
    if (const std::string name = GetSettingName(assignment); !IsForkSetting(name)) {
      throw Error("{} is not part of a fork's definition: restart the workers to change it", name);
    }
  }
  request.target = {options.target.target};
  if (!options.config_path.empty()) {
    request.file_config = ReadConfig(options.config_path, {});
    request.target.push_back(options.config_path);
  }
  const auto add_option = [&](const char* name, const std::string& value) {
    if (!value.empty()) request.target.insert(request.target.end(), {name, value});
  };
  add_option("--secret-file", options.target.secret_file);
  add_option("--run", request.run);
  if (request.is_forced) request.target.emplace_back("--force");
  if (request.is_dry_run) request.target.emplace_back("--dry-run");
  if (request.takes_parent_data) request.target.emplace_back(kParentDataOption);
  if (IsDirectoryTarget(options.target.target)) request.record_directory = options.target.target;
  return request;
}

ForkResult ForkWorkers(const TargetOptions& target, const ForkRequest& request) {
  RunLocator locator(target.target, target.secret_file);
  return ForkCluster(locator, request);
}

ForkResult ForkOutputDirectory(const TargetOptions& target, const ForkRequest& request,
                               bool has_workers) {
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  for (;; std::this_thread::sleep_for(kLockPollInterval)) {
    const bool is_last_attempt = std::chrono::steady_clock::now() > deadline;
    try {
      return ForkDirectory(request);
    } catch (const DirectoryInUseError& error) {
      if (!has_workers && is_last_attempt) {
        throw Error("{}. A running `train` cannot be forked: stop it, fork, and start it again",
                    error.what());
      }
    }
    try {
      if (has_workers) return ForkWorkers(target, request);
    } catch (const NoWorkerError&) {
      if (is_last_attempt) throw;
    }
  }
}

// A state directory is never forked by itself: the other workers may have later commits or forks.
ForkResult ForkRun(const ForkOptions& options, const ForkRequest& request) {
  const TargetOptions& target = options.target;
  const fs::path& directory = request.record_directory;
  if (IsSourceArchive(target.target)) {
    if (!options.output_directory.empty()) {
      return CopyArchivedFork(request, target.target, options.output_directory);
    }
    throw Error(
        "{} is an archive, which only its run writes to; pass --output for a side branch, or fork "
        "the run's workers",
        target.target);
  }
  if (!options.output_directory.empty()) {
    if (directory.empty())
      throw Error("--output needs a directory or an archive as TARGET, got {}", target.target);
    return CopyFork(request, options.output_directory);
  }
  if (directory.empty()) return ForkWorkers(target, request);
  const DirectoryKind kind = ClassifyDirectory(directory);
  if (kind == DirectoryKind::kTrainOutput || kind == DirectoryKind::kLaunchOutput) {
    return ForkOutputDirectory(target, request, kind == DirectoryKind::kLaunchOutput);
  }
  if (const std::optional<fs::path> output_directory = FindTrainOutput(directory)) {
    throw Error("{} is part of an output directory; fork {}", target.target,
                output_directory->string());
  }
  if (const fs::path state = directory / kTrainerStateDirectoryName;
      kind == DirectoryKind::kOther && ClassifyDirectory(state) == DirectoryKind::kWorkerState) {
    throw Error(
        "{} is not an output directory, because {} is the state directory of a worker; name that "
        "while its cluster is running or paused",
        target.target, state.string());
  }
  return ForkWorkers(target, request);
}

void PrintResult(const ForkResult& result, const ForkRequest& request) {
  for (const std::string& note : result.notes) LogToStderr("farpipe: note: {}", note);
  for (const std::string& warning : result.warnings) {
    LogToStderr("farpipe: warning: {}", warning);
  }
  PrintEscaped("{}\n", DescribeFork(result.history));
  PrintEscaped("{}", result.data_description);
  PrintEscaped("{}{}", result.expiring.text, result.unlisted_steps);
  if (result.is_repeated) {
    PrintEscaped("It is the current run already, so no fork was made.\n");
  } else if (result.worker_count > 0) {
    PrintEscaped("{} workers {}\n", result.worker_count,
                 request.is_dry_run ? "can run it. Nothing was changed." : "have switched to it.");
  } else {
    PrintEscaped("{}\n", request.is_dry_run
                             ? "Nothing was changed."
                             : "The next `train` or `launch` in its directory continues it.");
  }
  if (result.absent_workers.empty()) return;
  PrintEscaped("These did not answer, and follow unchecked when they reach the others: {}.\n",
               fmt::join(result.absent_workers, ", "));
}

}  // namespace

void AddForkCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("fork", "Continues a run from a commit, with other settings or data");
  command.footer(
      "Settings that are not given keep the values that computed the commit. See "
      "docs/steering.md.\n\n"
      "Examples:\n  farpipe fork runs/fenmark --set training.steps=800\n"
      "  farpipe fork 198.51.100.1:7400 --secret-file secret --fork-at 300 \\\n"
      "    --set optimizer.learning_rate=0.01");
  const auto options = std::make_shared<ForkOptions>();
  ForkRequest& request = options->request;
  AddTargetOptions(command, options->target);
  command.get_option("TARGET")->description(
      "The output directory of `train` or `launch`, a running worker's state directory, or "
      "workers' addresses separated by commas. With --output, also an archive");
  command.add_option("CONFIG", options->config_path, "A TOML configuration for the fork");
  AddSetOption(command, request.overrides);
  CLI::Option* const step_option = AddForkStepOption(command, request.step);
  command
      .add_option("--run", request.run,
                  fmt::format("{}. Without --fork-at, the current run must be that run or descend "
                              "from it",
                              kRunOptionHelp))
      ->type_name("ID|INDEX");
  command
      .add_option("--output", options->output_directory,
                  "Leaves TARGET unchanged, and makes an independent run in this empty directory")
      ->type_name("DIR")
      ->check([](const std::string& path) { return path.empty() ? "must name a directory" : ""; });
  command
      .add_flag(kParentDataOption, request.takes_parent_data,
                "Returns to the data that computed the step of --fork-at")
      ->needs(step_option);
  command.add_flag("--force", request.is_forced,
                   "Repeats a fork that has taken effect, or forks although workers are absent");
  command.add_flag("--dry-run", request.is_dry_run,
                   "Checks and describes the fork, and changes nothing");
  command.callback([options] {
    const ForkRequest complete_request = CreateRequest(*options);
    std::optional<FileOwnerScope> owner;
    if (const fs::path& directory = complete_request.record_directory;
        !directory.empty() && options->output_directory.empty()) {
      owner.emplace(FindWorkerOwnedPath(directory));
    }
    const ForkResult result = ForkRun(*options, complete_request);
    PrintResult(result, complete_request);
    if (complete_request.is_dry_run || !options->output_directory.empty()) return;
    ReportArchivedFork(options->target.target, options->target.secret_file, result.history);
  });
}

}  // namespace farpipe
