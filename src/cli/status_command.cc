// The subcommands that ask a running cluster: `status` and `stop`.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "monitor/run_locator.h"

namespace farpipe {
namespace {

struct TargetOptions {
  std::string target;
  std::string secret_file;
};

std::shared_ptr<TargetOptions> AddTargetOptions(CLI::App& command) {
  auto options = std::make_shared<TargetOptions>();
  command
      .add_option("TARGET", options->target,
                  "The output directory of `launch`, a worker's state directory, or workers' "
                  "addresses separated by commas")
      ->required();
  command
      .add_option("--secret-file", options->secret_file,
                  "The run's secret; not needed for the output directory of `launch`")
      ->type_name("FILE");
  return options;
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "status", "Shows the last commit, each worker's state and what the step is waiting for");
  command.footer(
      "Examples:\n  farpipe status runs/fenmark\n"
      "  farpipe status 198.51.100.1:7400 --secret-file secret --json");
  const std::shared_ptr<TargetOptions> options = AddTargetOptions(command);
  const auto prints_json = std::make_shared<bool>();
  command.add_flag("--json", *prints_json, "Prints one JSON object");
  command.callback([options, prints_json] {
    const StatusReport status = RunLocator(options->target, options->secret_file).GetStatus();
    fmt::print("{}", *prints_json ? FormatStatusJson(status) : FormatStatus(status));
  });
}

void AddStopCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("stop", "Ends a run at its last commit, on every reachable worker");
  command.footer(
      "Starting the workers again resumes the run.\n\n"
      "Examples:\n  farpipe stop runs/fenmark\n"
      "  farpipe stop 198.51.100.1:7400 --secret-file secret");
  const std::shared_ptr<TargetOptions> options = AddTargetOptions(command);
  command.callback([options] {
    RunLocator locator(options->target, options->secret_file);
    const StatusReport status = locator.client().StopRun(locator.FindWorker().address);
    fmt::print("Stopped after step {}.\n", status.GetCommittedStep());
    for (const WorkerStatus& worker : status.run.workers) {
      if (worker.state != "unreachable") continue;
      fmt::print("Worker {} at {} was unreachable, and may still be running.\n", worker.name,
                 worker.address);
    }
  });
}

}  // namespace farpipe
