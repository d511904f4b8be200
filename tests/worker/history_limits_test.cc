#include "fork/history_limits.h"

#include <gtest/gtest.h>

#include "support/expect_error.h"

namespace farpipe {
namespace {

TEST(HistoryLimitsTest, NamesTheLimitThatAForkExceeds) {
  RunHistory history(kMaxForkCount + 1);
  CheckHistoryLimits(history);
  history.emplace_back();
  EXPECT_ERROR(Error, CheckHistoryLimits(history), "at most 4000 forks");
  history.resize(2);
  history.back().data_overrides = {std::string(kMaxHistoryBytes, 'x')};
  EXPECT_ERROR(Error, CheckHistoryLimits(history), "at most 134217728 bytes");
}

}  // namespace
}  // namespace farpipe
