#include "worker/lease_table.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

using std::chrono_literals::operator""s;  // NOLINT(misc-unused-using-decls): it is used.

constexpr LeaseTable::TimePoint kStart{};

TEST(LeaseTableTest, LeaseCoversItsStepsUntilItExpires) {
  LeaseTable leases;
  leases.UpdateLease({.id = 1, .duration_ms = 20'000}, kStart);
  leases.UpdateLease({.id = 2, .steps = {Step(7)}, .duration_ms = 30'000}, kStart);
  EXPECT_TRUE(leases.IsLeased(Step(3), kStart + 19s));
  EXPECT_FALSE(leases.IsLeased(Step(3), kStart + 20s));
  EXPECT_TRUE(leases.IsLeased(Step(7), kStart + 29s));
  EXPECT_FALSE(leases.IsLeased(Step(7), kStart + 30s));
}

TEST(LeaseTableTest, RenewalExtendsAndReleasesOnlyItsOwnLease) {
  LeaseTable leases;
  leases.UpdateLease({.id = 1, .duration_ms = 20'000}, kStart);
  leases.UpdateLease({.id = 2, .duration_ms = 20'000}, kStart);
  leases.UpdateLease({.id = 1, .duration_ms = 20'000, .is_renewal = true}, kStart + 15s);
  leases.UpdateLease({.id = 2, .is_renewal = true}, kStart + 16s);
  EXPECT_TRUE(leases.IsLeased(Step(3), kStart + 30s));
  leases.UpdateLease({.id = 1, .is_renewal = true}, kStart + 31s);
  EXPECT_FALSE(leases.IsLeased(Step(3), kStart + 31s));
}

TEST(LeaseTableTest, ExpiredLeaseCannotBeRenewed) {
  LeaseTable leases;
  leases.UpdateLease({.id = 1, .duration_ms = 20'000}, kStart);
  EXPECT_THROW(
      leases.UpdateLease({.id = 1, .duration_ms = 20'000, .is_renewal = true}, kStart + 20s),
      Error);
  EXPECT_FALSE(leases.IsLeased(Step(3), kStart + 20s));
}

TEST(LeaseTableTest, ForkNeedsALeaseThatOutlastsTheSwitch) {
  LeaseTable leases;
  leases.UpdateLease({.id = 1, .steps = {Step(7)}, .duration_ms = 60'000}, kStart);
  EXPECT_NO_THROW(leases.CheckForkLease(1, kStart + 45s));
  EXPECT_THROW(leases.CheckForkLease(1, kStart + 55s), Error);
  EXPECT_THROW(leases.CheckForkLease(2, kStart), Error);
}

TEST(LeaseTableTest, OnlyOneClientAtATimeHoldsALeaseForAFork) {
  LeaseTable leases;
  const LeaseQuery first{.id = 1, .duration_ms = 60'000, .is_for_fork = true};
  const LeaseQuery second{.id = 2, .duration_ms = 60'000, .is_for_fork = true};
  leases.UpdateLease(first, kStart);
  EXPECT_NO_THROW(leases.UpdateLease(first, kStart));
  EXPECT_NO_THROW(leases.UpdateLease({.id = 2, .duration_ms = 20'000}, kStart));
  EXPECT_THROW(leases.UpdateLease(second, kStart + 59s), Error);
  EXPECT_NO_THROW(leases.UpdateLease(second, kStart + 60s));
  leases.UpdateLease({.id = 2}, kStart + 61s);
  EXPECT_NO_THROW(leases.UpdateLease(first, kStart + 61s));
}

}  // namespace
}  // namespace farpipe
