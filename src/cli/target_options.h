#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace farpipe {

// The arguments of a subcommand that asks running workers; RunLocator takes them.
struct TargetOptions {
  std::string target;
  std::string secret_file;
};

// `options` must outlive `command`.
inline void AddTargetOptions(CLI::App& command, TargetOptions& options) {
  command
      .add_option("TARGET", options.target,
                  "The output directory of `launch`, a worker's state directory, or workers' "
                  "addresses separated by commas")
      ->required();
  command
      .add_option("--secret-file", options.secret_file,
                  "The run's secret; not needed for the output directory of `launch`")
      ->type_name("FILE");
}

}  // namespace farpipe
