#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "fork/run_selection.h"
#include "model/fingerprint.h"
#include "trainer/archived_run.h"
#include "trainer/trainer.h"

namespace farpipe {

void AddTrainCommand(CLI::App& app) {
  struct Options {
    ConfigOptions config;
    std::string output_directory;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "train", "Trains the whole model in this process; running it again resumes the run");
  AddConfigOptions(*command, options->config);
  AddStartOptions(*command, options->config);
  command->add_option("--output", options->output_directory, "Receives commits and checkpoints")
      ->type_name("DIR")
      ->required();
  command->footer(
      "Example:\n  farpipe train configs/fenmark.toml --output runs/reference "
      "--set training.steps=20");
  command->callback([options] {
    RefuseForkOptions(options->config, {options->output_directory});
    const Config given = options->config.Read();
    AdoptArchivedRun(given, options->output_directory, options->config.is_dry_run);
    const Config config = SelectRun(given, options->output_directory, options->config.is_dry_run);
    SelectVerifiedIsa();
    RunTraining(config, options->output_directory, options->config.thread_count,
                options->config.is_dry_run);
  });
}

}  // namespace farpipe
