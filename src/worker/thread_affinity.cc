#include "worker/thread_affinity.h"

#include <sched.h>

#include <latch>

#include "base/cpu_count.h"

namespace farpipe {

void PinThreads(JobScheduler& scheduler) {
  const std::vector<int> cores = ListAvailableCpus();
  if (std::ssize(cores) != scheduler.thread_count()) return;
  std::latch all_running(scheduler.thread_count());
  scheduler.RunJobs(cores.size(), cores.size(), [&](size_t index, ThreadPool& /*pool*/) {
    cpu_set_t mask{};
    CPU_SET(cores[index], &mask);
    sched_setaffinity(0, sizeof mask, &mask);  // A failure costs only speed.
    all_running.arrive_and_wait();
  });
}

}  // namespace farpipe
