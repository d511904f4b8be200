#include <fmt/core.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <exception>

#include "cli/commands.h"
#include "cli/version.h"

namespace {

// A usage error has status 1 like any other, so that a supervisor does not restart the command.
int RunCommand(CLI::App& app, int argc, char** argv) {
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& status) {  // A command's own exit status.
    return status.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 1;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  // A process that has restarted itself is named "exe".
  prctl(PR_SET_NAME, program_invocation_short_name);
  try {
    CLI::App app("Trains one language model as a pipeline across machines joined by slow links.",
                 "farpipe");
    app.set_version_flag("--version", farpipe::GetVersion());
    app.require_subcommand(0, 1);
    farpipe::AddPrepareCommand(app);
    farpipe::AddTrainCommand(app);
    farpipe::AddLaunchCommand(app);
    farpipe::AddWorkerCommand(app);
    farpipe::AddStatusCommand(app);
    farpipe::AddStopCommand(app);
    farpipe::AddForkCommand(app);
    farpipe::AddThrottleCommand(app);
    farpipe::AddPlanCommand(app);
    farpipe::AddVerifyCommand(app);
    farpipe::AddPinCommand(app);
    farpipe::AddEvaluateCommand(app);
    farpipe::AddGenerateCommand(app);
    farpipe::AddExportCommand(app);
    return RunCommand(app, argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "farpipe: error: {}\n", error.what());
    return 1;
  }
}
