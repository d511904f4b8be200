#include <gtest/gtest.h>

#include "protocol/membership/membership.h"

namespace farpipe {
namespace {

// Worker "a" has `stage_of_a` as its first stage, and "b" has stage 1.
WorkerName FindCoordinatorName(Stage stage_of_a, bool has_b_home_stage) {
  Membership membership("a", 3);
  membership.Merge(
      {{.name = "a", .stage = stage_of_a, .has_home_stage = false, .ready = true}, {"b"}});
  membership.Merge(
      {{.name = "b", .stage = Stage(1), .has_home_stage = has_b_home_stage, .ready = true}, {"a"}});
  membership.Recompute({}, Time());
  return membership.FindCoordinator()->name;
}

// Otherwise two coordinators undo each other's assignments without end.
TEST(CoordinatorChoiceTest, DoesNotDependOnTheStagesThatTheCoordinatorAssigns) {
  for (const bool has_b_home_stage : {false, true}) {
    for (Stage stage; stage < Stage(3); ++stage) {
      EXPECT_EQ(FindCoordinatorName(stage, has_b_home_stage), "b");
    }
  }
}

}  // namespace
}  // namespace farpipe
