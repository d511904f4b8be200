// Two sites compute behind a slow link, and a third relays a part of their messages. The safety
// checker compares every commit with the oracle.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kMicrobatchCount = 32;
constexpr double kMessageBytes = 262e3;
// The time for which a step's activations would occupy the direct link alone.
constexpr double kLinkSeconds = kMicrobatchCount * kMessageBytes * 8 / 12.5e6;

const Oracle& GetOracle() {
  static const Oracle oracle = ComputeFenmarkOracle(30, kMicrobatchCount, 2);
  return oracle;
}

Scenario CreateScenario() {
  Scenario scenario = CreateFenmarkScenario(GetOracle(), "fenmark-linkbound");
  scenario.config.cluster.workers = {{"s0a", 0, "east"},           {"s0b", 0, "east"},
                                     {"s1a", 1, "central"},        {"s1b", 1, "central"},
                                     {"ra", kNoHomeStage, "west"}, {"rb", kNoHomeStage, "west"}};
  // The thresholds shrink with the messages, so that a message is several chunks.
  scenario.thresholds.min_link_window_bytes = 32;
  scenario.costs.get_object_bytes = [](const ObjectKey& key) {
    if (key.kind == ObjectKind::kState) return 20e6;
    return key.kind == ObjectKind::kSum ? 3e6 / key.shard.count : kMessageBytes;
  };
  return scenario;
}

class DetourTest : public testing::Test {
 protected:
  DetourTest() {
    cluster_.StartAllWorkers();
    step_seconds_ = GetMeanStepSeconds(cluster_, Step(2), Step(4));
    cluster_.RunFor(ScaleDuration(1s, step_seconds_ / 3));
  }

  double MeasureSteps(int first_step, int last_step) {
    const double seconds = GetMeanStepSeconds(cluster_, Step(first_step), Step(last_step));
    fmt::print("steps {} to {}: {:.2f} s; before {:.2f} s; the link alone {:.2f} s\n",
               first_step + 1, last_step, seconds, step_seconds_, kLinkSeconds);
    return seconds;
  }

  MachineList ListSite(const std::string& site) {
    return cluster_.ListMachines(
        [&](const Machine& machine) { return machine.worker.site == site; });
  }

  // A step on the direct link alone takes about 1.2 times its link's time.
  void ExpectDirectSpeed(int first_step) {
    EXPECT_LE(MeasureSteps(first_step, first_step + 2), 1.3 * kLinkSeconds);
  }

  Cluster cluster_{CreateScenario(), GetOracle(), 1};
  double step_seconds_ = 0;
};

TEST_F(DetourTest, AStepIsShorterThanTheDirectLinkAllows) {
  EXPECT_LE(MeasureSteps(4, 7), 0.75 * kLinkSeconds);
  for (const Machine* machine : ListSite("west")) {
    EXPECT_TRUE(machine->process->GetNode().GetHostedStages().empty()) << machine->worker.name;
  }
  Node& node = cluster_.GetMachine("s0a").process->GetNode();
  node.GetStatus();
  cluster_.RunFor(2s);
  std::map<WorkerName, std::string> states;
  for (const WorkerStatus& worker : node.GetStatus().workers) states[worker.name] = worker.state;
  EXPECT_EQ(states["ra"], "standby");
}

TEST_F(DetourTest, EitherRelayMayDie) {
  int step = 4;
  for (Machine* machine : ListSite("west")) {
    cluster_.CutPower(*machine);
    EXPECT_LE(MeasureSteps(step, step + 1), 2 * kLinkSeconds);
    EXPECT_LE(MeasureSteps(step + 1, step + 3), 0.75 * kLinkSeconds);
    cluster_.StartWorker(*machine);
    cluster_.RunUntilCommit(Step(step += 5));
    cluster_.RunFor(1s);
  }
}

TEST_F(DetourTest, TheLinkCarriesEverythingWhileTheRelaySiteIsCutOff) {
  cluster_.IsolateSite("west");
  EXPECT_LE(MeasureSteps(4, 5), 2 * kLinkSeconds);
  ExpectDirectSpeed(5);
  cluster_.HealNetwork();
  EXPECT_LE(MeasureSteps(11, 13), 0.75 * kLinkSeconds);
}

TEST_F(DetourTest, ADetourWhoseSecondLinkIsCutCostsLittle) {
  cluster_.CutPaths(ListSite("west"), ListSite("central"));
  cluster_.CutPaths(ListSite("central"), ListSite("west"));
  ExpectDirectSpeed(5);
}

TEST_F(DetourTest, ADetourWhoseSecondLinkBecomesSlowIsNotUsed) {
  cluster_.network().SetLinkRate("west", "central", 1);
  cluster_.network().SetLinkRate("central", "west", 1);
  ExpectDirectSpeed(6);
}

TEST_F(DetourTest, TheRelaySiteTakesOverALostStage) {
  for (Machine* machine : ListSite("central")) cluster_.CutPower(*machine);
  cluster_.RunUntilCommit(Step(7));
  EXPECT_TRUE(std::ranges::any_of(ListSite("west"), [](const Machine* machine) {
    return machine->process->GetNode().GetHostedStages().contains(Stage(1));
  }));
}

}  // namespace
}  // namespace farpipe::simulation
