// The subcommands that ask a running cluster: `status` and `stop`.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/target_options.h"
#include "client/run_locator.h"

namespace farpipe {

void AddStatusCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "status", "Shows the last commit, each worker's state and what the step is waiting for");
  command.footer(
      "Examples:\n  farpipe status runs/fenmark\n"
      "  farpipe status 198.51.100.1:7400 --secret-file secret --json");
  const auto options = std::make_shared<TargetOptions>();
  AddTargetOptions(command, *options);
  const auto prints_json = std::make_shared<bool>();
  command.add_flag("--json", *prints_json, "Prints one JSON object");
  command.callback([options, prints_json] {
    const StatusDocument status = RunLocator(options->target, options->secret_file).GetStatus();
    fmt::print("{}", *prints_json ? FormatStatusJson(status) : FormatStatus(status));
  });
}

void AddStopCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "stop", "Saves the steps computed so far, and ends every reachable worker");
  command.footer(
      "Starting the workers again resumes the run. Nothing is saved if the run is stalled, if the "
      "save takes longer than four steps plus two minutes, or after a second `stop`.\n\n"
      "Examples:\n  farpipe stop runs/fenmark\n"
      "  farpipe stop 198.51.100.1:7400 --secret-file secret");
  const auto options = std::make_shared<TargetOptions>();
  AddTargetOptions(command, *options);
  command.callback([options] {
    const StatusDocument status = RunLocator(options->target, options->secret_file).StopRun();
    fmt::print("{}", FormatStopResult(status));
  });
}

}  // namespace farpipe
