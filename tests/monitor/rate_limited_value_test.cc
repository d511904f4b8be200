#include "monitor/rate_limited_value.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace farpipe {
namespace {

using std::chrono::milliseconds;

struct FakeClock {
  using duration = milliseconds;
  using time_point = std::chrono::time_point<FakeClock, duration>;
  static time_point now() { return current_time; }  // NOLINT(readability-identifier-naming)
  static inline time_point current_time;
};

class RateLimitedValueTest : public testing::Test {
 protected:
  milliseconds cost_{0};
  bool fails_ = false;
  int computation_count_ = 0;
  RateLimitedValue<int, FakeClock> value_{[this] {
    FakeClock::current_time += cost_;
    ++computation_count_;
    if (fails_) throw Error("no worker answers");
    return computation_count_;
  }};
};

TEST_F(RateLimitedValueTest, AFewRequestsEachGetANewValue) {
  for (int count = 1; count <= 10; ++count) EXPECT_EQ(value_.GetValue(), count);
}

TEST_F(RateLimitedValueTest, ManyRequestsShareTenValuesPerSecond) {
  for (int request = 0; request < 10'000; ++request) {
    FakeClock::current_time += milliseconds(1);
    value_.GetValue();
  }
  EXPECT_EQ(computation_count_, 110);
}

TEST_F(RateLimitedValueTest, QueuedRequestsShareOneTimeoutForASecond) {
  cost_ = milliseconds(3000);
  fails_ = true;
  for (int request = 0; request < 1000; ++request) EXPECT_THROW(value_.GetValue(), Error);
  EXPECT_EQ(computation_count_, 1);
  fails_ = false;
  FakeClock::current_time += milliseconds(1000);
  EXPECT_EQ(value_.GetValue(), 2);
}

}  // namespace
}  // namespace farpipe
