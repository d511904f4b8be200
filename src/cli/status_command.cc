// The subcommands that ask a running cluster: `status`, `stop` and `forget`.

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "base/terminal_text.h"
#include "cli/commands.h"
#include "cli/target_options.h"
#include "client/forget_request.h"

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
    if (*prints_json) return fmt::print("{}", FormatStatusJson(status));
    PrintEscaped("{}", FormatStatus(status));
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
    PrintEscaped("{}", FormatStopResult(status));
  });
}

void AddForgetCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("forget", "Ends the alerts about workers whose machines have vanished");
  command.footer(
      "A forgotten worker that starts again is a member as before. Its disk may still exist, so "
      "`fork` counts it as absent.\n\n"
      "Example:\n  farpipe forget 198.51.100.1:7400 s3a s3b --secret-file secret");
  const auto options = std::make_shared<TargetOptions>();
  AddTargetOptions(command, *options);
  const auto names = std::make_shared<std::set<WorkerName>>();
  command.add_option("NAME", *names, "The names of unreachable workers")->required();
  command.callback([options, names] {
    RunLocator locator(options->target, options->secret_file);
    if (const std::vector<std::string> errors = ForgetWorkers(locator, *names); !errors.empty()) {
      throw Error("some workers still list {}, so repeat this command: {}", fmt::join(*names, ", "),
                  fmt::join(errors, "; "));
    }
    PrintEscaped("Forgot worker {}.\n", fmt::join(*names, ", "));
  });
}

}  // namespace farpipe
