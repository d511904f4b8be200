// Workers that join a run which is far ahead of them.

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "protocol/storage/ledger.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/null_host.h"

namespace farpipe::simulation {
namespace {

class LateJoinTest : public testing::Test {
 protected:
  void StartJoinerAfter(Step step, double mbit_per_second, double round_trip_ms) {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {{{"a", 0, "east"}, {"b", 0, second_site_}},
                               {{{"east", "north"}, 200, 2},
                                {{"east", joiner_site_}, mbit_per_second, round_trip_ms},
                                {{"north", joiner_site_}, mbit_per_second, round_trip_ms}}};
    scenario.config.runtime.peer_timeout_ms = peer_timeout_ms_;
    scenario.costs.payload_scale = 1;
    scenario.costs.get_object_bytes = [this](const ObjectKey& key) {
      return key.kind == ObjectKind::kState ? state_bytes_ : 1000.0;
    };
    cluster_ = std::make_unique<Cluster>(std::move(scenario), oracle_, 1);
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(step, 10s + 1s * step.value());
    cluster_->StartWorker(cluster_->AddMachine({"joiner", 0, joiner_site_}));
  }

  Node& GetNode(const WorkerName& name) { return cluster_->GetMachine(name).process->GetNode(); }

  Oracle oracle_ = ComputeFenmarkOracle(2200, 2, 1);
  double state_bytes_ = 1e4;
  int peer_timeout_ms_ = 5000;
  std::string second_site_ = "north";
  std::string joiner_site_ = "central";  // It sorts first, so the joiner would lead.
  std::unique_ptr<Cluster> cluster_;
};

TEST_F(LateJoinTest, CommitsContinueAndTheStatusIsStartingWhileTheLogIsFetched) {
  constexpr Step kJoinStep(2000);
  StartJoinerAfter(kJoinStep, 200, 600);
  const auto run_until_fetched = [&](Step step) {
    EXPECT_TRUE(cluster_->RunUntil(
        [&] {
          return GetNode("joiner").GetStatus(false).last_agreed.value_or(CommitRecord()).step >=
                 step;
        },
        60s));
    return cluster_->checker().GetCommitStep();
  };
  const Step first_step = run_until_fetched(Step(700));
  EXPECT_EQ(GetNode("joiner").GetStatus(false).phase, "starting");
  EXPECT_GT(run_until_fetched(Step(1700)), first_step + 2);
}

// The round trip makes the fetch outlast the time after which the safety checker expects copies.
TEST_F(LateJoinTest, AJoinerIsNoCopyUntilItHasTheLog) {
  second_site_ = "east";
  joiner_site_ = "west";
  peer_timeout_ms_ = 30'000;
  StartJoinerAfter(Step(2000), 200, 3000);
  Step held_step;
  ASSERT_TRUE(cluster_->RunUntil(
      [&] {
        const RunStatus status = GetNode("a").GetStatus();
        for (const auto& [step, holders] : status.stages.at(0).checkpoint_holders) {
          if (ContainsValue(holders, "joiner")) held_step = step;
        }
        return held_step >= Step(2000);
      },
      120s));
  EXPECT_GE(cluster_->checker().GetLogEnd(cluster_->GetMachine("joiner")), held_step - 4);
  cluster_->RunUntilCommit(held_step + 10);
}

TEST_F(LateJoinTest, TheSecondEightBatchesOfALogTakeThreeRoundTrips) {
  oracle_ = ComputeFenmarkOracle(4300, 2, 1);
  StartJoinerAfter(Step(4100), 200, 600);
  const auto run_until_logged = [&](Step step) {
    const Machine& joiner = cluster_->GetMachine("joiner");
    EXPECT_TRUE(
        cluster_->RunUntil([&] { return cluster_->checker().GetLogEnd(joiner) >= step; }, 60s));
    return cluster_->world().queue.GetTime();
  };
  const Time start_time = run_until_logged(Step(2048));
  EXPECT_LT(run_until_logged(Step(4096)) - start_time, 4 * 600ms);
}

TEST_F(LateJoinTest, ATransferThatOutlastsTheUsualLagCompletes) {
  state_bytes_ = 5.5e6;
  StartJoinerAfter(Step(300), 10, 2);
  EXPECT_TRUE(cluster_->RunUntil(
      [&] {
        const StateInfo* state = GetNode("joiner").FindNewestStateInfo(Stage(0));
        return state != nullptr && state->step >= cluster_->checker().GetCommitStep();
      },
      60s));
}

TEST_F(LateJoinTest, TheStatusNamesAReplicaThatCannotCatchUp) {
  state_bytes_ = 4e7;
  StartJoinerAfter(Step(300), 10, 2);
  EXPECT_TRUE(cluster_->RunUntil(
      [&] {
        return std::ranges::any_of(
            GetNode("a").GetStatus().workers, [](const WorkerStatus& worker) {
              return worker.name == "joiner" && worker.error.find("too slow") != std::string::npos;
            });
      },
      60s));
}

TEST_F(LateJoinTest, ARemoteReplicaThatFollowsTheTotalsIsAStandby) {
  joiner_site_ = "west";
  StartJoinerAfter(Step(10), 200, 600);
  cluster_->RunUntilCommit(Step(150));
  for (int poll_count = 0; poll_count < 20; ++poll_count) {
    GetNode("a").GetStatus();
    cluster_->RunFor(2s);
    for (const WorkerStatus& worker : GetNode("a").GetStatus().workers) {
      EXPECT_NE(worker.state, "catching_up") << worker.name;
    }
  }
}

TEST(CommitUpdateTest, ABatchOfTheMostStagesFitsAFrame) {
  constexpr int kStageCount = 1024;
  RunDefinition definition = *ComputeFenmarkOracle(1, 1, 1).definition;
  definition.model.layers_per_stage.assign(kStageCount, 1);
  NullHost host;
  Context context{.options = {.definition = std::make_shared<RunDefinition>(definition)},
                  .host = host};
  Overlay overlay(context);
  Disk disk(context);
  const CommitRecord record{.state_digests =
                                std::vector<Digest>(kStageCount, Digest{~0ULL, ~0ULL})};
  const CommitUpdate update{
      std::vector(Ledger(context, overlay, disk).GetMaxRecordsPerUpdate(), record)};
  EXPECT_LT(Serialize(update).size(), kMaxFrameHeaderBytes);
}

}  // namespace
}  // namespace farpipe::simulation
