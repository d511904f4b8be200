#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "fork/run_selection.h"
#include "launcher/launch.h"
#include "trainer/archived_run.h"

namespace farpipe {

void AddLaunchCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "launch",
      "Runs one worker process per [cluster] entry on this machine, behind emulated links");
  command.footer(
      "Running the same command again resumes the run. The exit status is 5 if the run is finished "
      "but not fully mirrored. See docs/launch.md.\n\n"
      "Example:\n  farpipe launch configs/fenmark.toml --output runs/fenmark --set "
      "training.steps=20");
  const auto config_options = std::make_shared<ConfigOptions>();
  const auto options = std::make_shared<LaunchOptions>();
  AddConfigOptions(command, *config_options);
  AddStartOptions(command, *config_options);
  command.get_option("--threads")
      ->description("Compute threads of each worker, multiplied by its own `threads` setting")
      ->default_val(1);
  command.add_option("--output", options->output_directory, "The run's directory")
      ->type_name("DIR")
      ->required();
  command.add_option("--faults", options->faults_path, "A TOML schedule of faults to inject")
      ->type_name("FILE");
  command.add_flag_callback(
      "--no-restart", [options] { options->restarts_workers = false; },
      "Does not restart workers that exit");
  command.add_flag_callback(
      "--no-pin", [options] { options->pins_cores = false; },
      "Does not pin workers to cores, even if there are enough");
  AddMonitorOption(command, options->monitor_address);
  command.add_flag("--trace", options->writes_trace,
                   "Writes all tasks and transfers to DIR/trace.json, for Perfetto");
  command.callback([config_options, options] {
    RefuseForkOptions(*config_options, {options->output_directory});
    const Config given = config_options->Read();
    AdoptArchivedRun(given, options->output_directory, config_options->is_dry_run);
    options->config = SelectRun(given, options->output_directory, config_options->is_dry_run);
    options->is_dry_run = config_options->is_dry_run;
    options->thread_multiplier = config_options->thread_count;
    options->program_path = std::filesystem::read_symlink("/proc/self/exe");
    if (const int exit_code = LaunchRun(*options)) throw CLI::RuntimeError(exit_code);
  });
}

}  // namespace farpipe
