#include "worker/memory_check.h"

#include <gmock/gmock.h>

#include "config/config.h"

namespace farpipe {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kGib = size_t{1} << 30;
constexpr int kThreadCount = 8;

std::shared_ptr<const RunDefinition> CreateLargeDefinition(int microbatch_count = 64) {
  Config config = ReadOverrides(
      {"model.vocab_size=32000", "model.hidden_size=2048", "model.intermediate_size=5632",
       "model.num_attention_heads=16", "model.layers_per_stage=[3,3,3,3,3,3,3,3]",
       "training.sequence_length=2048", fmt::format("training.microbatches={}", microbatch_count)});
  ResolveDefinition(config, /*stored=*/nullptr);
  return std::make_shared<RunDefinition>(config.definition);
}

NodeOptions ComputeLimits(const MemoryOffer& offer, Stage stage, int microbatch_count = 64) {
  NodeOptions options{.stage = stage, .definition = CreateLargeDefinition(microbatch_count)};
  SetMemoryLimits(offer, ListMemorySizes(options.definition, kThreadCount), options);
  return options;
}

// The kernel of a machine with 16 GiB reports about 15.5.
TEST(MemoryCheckTest, EveryLargeStageFitsIn16GibAndTwoFitIn32) {
  for (const Stage stage : {Stage(0), Stage(3), Stage(7)}) {
    EXPECT_EQ(ComputeLimits({kGib * 31 / 2}, stage).max_stage_count, 1);
    EXPECT_GE(ComputeLimits({kGib * 31}, stage).max_stage_count, 2);
  }
}

TEST(MemoryCheckTest, TheLimitIsWithinTheOptionAndTheControlGroup) {
  EXPECT_EQ(ComputeLimits({64 * kGib, 16 << 10}, Stage(3)).memory_bytes, 16 * kGib);
  EXPECT_EQ(ComputeLimits({16 * kGib, 64 << 10}, Stage(3)).memory_bytes, 15 * kGib);
  EXPECT_EQ(ComputeLimits({16 * kGib}, Stage(3)).memory_bytes, 15 * kGib);
}

TEST(MemoryCheckTest, RefusesALimitThatItCannotHoldAndNamesOneThatItCan) {
  const NodeOptions share = ComputeLimits({64 * kGib, 1, /*is_share=*/true}, Stage(2));
  const size_t min_mib = (share.memory_bytes >> 20) + 1;
  EXPECT_THAT(
      [&] {
        ComputeLimits({64 * kGib, min_mib - 2}, Stage(2));
      },
      ThrowsMessage<Error>(AllOf(HasSubstr(fmt::format("stage 2 needs at least {} MiB", min_mib)),
                                 HasSubstr(fmt::format("--memory-mib is {}", min_mib - 2)))));
  EXPECT_EQ(ComputeLimits({64 * kGib, min_mib}, Stage(2)).max_stage_count, 1);
  EXPECT_THAT(
      [] { ComputeLimits({4 * kGib}, Stage(2)); },
      ThrowsMessage<Error>(AllOf(HasSubstr("stage 2 needs at least"), HasSubstr("only 4096 MiB"))));
}

TEST(MemoryCheckTest, FurtherMicrobatchesNeedNoFurtherMemory) {
  const NodeOptions options = ComputeLimits({16 * kGib}, Stage(3), 16384);
  EXPECT_NEAR(options.max_message_bytes, ComputeLimits({16 * kGib}, Stage(3)).max_message_bytes,
              16 << 20);
  EXPECT_LT(options.max_message_bytes, 4 * kGib);
}

}  // namespace
}  // namespace farpipe
