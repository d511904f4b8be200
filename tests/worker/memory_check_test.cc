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

TEST(MemoryCheckTest, TheBoundCoversTheMessagesOfAStep) {
  const RunInputs inputs = CreateMinimalRun(3, "", {"training.microbatches=16384"});
  const StageEngine engine(inputs.definition, inputs.run_id, Stage(1), nullptr);
  const size_t message_bytes = sizeof(uint16_t) * inputs.definition->GetTokensPerMicrobatch() *
                               inputs.definition->model.hidden_size;
  EXPECT_GT(EstimateWorkerMemory(engine, {}, 1).replica_bytes, message_bytes * 4 * 16384);
}

TEST(MemoryCheckTest, TheMemoryOptionLimitsActivationsOrWarns) {
  const WorkerMemory memory{.replica_bytes = size_t{200} << 20,
                            .min_activation_bytes = size_t{1280} << 20};
  NodeOptions options;
  SetMemoryLimits({&memory, 1}, size_t{800} << 20, options);
  EXPECT_LE(options.replica_bytes + options.min_activation_bytes, size_t{800} << 20);
  EXPECT_EQ(CheckMemoryOption(memory, Stage(0), {}, 800), std::nullopt);
  EXPECT_THAT(CheckMemoryOption(memory, Stage(0), {}, 100),
              testing::Optional(HasSubstr("--memory-mib 100")));
}

}  // namespace
}  // namespace farpipe
