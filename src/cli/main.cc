#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <exception>

#include "cli/commands.h"

int main(int argc, char** argv) {
  try {
    CLI::App app("Trains one language model as a pipeline across machines joined by slow links.",
                 "farpipe");
    app.set_version_flag("--version", FARPIPE_VERSION);
    app.require_subcommand(1);
    farpipe::AddPrepareCommand(app);
    farpipe::AddTrainCommand(app);
    farpipe::AddLaunchCommand(app);
    farpipe::AddWorkerCommand(app);
    farpipe::AddStatusCommand(app);
    farpipe::AddStopCommand(app);
    farpipe::AddThrottleCommand(app);
    farpipe::AddPlanCommand(app);
    farpipe::AddVerifyCommand(app);
    farpipe::AddEvaluateCommand(app);
    farpipe::AddGenerateCommand(app);
    farpipe::AddExportCommand(app);
    CLI11_PARSE(app, argc, argv);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "farpipe: error: {}\n", error.what());
    return 1;
  }
}
