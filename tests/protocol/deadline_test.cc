#include "protocol/transfer/deadline.h"

#include <gtest/gtest.h>

#include "support/minimal_run.h"

namespace farpipe {
namespace {

TEST(DeadlineTest, FollowsTheOrderInWhichAPipelineNeedsObjects) {
  const auto definition = CreateMinimalRun(4, "scalar", {"training.microbatches=8"}).definition;
  const std::vector<ObjectKey> keys{
      {Step(1), ObjectKind::kCodec, Stage(0)},
      {Step(1), ObjectKind::kActivation, Stage(0), Microbatch(0)},
      {Step(1), ObjectKind::kActivation, Stage(2), Microbatch(0)},
      {Step(1), ObjectKind::kActivation, Stage(0), Microbatch(3)},
      {Step(1), ObjectKind::kGradient, Stage(2), Microbatch(0)},
      {Step(1), ObjectKind::kGradient, Stage(0), Microbatch(7)},
      {Step(1), ObjectKind::kSum, Stage(0)},
      {Step(1), ObjectKind::kSum, Stage(1)},
      {Step(2), ObjectKind::kActivation, Stage(0), Microbatch(0)},
      {Step(1), ObjectKind::kSum, Stage(3)},
  };
  for (size_t index = 1; index < keys.size(); ++index) {
    EXPECT_LT(ComputeDeadline(*definition, keys[index - 1]),
              ComputeDeadline(*definition, keys[index]))
        << index;
  }
}

}  // namespace
}  // namespace farpipe
