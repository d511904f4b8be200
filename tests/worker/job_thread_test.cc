#include "base/job_thread.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

namespace farpipe {
namespace {

TEST(JobThreadTest, HungJobBoundsTheBacklogAndDoesNotBlockTheCaller) {
  std::promise<void> release;
  std::vector<int> finished_indexes;
  JobThread thread("test");
  thread.Submit([&] { release.get_future().wait(); });
  int accepted_count = 0;
  for (int index = 0; index < 10000; ++index) {
    if (!thread.SubmitUnlessBacklogged([&, index] { finished_indexes.push_back(index); })) break;
    ++accepted_count;
  }
  EXPECT_LE(accepted_count, 256);
  thread.WaitUntilIdle(std::chrono::steady_clock::now() + std::chrono::milliseconds(10));
  EXPECT_TRUE(finished_indexes.empty());

  release.set_value();
  thread.WaitUntilIdle(std::chrono::steady_clock::now() + std::chrono::minutes(1));
  std::vector<int> expected_indexes(accepted_count);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  EXPECT_EQ(finished_indexes, expected_indexes);
}

}  // namespace
}  // namespace farpipe
