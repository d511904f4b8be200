#include "worker/thread_affinity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>

#include "base/cpu_count.h"

namespace farpipe {
namespace {

// Returns the affinity mask of each thread. The calling thread's own stays as it is.
std::vector<std::vector<int>> ListMasksAfterPinning(int thread_count) {
  std::vector<std::vector<int>> masks(thread_count);
  std::thread([&] {
    JobScheduler scheduler(thread_count);
    PinThreads(scheduler);
    std::latch all_running(thread_count);
    scheduler.RunJobs(thread_count, thread_count, [&](size_t index, ThreadPool& /*pool*/) {
      masks[index] = ListAvailableCpus();
      all_running.arrive_and_wait();
    });
  }).join();
  return masks;
}

TEST(ThreadAffinityTest, PinsOnlyIfThereIsOneCorePerThread) {
  const std::vector<int> cores = ListAvailableCpus();
  std::vector<std::vector<int>> expected;
  expected.reserve(cores.size());
  for (const int core : cores) expected.push_back({core});
  EXPECT_THAT(ListMasksAfterPinning(CountAvailableCpus()),
              ::testing::UnorderedElementsAreArray(expected));
  EXPECT_THAT(ListMasksAfterPinning(CountAvailableCpus() + 1), ::testing::Each(cores));
}

}  // namespace
}  // namespace farpipe
