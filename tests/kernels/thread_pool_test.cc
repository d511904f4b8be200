#include "kernels/thread_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <limits>
#include <thread>
#include <vector>

#include "base/error.h"

namespace farpipe {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::ThrowsMessage;

bool IsFlushToZeroSet() {
  const volatile float smallest = std::numeric_limits<float>::min();
  const volatile float half = smallest / 2;
  return half == 0;
}

TEST(ThreadPoolTest, RunsEachIndexOnce) {
  for (const int thread_count : {1, 2, 5}) {
    ThreadPool pool(thread_count);
    for (size_t count = 0; count < 300; ++count) {
      std::vector<int> run_counts(count);
      pool.ParallelForRanges(count, 7, [&](size_t begin, size_t end) {
        for (size_t i = begin; i < end; ++i) ++run_counts[i];
      });
      ASSERT_THAT(run_counts, Each(1));
    }
  }
}

TEST(ThreadPoolTest, UsesAllThreadsWithFlushToZeroAndRestoresCallerMode) {
  ThreadPool pool(3);
  std::latch all_running(3);
  pool.ParallelFor(3, [&](size_t /*index*/) {
    all_running.arrive_and_wait();
    EXPECT_TRUE(IsFlushToZeroSet());
  });
  EXPECT_FALSE(IsFlushToZeroSet());
}

TEST(ThreadPoolTest, AcceptsNestedAndConcurrentCalls) {
  ThreadPool pool(3);
  std::atomic<int> run_count = 0;
  const auto run_nested_loops = [&] {
    for (int round = 0; round < 100; ++round) {
      pool.ParallelFor(4, [&](size_t) { pool.ParallelFor(5, [&](size_t) { ++run_count; }); });
    }
  };
  std::thread other(run_nested_loops);
  run_nested_loops();
  other.join();
  EXPECT_EQ(run_count, 2 * 100 * 4 * 5);
}

TEST(ThreadPoolTest, NestedPoolsShareTheThreads) {
  for (const int thread_count : {1, 4}) {
    ThreadPool pool(thread_count);
    std::atomic<int> run_count = 0;
    for (int round = 0; round < 100; ++round) {
      pool.ParallelForNested(3, [&](size_t, ThreadPool& nested) {
        EXPECT_EQ(nested.GetAvailableThreadCount(), thread_count);
        nested.ParallelFor(5, [&](size_t) { ++run_count; });
      });
    }
    EXPECT_EQ(run_count, 100 * 3 * 5);
  }
}

TEST(ThreadPoolTest, RethrowsErrorOfLowestIndex) {
  ThreadPool pool(4);
  const auto fail_from_five = [](size_t index) {
    if (index >= 5) throw Error("index {}.", index);
  };
  for (int round = 0; round < 100; ++round) {
    EXPECT_THAT([&] { pool.ParallelFor(50, fail_from_five); },
                ThrowsMessage<Error>(HasSubstr("index 5.")));
  }
}

TEST(ThreadPoolTest, RefusesZeroThreads) {
  EXPECT_THAT([] { const ThreadPool pool(0); },
              ThrowsMessage<Error>(HasSubstr("at least 1, got 0")));
}

}  // namespace
}  // namespace farpipe
