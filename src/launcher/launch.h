#pragma once

#include <filesystem>
#include <string>

#include "config/config.h"

namespace farpipe {

struct LaunchOptions {
  Config config;
  std::filesystem::path output_directory;
  std::filesystem::path faults_path;  // Empty for no faults.
  std::string monitor_address;        // See Monitor.
  std::string program_path;           // The farpipe binary that runs the workers.
  int thread_multiplier = 1;          // Multiplies WorkerConfig::threads.
  bool restarts_workers = true;
  bool pins_cores = true;
  bool is_dry_run = false;
  bool writes_trace = false;
};

// Starts or resumes the run as one process per worker on this machine, behind emulated links.
// Returns the exit status: 0 when the run is finished or was stopped, 5 when it is finished but not
// fully mirrored without scheduled faults, or 128 plus the number of the signal that interrupted
// it. Throws Error if the run fails; after bad input, nothing on disk has changed. Must be called
// while this process has only one thread.
int LaunchRun(LaunchOptions options);

}  // namespace farpipe
