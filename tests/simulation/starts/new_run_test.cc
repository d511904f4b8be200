// When workers without a stored run start one, and what they report.

#include <gmock/gmock.h>

#include "simulation/starts/start_cluster.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

class NewRunTest : public testing::TestWithParam<int> {
 protected:
  // Workers x and y have stages 0 and 1.
  void StartPair(const std::vector<std::string>& join_addresses) {
    cluster_.StartWorker("x", {0, join_addresses});
    cluster_.StartWorker("y", {1, join_addresses});
  }
  void StoreRun(const std::string& name, const std::vector<std::string>& overrides) {
    cluster_.machines()[name] = {
        {StartCluster::CreateRun(overrides, 0)}, Step(3), cluster_.now() - 1h};
  }
  const RunHistory& GetHistory(const std::string& name) {
    return cluster_.machines()[name].history;
  }
  StartCluster::Process& GetProcess(const std::string& name) {
    return cluster_.machines()[name].process.value();
  }
  std::string DescribeNewRun(const std::string& name) {
    return GetProcess(name).selector.DescribeNewRun(cluster_.now());
  }

  StartCluster cluster_{static_cast<uint64_t>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Seeds, NewRunTest, testing::Range(0, 8));

TEST_P(NewRunTest, StartsWithoutDelayIfEveryAddressAnswers) {
  StartPair({"x", "y"});
  cluster_.RunFor(1500ms);
  ASSERT_TRUE(cluster_.IsRunning("x") && cluster_.IsRunning("y"));
  EXPECT_THAT(DescribeNewRun("y"), HasSubstr("began anew"));
}

TEST_P(NewRunTest, WorkersThatLeaveDifferentSettingsUnsetAgreeOnOneRun) {
  cluster_.StartWorker("x", {0, {"y", "z"}});
  cluster_.StartWorker("y", {0, {"x", "z"}, {"training.seed=7"}});
  cluster_.StartWorker("z", {1, {"x", "y"}});
  cluster_.RunFor(8s);
  for (const char* name : {"x", "y", "z"}) {
    EXPECT_TRUE(HasSameRuns(GetHistory(name), GetHistory("y")) || !cluster_.machines()["y"].process)
        << name;
  }
  EXPECT_TRUE(cluster_.IsRunning("x") && cluster_.IsRunning("z"));
}

TEST_P(NewRunTest, WaitsForARefusedAddressOfAnyJoinedWorkerUntilItIsRemoved) {
  StartPair({"x", "y", "middle"});
  cluster_.StartWorker("middle", {1, {"last"}});
  cluster_.StartWorker("last", {1, {"retired"}});
  cluster_.RunFor(200s);
  for (const char* name : {"x", "y", "middle", "last"}) EXPECT_THAT(GetHistory(name), IsEmpty());
  EXPECT_THAT(GetProcess("last").selector.DescribeBlockedSearch(),
              HasSubstr("an answer from retired,"));
  cluster_.StartWorker("last", {1, {"last"}});
  cluster_.RunFor(3s);
  ASSERT_TRUE(cluster_.IsRunning("x") && cluster_.IsRunning("last"));
  EXPECT_THAT(DescribeNewRun("last"), HasSubstr("began anew"));
}

TEST_P(NewRunTest, AdoptsTheRunOfAnAddressThatWasAwayForMinutes) {
  StoreRun("stored", {"training.seed=7"});
  StartPair({"x", "y", "stored"});
  cluster_.RunFor(200s);
  cluster_.StartWorker("stored", {1, {"stored"}});
  cluster_.RunFor(3s);
  for (const char* name : {"x", "y"}) {
    EXPECT_TRUE(cluster_.IsRunning(name) && HasSameRuns(GetHistory(name), GetHistory("stored")));
  }
}

TEST_P(NewRunTest, TheLossOfAWaitingWorkerDoesNotEndTheWaitForItsAddresses) {
  StartPair({"x", "y", "middle"});
  cluster_.StartWorker("middle", {1, {"stored"}});
  cluster_.RunFor(3s);
  cluster_.KillWorker("middle");
  cluster_.RunFor(200s);
  for (const char* name : {"x", "y"}) EXPECT_THAT(GetHistory(name), IsEmpty());
  EXPECT_THAT(GetProcess("x").selector.DescribeBlockedSearch(),
              HasSubstr("an answer from middle,"));
}

// Each restarted worker learns from the other that the search of `lost` is unfinished.
TEST_P(NewRunTest, RestartsOneByOneRemoveAnAddressThatHadAnswered) {
  StartPair({"x", "y", "lost"});
  cluster_.StartWorker("lost", {1, {"retired"}});
  cluster_.RunFor(3s);
  cluster_.KillWorker("lost");
  cluster_.StartWorker("x", {0, {"x", "y"}});
  cluster_.RunFor(3s);
  cluster_.StartWorker("y", {1, {"x", "y"}});
  cluster_.RunFor(kSearchRoundTimeout + 3s);
  EXPECT_TRUE(cluster_.IsRunning("x") && cluster_.IsRunning("y"));
}

// The only worker of a stage may be the late one, so there need not be a commit.
TEST_P(NewRunTest, ALateWorkerJoinsAlthoughAnAddressHasDiedSinceTheRunBegan) {
  cluster_.PreventCommits();
  StartPair({"x", "y"});
  cluster_.RunFor(3s);
  ASSERT_TRUE(cluster_.IsRunning("x"));
  cluster_.KillWorker("y");
  cluster_.StartWorker("z", {1, {"x", "y"}});
  cluster_.RunFor(3s);
  EXPECT_TRUE(cluster_.IsRunning("z"));
}

TEST_P(NewRunTest, ResumeOnlyWaitsForTheStoredRunWithoutALimit) {
  StoreRun("stored", {"training.seed=7"});
  cluster_.StartWorker("x",
                       {.stage = 0, .join_addresses = {"y", "stored"}, .is_resume_only = true});
  cluster_.StartWorker("y", {.stage = 1, .join_addresses = {"x"}, .is_resume_only = true});
  cluster_.RunFor(90s);
  cluster_.StartWorker("stored", {1, {"stored"}});
  cluster_.RunFor(3s);
  for (const char* name : {"x", "y"}) {
    ASSERT_TRUE(cluster_.IsRunning(name) && HasSameRuns(GetHistory(name), GetHistory("stored")));
    EXPECT_EQ(DescribeNewRun(name), "");
  }
}

TEST_P(NewRunTest, AWorkerOfAnotherReleasePreventsANewRun) {
  StoreRun("old", {"training.seed=7"});
  cluster_.StartWorker("old",
                       {.stage = 0, .join_addresses = {"old"}, .has_other_protocol_version = true});
  cluster_.StartWorker("x", {0, {"y", "z", "old"}});
  cluster_.StartWorker("y", {0, {"x", "z"}});
  cluster_.StartWorker("z", {1, {"y"}});
  cluster_.RunFor(90s);
  EXPECT_THAT(cluster_.machines()["x"].exit_error, HasSubstr("protocol version"));
  for (const char* name : {"x", "y", "z"}) EXPECT_THAT(GetHistory(name), IsEmpty()) << name;
}

TEST_P(NewRunTest, OfTwoNewWorkersWithOtherSettingsOnlyTheLaterOneExits) {
  cluster_.StartWorker("x", {0, {"y"}, {"training.seed=7"}});
  cluster_.RunFor(1s);
  cluster_.StartWorker("y", {1, {"x"}, {"training.seed=8"}});
  cluster_.RunFor(10s);
  EXPECT_THAT(cluster_.machines()["y"].exit_error, HasSubstr("training.seed = 8"));
  EXPECT_TRUE(cluster_.machines()["x"].process.has_value());
}

TEST_P(NewRunTest, BothRunsNameTheOlderOneAlthoughTheNewOneHasOvertakenIt) {
  StoreRun("stored", {"training.seed=7"});
  StartPair({"x", "y"});
  cluster_.RunFor(30s);
  ASSERT_GT(cluster_.machines()["x"].committed_step, Step(20));
  cluster_.StartWorker("stored", {1, {"x"}});
  cluster_.RunFor(10s);
  for (const auto& [name, peer] : {std::pair("stored", "x"), std::pair("x", "stored")}) {
    ASSERT_TRUE(cluster_.IsRunning(name));
    const ConflictingRun conflict =
        GetProcess(name).conflicts.ListConflicts(cluster_.now()).at(peer);
    EXPECT_THAT(conflict.message,
                testing::ContainsRegex(R"(worker stored \([^)]*\) has the history)"));
    EXPECT_THAT(conflict.advice,
                HasSubstr("Keep the state directories of the run of worker stored"));
  }
}

TEST_P(NewRunTest, TheReturnOfTheSameRunEndsTheNotice) {
  StoreRun("stored", {});
  StartPair({"x", "y"});
  cluster_.RunFor(5s);
  EXPECT_THAT(DescribeNewRun("x"), HasSubstr("began anew"));
  cluster_.StartWorker("stored", {1, {"x"}});
  cluster_.RunFor(3s);
  EXPECT_EQ(DescribeNewRun("x"), "");
}

}  // namespace
}  // namespace farpipe::simulation
