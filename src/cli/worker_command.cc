#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/version.h"
#include "store/process_locks.h"
#include "worker/refusal_target.h"
#include "worker/run_switch.h"
#include "worker/worker.h"

namespace farpipe {
namespace {

void AddNetworkOptions(CLI::App& command, WorkerOptions& options) {
  const auto add_address = [&](const char* name, auto& value, const char* description) {
    return command.add_option(name, value, description)->type_name("ADDR");
  };
  add_address("--listen", options.listen_address, "HOST:PORT to listen on")
      ->required()
      ->take_last();
  add_address("--advertise", options.advertised_address,
              "HOST:PORT that other workers dial; by default that of --listen, with this "
              "machine's name in place of 0.0.0.0");
  add_address("--join", options.join_addresses,
              "Other workers of the run, separated by commas; one that is up is enough")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--secret-file", options.secret_file, "The same file on every worker")
      ->type_name("FILE")
      ->required();
  add_address("--proxy", options.proxy_address, "Dials through this HTTP CONNECT proxy");
  add_address("--no-proxy", options.no_proxy_addresses, "Dials these addresses directly")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace

void AddWorkerCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("worker", "Runs one worker of a run");
  command.footer(
      "Running the same command again rejoins the run. Exit status: 0 when the run is finished, 5\n"
      "when it is finished but not fully mirrored, 3 after `farpipe stop`, 1 after an error.\n"
      "See docs/deployment.md.\n\n"
      "Example:\n"
      "  farpipe worker run.toml --name s3a --stage 3 --site central --state-dir state \\\n"
      "    --listen 0.0.0.0:7400 --advertise 203.0.113.7:7400 --join 198.51.100.1:7400 \\\n"
      "    --secret-file secret");
  const auto config_options = std::make_shared<ConfigOptions>();
  const auto options = std::make_shared<WorkerOptions>();
  AddConfigOptions(command, *config_options);
  AddStartOptions(command, *config_options);
  command.add_flag("--paused", options->is_paused,
                   "Joins the run and serves `status`, `fork`, `pin`, `export` and `stop`, but "
                   "computes and deletes nothing, and exits only on request");
  command.add_flag("--resume-only", options->is_resume_only,
                   "Never starts a new run at step 0: with an empty --state-dir, waits for a "
                   "worker that has the run");
  command.add_option("--name", options->name, "Unique in the run")->required();
  command
      .add_option("--stage", options->stage,
                  "The home stage, from 0; default: the stages that need this worker")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--memory-mib", options->memory_mib,
                  "The limit of the resident memory; default: what this process may use")
      ->check(CLI::Range(size_t{1}, size_t{1} << 30));
  command.add_option("--site", options->site, "Shared by the workers of one fast network")
      ->required();
  command.add_option(
      "--machine", options->machine,
      "Shared by the workers of one physical machine; default: its kernel's boot ID");
  command.add_option("--state-dir", options->state_directory, "Holds checkpoints and logs")
      ->type_name("DIR")
      ->required();
  AddNetworkOptions(command, *options);
  AddMonitorOption(command, options->monitor_address);
  command.add_option("--trace", options->trace_path, "Writes tasks and transfers, for Perfetto")
      ->type_name("FILE");
  // Only `launch` passes these two, and an empty group hides them from --help.
  command.add_option("--report-fd", options->report_descriptor)->group("");
  command.add_option("--fault-fd", options->fault_descriptor)->group("");
  command.callback([config_options, options] {
    const std::optional<RestartState> restart = TakeRestartState();
    EnableProcessLocks(restart ? restart->lock_descriptors : std::vector<int>());
    options->config_source =
        restart ? restart->config_source
                : ReadConfigSource(config_options->path, config_options->overrides);
    options->config = ParseConfigSource(options->config_source);
    if (restart) {
      options->adopted_run = restart->run;
      options->secret = restart->secret;
      options->listen_address = restart->listen_address;
      options->listen_descriptor = restart->listen_descriptor;
      options->appends_trace = true;
    }
    if (config_options->HasForkOptions()) {
      RefuseForkOptions(*config_options, GetForkTargetWithPeers(*options, /*run_id=*/std::nullopt));
    }
    options->version = GetVersion();
    options->thread_count = config_options->thread_count;
    std::erase(options->join_addresses, "");
    if (config_options->is_dry_run) return CheckWorker(*options);
    RunWorker(*options);
  });
}

}  // namespace farpipe
