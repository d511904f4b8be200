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

size_t ComputeMinBytes(const std::vector<std::string>& overrides, Stage stage) {
  Config config = ReadOverrides(overrides);
  ResolveDefinition(config, /*stored=*/nullptr);
  NodeOptions options{.stage = stage,
                      .definition = std::make_shared<RunDefinition>(config.definition)};
  SetMemoryLimits({64 * kGib, 1, /*is_share=*/true}, ListMemorySizes(options.definition, 4),
                  options);
  return options.memory_bytes;
}

// This bound and the next are the peaks of real workers.
TEST(MemoryCheckTest, ASmallStageHasRoomForTheCopiesOfALargeOne) {
  EXPECT_GE(ComputeMinBytes({"model.vocab_size=151936", "model.hidden_size=256",
                             "model.intermediate_size=704", "model.num_attention_heads=4",
                             "model.layers_per_stage=[1,1,1]", "training.sequence_length=128"},
                            Stage(1)),
            size_t{167} << 20);
}

TEST(MemoryCheckTest, AStandardModelHasRoomForTheUpdateOfItsCodec) {
  EXPECT_GE(ComputeMinBytes(
                {"model.vocab_size=61", "model.hidden_size=1024", "model.num_attention_heads=2",
                 "model.intermediate_size=40", "model.layers_per_stage=[0,0]",
                 "training.sequence_length=1024", "training.microbatch_size=1",
                 "compression.ratio=8", "compression.standard_model=true"},
                Stage(0)),
            size_t{361} << 20);
}

}  // namespace
}  // namespace farpipe
