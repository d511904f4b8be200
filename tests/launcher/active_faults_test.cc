#include "launcher/active_faults.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

constexpr FaultTrigger kEnd{.step = 10};

TEST(ActiveFaultsTest, EffectLastsUntilTheLastFaultEnds) {
  for (const FaultAction action : {FaultAction::kKill, FaultAction::kWipeDisk, FaultAction::kPause,
                                   FaultAction::kFillDisk, FaultAction::kHangDisk}) {
    const Fault first{.action = action, .end = kEnd, .delay_seconds = 1};
    const Fault second{.action = action, .end = kEnd, .delay_seconds = 1};
    ActiveFaults active;
    const auto has_effect = [&] {
      return active.IsDown(1) || active.IsPaused(1) || active.IsDiskFull() ||
             active.GetDiskDelaySeconds() > 0;
    };
    active.Add(first, 1);
    active.Add(second, 1);
    EXPECT_FALSE(active.IsDown(2) || active.IsPaused(2));
    active.Remove(second);
    EXPECT_TRUE(has_effect()) << GetActionName(action);
    active.Remove(first);
    EXPECT_FALSE(has_effect()) << GetActionName(action);
  }
}

TEST(ActiveFaultsTest, EndOfASpeedRestoresThePreviousOne) {
  const Fault first{.action = FaultAction::kSetSpeed, .speed = 0.25};
  const Fault second{.action = FaultAction::kSetSpeed, .end = kEnd, .speed = 0.5};
  ActiveFaults active;
  active.Add(first, 1);
  active.Add(second, 1);
  EXPECT_EQ(active.GetSpeed(), 0.5);
  active.Remove(second);
  EXPECT_EQ(active.GetSpeed(), 0.25);
}

TEST(ActiveFaultsTest, SlowDiskDoesNotEndAHang) {
  const Fault hang{.action = FaultAction::kHangDisk, .end = kEnd, .delay_seconds = 1e8};
  const Fault delay{.action = FaultAction::kSlowDisk, .delay_seconds = 1};
  ActiveFaults active;
  active.Add(hang, 1);
  active.Add(delay, 1);
  EXPECT_EQ(active.GetDiskDelaySeconds(), 1e8);
  active.Remove(hang);
  EXPECT_EQ(active.GetDiskDelaySeconds(), 1);
}

}  // namespace
}  // namespace farpipe
