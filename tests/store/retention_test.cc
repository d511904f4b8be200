#include <gmock/gmock.h>

#include "config/runtime_settings.h"
#include "simulation/fake_file_system.h"
#include "stage/load_config.h"
#include "store/retention_files.h"

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const RetentionPolicy kPolicy{.keep_last = 2,
                              .snapshot_every = 100,
                              .keep_snapshots = 4,
                              .max_history_count = 7,
                              .final_step = Step(100'000)};

std::vector<int64_t> ListRetained(const RetentionPolicy& policy, int64_t commit_step) {
  std::vector<int64_t> steps;
  for (Step step(1); step <= Step(commit_step); ++step) {
    if (policy.IsCheckpointStep(step) && policy.IsRetained(step, Step(commit_step))) {
      steps.push_back(step.value());
    }
  }
  return steps;
}

TEST(RetentionPolicyTest, KeepsSnapshotsAtWideningIntervalsBackToTheStart) {
  EXPECT_THAT(ListRetained(kPolicy, 99'950),
              ElementsAre(100, 51'200, 76'800, 89'600, 96'000, 97'600, 99'200, 99'600, 99'700,
                          99'800, 99'900, 99'949, 99'950));
  RetentionPolicy without_history = kPolicy;
  without_history.max_history_count = 0;
  EXPECT_THAT(ListRetained(without_history, 950), ElementsAre(600, 700, 800, 900, 949, 950));
}

TEST(RetentionPolicyTest, CountsTheLastCommitsInCheckpointSteps) {
  const RetentionPolicy policy{7, 3, 20, 1, 0, Step(45)};
  EXPECT_THAT(ListRetained(policy, 28), ElementsAre(20, 21, 28));
  EXPECT_THAT(ListRetained(policy, 39), ElementsAre(20, 21, 28, 35));
  EXPECT_THAT(ListRetained(policy, 45), ElementsAre(40, 42, 45));
}

TEST(RetentionPolicyTest, StaysInItsBudgetAndNeverNeedsADeletedStep) {
  for (const int64_t history_count : {0, 1, 2, 5, 12, 1000}) {
    for (const int64_t commit_every : {1, 4}) {
      const RetentionPolicy policy{commit_every, 2, 3, 2, history_count, Step(1000)};
      std::vector<int64_t> kept;
      for (int64_t step = 1; step <= policy.final_step.value(); ++step) {
        if (!policy.IsCheckpointStep(Step(step))) continue;
        kept.push_back(step);
        std::erase_if(kept, [&](int64_t old) { return !policy.IsRetained(Step(old), Step(step)); });
        ASSERT_EQ(kept, ListRetained(policy, step));
        ASSERT_LE(std::ssize(kept), policy.GetMaxRetainedCount());
      }
    }
  }
}

TEST(RetentionPolicyTest, DerivesTheCommitIntervalFromTheLargestState) {
  const auto derive_interval = [](const std::string& name) {
    const Config config = LoadConfig(FARPIPE_CONFIG_DIRECTORY "/" + name, {});
    return CreateRetentionPolicy(config.runtime, config.definition).commit_every;
  };
  EXPECT_EQ(derive_interval("fenmark.toml"), 1);
  EXPECT_GE(derive_interval("1300m.toml"), 20);
}

TEST(RetentionPolicyTest, ShortensTheCommitIntervalForStepsWithMoreWork) {
  const auto derive_interval = [](int microbatch_count) {
    const Config config = LoadConfig(FARPIPE_CONFIG_DIRECTORY "/fenmark-1300m.toml",
                                     {fmt::format("training.microbatches={}", microbatch_count)});
    return CreateRetentionPolicy(config.runtime, config.definition).commit_every;
  };
  EXPECT_EQ(derive_interval(1), 25);
  EXPECT_EQ(derive_interval(64), 10);
  EXPECT_EQ(derive_interval(1024), 1);
}

// Returns the pins after a run under `previous` has reached step 950, and resumed under `policy`.
std::vector<int64_t> ListPinsAfterChange(const RetentionPolicy& previous,
                                         const RetentionPolicy& policy, bool is_recorded = true) {
  FakeFileSystem file_system(1);
  file_system.CreateDirectory("/state");
  file_system.SyncDirectory("/");
  RetentionFiles files(file_system, "/state");
  if (is_recorded) files.AdoptPolicy(previous, {}, Step(0));
  std::set<Step> checkpoints{Step(951)};
  for (const int64_t step : ListRetained(previous, 950)) checkpoints.emplace(step);
  const std::string message = files.AdoptPolicy(policy, checkpoints, Step(950));
  file_system.LosePower();
  std::vector<int64_t> pins;
  for (const Step step : files.ListPins()) pins.push_back(step.value());
  EXPECT_EQ(message.empty(), pins.empty());
  EXPECT_EQ(files.AdoptPolicy(policy, checkpoints, Step(950)), "");
  return pins;
}

TEST(RetentionFilesTest, PinsWhatAChangeOfSettingsWouldDelete) {
  const RetentionPolicy policy{1, 2, 200, 2, 0, Step(2000)};
  EXPECT_THAT(ListPinsAfterChange(policy, policy), IsEmpty());
  EXPECT_THAT(ListPinsAfterChange({1, 1, 200, 1, 0, Step(2000)}, policy), IsEmpty());
  EXPECT_THAT(ListPinsAfterChange({25, 2, 200, 2, 0, Step(2000)}, policy), IsEmpty());
  EXPECT_THAT(ListPinsAfterChange({1, 2, 200, 1000, 0, Step(2000)}, policy),
              ElementsAre(200, 400, 600, 800));
  EXPECT_THAT(ListPinsAfterChange({1, 2, 190, 2, 0, Step(2000)}, policy), ElementsAre(760, 950));
  EXPECT_THAT(ListPinsAfterChange({1, 2, 200, 2, 1, Step(2000)}, policy),
              ElementsAre(200, 600, 800));
  EXPECT_THAT(ListPinsAfterChange({1, 4, 200, 2, 0, Step(2000)}, policy), ElementsAre(947, 948));
}

TEST(RetentionFilesTest, PinsTheLastSavedStepsIfTheIntervalShrinks) {
  const RetentionPolicy previous{10, 5, 1000, 2, 0, Step(2000)};
  // The next commit would have deleted step 910 in any case.
  EXPECT_THAT(ListPinsAfterChange(previous, {1, 5, 1000, 2, 0, Step(2000)}),
              ElementsAre(920, 930, 940));
  EXPECT_THAT(ListPinsAfterChange(previous, {50, 5, 1000, 2, 0, Step(2000)}), IsEmpty());
}

TEST(RetentionFilesTest, PinsAgainWhenAChangeIsRepeatedAfterItsPinsWereRemoved) {
  FakeFileSystem file_system;
  file_system.CreateDirectory("/state");
  RetentionFiles files(file_system, "/state");
  const std::set<Step> checkpoints{Step(200)};
  for (int repetition = 0; repetition < 3; ++repetition) {
    files.AdoptPolicy({1, 2, 200, 2, 0, Step(2000)}, {}, Step(250));
    files.AdoptPolicy({1, 2, 1000, 2, 0, Step(2000)}, checkpoints, Step(250));
    ASSERT_THAT(files.ListPins(), ElementsAre(Step(200)));
    files.AddPins(CreateRemovals(files.ReadPins(), {}, {{0, Step(200)}}));
    ASSERT_THAT(files.ListPins(), IsEmpty());
  }
}

TEST(RetentionFilesTest, ALateRemovalDoesNotEndThePinsOfARepeatedChange) {
  FakeFileSystem file_system;
  file_system.CreateDirectory("/state");
  RetentionFiles files(file_system, "/state");
  for (int repetition = 0; repetition < 3; ++repetition) {
    const PinSet removals = CreateRemovals(files.ReadPins(), {}, {{0, Step(200)}});
    files.AdoptPolicy({1, 2, 200, 2, 0, Step(2000)}, {}, Step(250));
    files.AdoptPolicy({1, 2, 1000, 2, 0, Step(2000)}, {Step(200)}, Step(250));
    files.AddPins(removals);
    ASSERT_THAT(files.ListPins(), ElementsAre(Step(200)));
  }
}

TEST(RetentionFilesTest, PinsTheSnapshotsOfADirectoryWithoutARecordedPolicy) {
  EXPECT_THAT(ListPinsAfterChange({1, 2, 300, 1000, 0, Step(2000)}, kPolicy, /*is_recorded=*/false),
              ElementsAre(300, 600, 900));
}

}  // namespace
}  // namespace farpipe
