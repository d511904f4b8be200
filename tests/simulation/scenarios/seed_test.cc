#include <gmock/gmock.h>

#include "base/cpu_count.h"
#include "simulation/seed_runner.h"

namespace farpipe::simulation {
namespace {

// `make simulate` runs thousands.
TEST(SeedTest, RandomScenariosAreSafeAndLive) {
  const SeedResults results = RunSeeds(0, 64, CountAvailableCpus(), TraceLevel::kNone);
  EXPECT_THAT(results.failures, testing::IsEmpty());
  EXPECT_GT(results.commit_count, 64 * 6);
}

// A replica repeats a step with a faulty worker, unaware that the other workers have committed it.
TEST(SeedTest, AWrongStateOfACommittedStepDoesNotEndTheRun) {
  EXPECT_THAT(RunSeeds(2321683, 1, 1, TraceLevel::kNone).failures, testing::IsEmpty());
}

TEST(SeedTest, DividedUpdatesAreSafeAndLiveWithAFaultyMachine) {
  EXPECT_THAT(
      RunSeeds(0, 16, CountAvailableCpus(), TraceLevel::kNone, HardwareFaults::kFaultyMachine,
               /*divides_updates=*/true)
          .failures,
      testing::IsEmpty());
}

TEST(SeedTest, PartialDelaysAreSafeAndLive) {
  for (const HardwareFaults faults :
       {HardwareFaults::kSomeSeeds, HardwareFaults::kFaultyMachine, HardwareFaults::kLostSites}) {
    EXPECT_THAT(RunSeeds(0, 24, CountAvailableCpus(), TraceLevel::kNone, faults,
                         /*divides_updates=*/false, /*segments_updates=*/false,
                         /*delays_partially=*/true)
                    .failures,
                testing::IsEmpty());
  }
}

TEST(SeedTest, DisturbedEndsReleaseNoRetainedStep) {
  EXPECT_THAT(
      RunSeeds(0, 16, CountAvailableCpus(), TraceLevel::kNone, HardwareFaults::kEndOfRun).failures,
      testing::IsEmpty());
}

// Bug M624 of journal/bugs.md.
TEST(SeedTest, AnEmptyLeaderThatMissesAnAbsentHolderIsExpectedToFail) {
  EXPECT_THAT(RunSeeds(1246, 1, 1, TraceLevel::kNone, HardwareFaults::kEndOfRun).failures,
              testing::ElementsAre(testing::Pair(1246, testing::HasSubstr("with status 0"))));
}

// Bug A625 of journal/bugs.md.
TEST(SeedTest, ARestartedRunThatStaysInMirroringIsExpectedToFail) {
  EXPECT_THAT(
      RunSeeds(1660, 1, 1, TraceLevel::kNone, HardwareFaults::kEndOfRun).failures,
      testing::ElementsAre(testing::Pair(1660, testing::HasSubstr("not all workers exit"))));
}

TEST(SeedTest, ASeedRepeatsExactly) {
  const SeedResults first = RunSeeds(100, 12, 1, TraceLevel::kNone);
  const SeedResults second = RunSeeds(100, 12, 2, TraceLevel::kNone);
  EXPECT_EQ(first.simulated_time, second.simulated_time);
  EXPECT_EQ(first.event_counts, second.event_counts);
}

}  // namespace
}  // namespace farpipe::simulation
