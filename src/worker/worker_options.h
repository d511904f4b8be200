#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/config_source.h"
#include "fork/command_check.h"
#include "protocol/host.h"

namespace farpipe {

struct AdoptedRun {
  RunHistory history;
  ReplayState replay;
  bool is_new_run = false;  // See JoinState.
  // Recording `history` has timed out. The node's store then switches the directory, not the start.
  bool has_hung_disk = false;
  // The worker has adopted `history` before it ran with its arguments.
  bool has_unchecked_arguments = false;
  std::set<WorkerName> met_workers;  // See KnownWorker::was_met, for which a switch is no start.
  FARPIPE_FIELDS(history, replay, is_new_run, has_hung_disk, has_unchecked_arguments, met_workers)
};

// The arguments of `farpipe worker`.
struct WorkerOptions {
  Config config;  // RunWorker completes it.
  ConfigSource config_source;
  AdoptedRun adopted_run;       // That of RestartWorker.
  bool is_paused = false;       // See NodeOptions::is_paused.
  bool is_resume_only = false;  // The worker starts no new run.
  std::string version;          // Of this program, for the status.
  std::string name;
  int stage = kNoHomeStage;
  size_t memory_mib = 0;  // 0 for all that the process may use.
  std::string site;
  std::string machine;  // Empty for the kernel's boot ID.
  int thread_count = 1;
  std::filesystem::path state_directory;
  std::filesystem::path secret_file;
  std::string secret;  // If it is empty, RunWorker reads `secret_file`.

  std::string listen_address;
  std::string advertised_address;  // Empty derives it from `listen_address`.
  std::vector<std::string> join_addresses;
  std::string proxy_address;
  std::vector<std::string> no_proxy_addresses;

  std::string monitor_address;       // See Monitor.
  int report_descriptor = -1;        // See WorkerReport.
  int fault_descriptor = -1;         // See InjectedFaults.
  std::filesystem::path trace_path;  // Empty for no trace.
  bool appends_trace = false;
  int listen_descriptor = -1;  // See RestartWorker.

  bool IsLaunched() const { return report_descriptor >= 0; }
};

// Throws Error, naming the option.
void ValidateWorkerOptions(const WorkerOptions& options);
// Compares --site with [cluster]. Throws Error if that lists the worker, but no such site. Returns
// a warning for any other difference, or else an empty string.
std::string CheckSite(const WorkerOptions& options);

// Returns the arguments by which `farpipe fork` reaches this worker's cluster.
ForkTarget GetForkTarget(const WorkerOptions& options);

// The addresses at which other workers, and programs on this machine, reach a worker that listens
// on `listen_port`.
std::string GetAdvertisedAddress(const WorkerOptions& options, uint16_t listen_port);
std::string GetLocalAddress(const WorkerOptions& options, uint16_t listen_port);

}  // namespace farpipe
