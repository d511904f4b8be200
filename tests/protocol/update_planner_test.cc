#include "protocol/scheduling/update_planner.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A fifth of the update is common to all replicas.
const UpdateCosts kCosts{
    .matrices = {{0.1, 0, 1000}, {0.3, 0, 3000}, {0.1, 0, 1000}, {0.3, 0, 3000}}};

TEST(UpdatePlannerTest, EqualReplicasGetEqualPartsAndBeginWithTheLargestMatrix) {
  const UpdateDivision division = DivideUpdate(kCosts, std::vector{1e6, 1e6}, INFINITY);
  EXPECT_THAT(division.matrices, ElementsAre(ElementsAre(1, 0), ElementsAre(3, 2)));
  EXPECT_NEAR(division.gain_us, 0.4e6, 1);
}

TEST(UpdatePlannerTest, AReplicaThatNeedsTheTimeForTheCommonPartGetsNoMatrix) {
  const UpdateDivision division = DivideUpdate(kCosts, std::vector{1e6, 1e6, 4e6}, INFINITY);
  EXPECT_THAT(division.matrices[2], IsEmpty());
  EXPECT_NEAR(division.gain_us, 3.2e6, 1);
}

TEST(UpdatePlannerTest, TransfersReduceTheGain) {
  EXPECT_NEAR(DivideUpdate(kCosts, std::vector{1e6, 1e6}, 0.08).gain_us, 0, 1);
  // Each owner sends its directions to every other replica.
  EXPECT_LT(DivideUpdate(kCosts, std::vector(20, 1e6), 0.8).gain_us, 0);
}

}  // namespace
}  // namespace farpipe
