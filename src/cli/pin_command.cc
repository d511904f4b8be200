#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "store/retention_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

using Path = std::filesystem::path;

struct PinOptions {
  std::vector<Path> directories;
  std::vector<int64_t> steps;
  bool removes = false;
};

struct StoredSteps {
  std::map<Step, std::set<Stage>> stages;  // Those of which a directory has a checkpoint.
  std::set<Step> pins;
};

std::vector<Path> FindStateDirectories(const PinOptions& options) {
  std::vector<Path> all;
  for (const Path& directory : options.directories) {
    const std::vector<Path> found = ListStateDirectories(GetPosixFileSystem(), directory);
    if (found.empty()) {
      throw Error("{} is neither the output directory of a run nor a worker's state directory",
                  directory.string());
    }
    all.insert(all.end(), found.begin(), found.end());
  }
  return all;
}

StoredSteps ReadStoredSteps(const std::vector<Path>& directories) {
  StoredSteps stored;
  for (const Path& directory : directories) {
    for (const auto& entry : StoreReader(GetPosixFileSystem(), directory).ListCheckpoints()) {
      stored.stages[entry.info.step].insert(entry.info.stage);
    }
    stored.pins.merge(RetentionFiles(GetPosixFileSystem(), directory).ListPins());
  }
  return stored;
}

// Returns the steps to change. Throws Error for one that cannot be.
std::set<Step> SelectSteps(const PinOptions& options, const StoredSteps& stored) {
  if (options.removes && options.steps.empty()) return stored.pins;
  std::set<Step> steps;
  for (const int64_t value : options.steps) {
    const Step step(value);
    if (options.removes && !stored.pins.contains(step)) throw Error("step {} is not pinned", step);
    if (!options.removes && !stored.stages.contains(step)) {
      throw Error(
          "no given directory has a checkpoint of step {}; without --step, `farpipe pin` "
          "lists the steps that have one",
          step);
    }
    steps.insert(step);
  }
  return steps;
}

void RunPin(const PinOptions& options) {
  const std::vector<Path> directories = FindStateDirectories(options);
  for (const Step step : SelectSteps(options, ReadStoredSteps(directories))) {
    for (const Path& directory : directories) {
      RetentionFiles files(GetPosixFileSystem(), directory);
      options.removes ? files.RemovePin(step) : files.AddPin(step);
    }
  }
  // A running worker may have deleted a checkpoint meanwhile, so the directories are read again.
  StoredSteps stored = ReadStoredSteps(directories);
  for (const Step step : stored.pins) stored.stages.try_emplace(step);
  for (const auto& [step, stages] : stored.stages) {
    fmt::print("step {}: {}{}\n", step,
               stages.empty() ? "no checkpoint" : fmt::format("stages {}", fmt::join(stages, " ")),
               stored.pins.contains(step) ? ", pinned" : "");
  }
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
