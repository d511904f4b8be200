#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "base/log_output.h"
#include "base/terminal_text.h"
#include "cli/commands.h"
#include "client/pin_request.h"

namespace farpipe {

void AddPinCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("pin", "Lists a run's checkpoints, and keeps chosen ones from deletion");
  command.footer(
      "Examples:\n  farpipe pin runs/fenmark\n  farpipe pin runs/fenmark --step 1200\n"
      "  farpipe pin 198.51.100.1:7400 --secret-file secret --step 1200 --run 0\n"
      "  farpipe pin /var/lib/farpipe --remove --step 1200");
  const auto request = std::make_shared<PinRequest>();
  const auto steps = std::make_shared<std::vector<int64_t>>();
  command
      .add_option(
          "TARGET", request->targets.targets,
          "The output directory of a run, workers' state directories, or workers' addresses")
      ->required();
  command
      .add_option("--secret-file", request->targets.secret_file, "The run's secret, for an address")
      ->type_name("FILE");
  command.add_option("--step", *steps, "The steps to pin, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--run", request->run, "The run whose steps are meant, as the listing shows it")
      ->type_name("ID|INDEX");
  command.add_flag(
      "--remove", request->removes,
      "Removes the pins of --step, or all, and releases such unlisted abandoned steps; the run "
      "then deletes those that have expired");
  command.callback([request, steps] {
    for (const int64_t step : *steps) request->steps.emplace(step);
    const PinResult result = ExecutePinRequest(*request);
    for (const std::string& warning : result.warnings) {
      LogToStderr("farpipe: warning: {}", warning);
    }
    PrintEscaped("{}", result.listing);
  });
}

}  // namespace farpipe
