#pragma once

#include "kernels/job_scheduler.h"

namespace farpipe {

// Gives each of the scheduler's threads, the caller included, a core of its own if the affinity
// mask has exactly one core per thread. When other processes keep every core busy, the kernel
// otherwise wakes several of the threads on one core. See journal/concurrent-tasks.md.
void PinThreads(JobScheduler& scheduler);

}  // namespace farpipe
