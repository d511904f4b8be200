#pragma once

#include "worker/worker_options.h"

namespace farpipe {

// Runs one worker, and ends the process without waiting for a job that hangs; report.h lists the
// exit statuses. Throws Error, with the disk unchanged, if the options, the data or the state
// directory are unusable.
[[noreturn]] void RunWorker(WorkerOptions options);

// Makes the checks of a start and describes the run, but changes nothing. Throws Error.
void CheckWorker(WorkerOptions options);

}  // namespace farpipe
