#include "worker/conflict_tracker.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

using testing::HasSubstr;
using testing::Not;

Hello CreateHello(const WorkerName& name, int64_t age_seconds, bool is_new_run) {
  return {
      .name = name,
      .run = {.definition = {"training.seed = " + name}, .data_digest = Digest()},
      .join_state = {
          .has_history = true, .run_age_us = 1'000'000 * age_seconds, .is_new_run = is_new_run}};
}

std::string GetAdvice(const Hello& own, const Hello& peer) {
  return ConflictTracker().OnHello(own, peer, Time()).value().advice;
}

TEST(ConflictTrackerTest, AdvisesToStopANewRunThatIsYounger) {
  const Hello newer = CreateHello("1", 5, /*is_new_run=*/true);
  for (const bool is_new_run : {false, true}) {
    const Hello older = CreateHello("2", 100, is_new_run);
    EXPECT_THAT(GetAdvice(newer, older), HasSubstr("Stop the run of worker 1"));
    EXPECT_THAT(GetAdvice(older, newer), HasSubstr("Stop the run of worker 1"));
  }
}

// F407: with a wall clock that is behind, a stored run has the age 0.
TEST(ConflictTrackerTest, NeverAdvisesToStopAStoredRunBecauseOfItsAge) {
  const Hello stored = CreateHello("1", 0, /*is_new_run=*/false);
  for (const bool is_new_run : {false, true}) {
    const Hello other = CreateHello("2", 5, is_new_run);
    for (const std::string& advice : {GetAdvice(stored, other), GetAdvice(other, stored)}) {
      EXPECT_THAT(advice, HasSubstr("Keep both sides' state directories"));
      EXPECT_THAT(advice, Not(HasSubstr("Stop the run of worker")));
    }
  }
}

}  // namespace
}  // namespace farpipe
