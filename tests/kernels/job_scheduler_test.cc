#include "kernels/job_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>

#include "base/cpu_time.h"
#include "base/error.h"

namespace farpipe {
namespace {

using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(JobSchedulerTest, RunsEachTaskOfEachJobOnce) {
  for (const int thread_count : {1, 2, 5}) {
    JobScheduler scheduler(thread_count);
    std::vector<std::vector<int>> run_counts(200, std::vector<int>(7));
    std::atomic<size_t> finished_count = 0;
    for (size_t job = 0; job < run_counts.size(); ++job) {
      scheduler.Submit(static_cast<int64_t>(job % 3), [&, job](ThreadPool& pool) {
        for (int round = 0; round < 10; ++round) {
          pool.ParallelFor(7, [&](size_t index) { ++run_counts[job][index]; });
        }
        ++finished_count;
      });
    }
    scheduler.ServeUntil([&] { return finished_count == run_counts.size(); });
    EXPECT_THAT(run_counts, Each(Each(10)));
  }
}

// The latches of these tests deadlock unless the expected number of threads reaches them.
TEST(JobSchedulerTest, RunsOneJobPerThreadAndGivesAllThreadsToTheLastJob) {
  JobScheduler scheduler(3);
  std::latch jobs_running(3);
  std::latch tasks_running(3);
  std::atomic<int> task_count = 0;
  scheduler.RunJobs(3, 3, [&](size_t index, ThreadPool& pool) {
    jobs_running.arrive_and_wait();
    if (index != 0) return;
    pool.ParallelFor(3, [&](size_t) {
      tasks_running.arrive_and_wait();
      ++task_count;
    });
  });
  EXPECT_EQ(task_count, 3);
}

TEST(JobSchedulerTest, JobsThatWaitForAMutexRunTheTasksOfItsHolder) {
  JobScheduler scheduler(3);
  std::latch jobs_running(3);
  std::latch tasks_running(3);
  std::mutex mutex;
  int holder_count = 0;
  scheduler.RunJobs(3, 3, [&](size_t /*index*/, ThreadPool& pool) {
    jobs_running.arrive_and_wait();
    const std::unique_lock lock = pool.RunTasksUntilLocked(mutex);
    if (holder_count++ == 0) pool.ParallelFor(3, [&](size_t) { tasks_running.arrive_and_wait(); });
  });
  EXPECT_EQ(holder_count, 3);
}

TEST(JobSchedulerTest, AThreadRunsAMoreUrgentJobsTaskBeforeItsOwn) {
  JobScheduler scheduler(2);
  std::latch urgent_loop_open(1);
  std::latch urgent_tasks_running(2);
  std::atomic<int> urgent_task_count = 0;
  std::atomic<int> finished_count = 0;
  scheduler.Submit(1, [&](ThreadPool& pool) {
    urgent_loop_open.wait();
    pool.ParallelFor(4, [&](size_t) { EXPECT_EQ(urgent_task_count, 2); });
    ++finished_count;
  });
  scheduler.Submit(0, [&](ThreadPool& pool) {
    pool.ParallelFor(2, [&](size_t index) {
      ++urgent_task_count;
      if (index == 0) urgent_loop_open.count_down();
      urgent_tasks_running.arrive_and_wait();
    });
    ++finished_count;
  });
  scheduler.ServeUntil([&] { return finished_count == 2; });
}

TEST(JobSchedulerTest, LimitsConcurrentJobs) {
  JobScheduler scheduler(6);
  std::atomic<int> running_count = 0;
  scheduler.RunJobs(300, 2, [&](size_t, ThreadPool& pool) {
    EXPECT_LE(++running_count, 2);
    pool.ParallelFor(6, [](size_t) { std::this_thread::yield(); });
    --running_count;
  });
}

TEST(JobSchedulerTest, RethrowsErrorOfLowestJob) {
  JobScheduler scheduler(4);
  const auto fail_from_five = [](size_t job, ThreadPool& pool) {
    pool.ParallelFor(3, [&](size_t index) {
      if (job >= 5) throw Error("job {}, task {}.", job, index);
    });
  };
  for (int round = 0; round < 100; ++round) {
    EXPECT_THAT([&] { scheduler.RunJobs(50, 4, fail_from_five); },
                ThrowsMessage<Error>(HasSubstr("job 5, task 0.")));
  }
}

TEST(JobSchedulerTest, CountsCpuTimeOfOtherThreads) {
  constexpr double kTaskCpuSeconds = 0.01;
  JobScheduler scheduler(3);
  std::latch tasks_running(3);
  scheduler.RunJobs(1, 1, [&](size_t, ThreadPool& pool) {
    pool.ParallelFor(3, [&](size_t) {
      tasks_running.arrive_and_wait();
      const double end_seconds = GetThreadCpuSeconds() + kTaskCpuSeconds;
      while (GetThreadCpuSeconds() < end_seconds) {
      }
    });
    EXPECT_GE(pool.GetBorrowedCpuSeconds(), 2 * kTaskCpuSeconds);
  });
}

}  // namespace
}  // namespace farpipe
