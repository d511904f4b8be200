#include "fork/recovery_step.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

// The loss falls from 6 to 3 until step 300, and then rises until step 500.
LossHistory CreateDivergingLosses() {
  LossHistory history;
  for (int step = 1; step <= 500; ++step) {
    history.losses[Step(step)] = step <= 300 ? 6 - 0.01 * step : 3 + 0.05 * (step - 300);
  }
  return history;
}

TEST(RecoveryStepTest, StepsAfterTheRiseAreRejectedWithoutAnEarlierCandidate) {
  const LossHistory history = CreateDivergingLosses();
  EXPECT_EQ(FindRecoveryStep(history, {Step(400), Step(450)}), std::nullopt);
  EXPECT_EQ(FindRecoveryStep(history, {Step(300), Step(400)}), Step(300));
  EXPECT_TRUE(HasRisenLoss(history, Step(400)));
  EXPECT_FALSE(HasRisenLoss(history, Step(300)));
}

TEST(RecoveryStepTest, TheBestLossNeedsNoCheckpoint) {
  EXPECT_EQ(FindRecoveryStep(CreateDivergingLosses(), {Step(50), Step(340)}), Step(50));
}

TEST(RecoveryStepTest, AnEasyBatchDoesNotLowerTheLimit) {
  LossHistory history = CreateDivergingLosses();
  history.losses[Step(120)] = 1;
  EXPECT_EQ(FindRecoveryStep(history, {Step(100), Step(300)}), Step(300));
}

TEST(RecoveryStepTest, NoiseBetweenBatchesIsNotARise) {
  LossHistory history;
  for (int step = 1; step <= 1000; ++step) history.losses[Step(step)] = step % 2 == 0 ? 2 : 0.6;
  EXPECT_EQ(FindRecoveryStep(history, {Step(700), Step(900)}), Step(900));
  EXPECT_FALSE(HasRisenLoss(history, Step(700)));
  for (int step = 601; step <= 1000; ++step) history.losses[Step(step)] += 0.1 * (step - 600);
  EXPECT_TRUE(HasRisenLoss(history, Step(700)));
}

// S612.
TEST(RecoveryStepTest, ASnapshotWithAnEasyBatchDoesNotDisqualifyLaterOnes) {
  LossHistory history;
  for (int step = 1; step <= 1000; ++step) history.losses[Step(step)] = step % 2 == 0 ? 2 : 0.6;
  EXPECT_EQ(FindRecoveryStep(history, {Step(501), Step(700), Step(900)}), Step(900));
}

TEST(RecoveryStepTest, AForkToOtherDataDoesNotHideAnEarlierRise) {
  LossHistory history = CreateDivergingLosses();
  history.data_changes = {Step(400)};
  for (int step = 401; step <= 500; ++step) history.losses[Step(step)] = 10;
  EXPECT_EQ(FindRecoveryStep(history, {Step(200), Step(450)}), Step(200));
}

}  // namespace
}  // namespace farpipe
