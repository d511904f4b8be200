#include "worker/memory_check.h"

#include <gmock/gmock.h>

#include "support/minimal_run.h"

namespace farpipe {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(MemoryCheckTest, RefusesBelowTheMinimumAndWarnsBelowTheBound) {
  const WorkerMemory memory{.min_bytes = size_t{100} << 20, .max_bytes = size_t{300} << 20};
  EXPECT_THAT([&] { CheckWorkerMemory(memory, Stage(2), memory.min_bytes - 1); },
              testing::ThrowsMessage<Error>(
                  AllOf(HasSubstr("stage 2 needs at least 100 MiB"), HasSubstr("only 99 MiB"))));
  EXPECT_THAT(CheckWorkerMemory(memory, Stage(2), memory.min_bytes),
              testing::Optional(AllOf(HasSubstr("up to 300 MiB"), HasSubstr("only 100 MiB"))));
  EXPECT_EQ(CheckWorkerMemory(memory, Stage(2), memory.max_bytes), std::nullopt);
}

TEST(MemoryCheckTest, OnlyTheBoundFollowsTheActivationBudgetAndTheThreads) {
  const RunInputs inputs = CreateMinimalRun(2, "", {});
  const StageEngine engine(inputs.definition, inputs.run_id, Stage(1), nullptr);
  const WorkerMemory small = EstimateWorkerMemory(engine, {.activation_memory_mib = 1}, 1);
  const WorkerMemory large = EstimateWorkerMemory(engine, {.activation_memory_mib = 101}, 1);
  EXPECT_GT(small.min_bytes, 2 * engine.GetStateSizeBytes());
  EXPECT_EQ(large.min_bytes, small.min_bytes);
  EXPECT_NEAR(large.max_bytes - small.max_bytes, 100 << 20, engine.GetActivationSizeBytes());
  EXPECT_GT(EstimateWorkerMemory(engine, {.activation_memory_mib = 101}, 4).max_bytes,
            large.max_bytes);
}

}  // namespace
}  // namespace farpipe
