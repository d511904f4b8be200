#pragma once

#include "base/job_thread.h"
#include "transport/transport.h"
#include "worker/console.h"
#include "worker/worker_exit.h"
#include "worker/worker_options.h"

namespace farpipe {

// What the parts of a worker's process use in common. They all belong to the event loop's thread.
struct WorkerServices {
  const WorkerOptions& options;
  asio::io_context& io_context;
  Transport& transport;
  Console& console;
  WorkerExit& exit;
  JobThread& background_thread;  // For short jobs that use the disk.
};

}  // namespace farpipe
