// Two stages keep most of these clusters affordable; `simulate --scale` measures eight. All times
// are simulated.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"
#include "stage/stage_engine.h"

namespace farpipe::simulation {
namespace {

// Nine replicas of each stage in each site, so that the sites have lanes.
constexpr int kLaneWorkerCount = 54;

TEST(ScaleTest, SessionsAndTheMedianControlTrafficDoNotGrowWithTheCluster) {
  const auto measure = [](int worker_count) {
    const SteadyState steady = MeasureSteadyState({worker_count, 2, 2 * worker_count});
    fmt::print(
        "{} workers: {} sessions at most; control bytes per second {:.0f}, at most {:.0f}; median "
        "heap {:.0f}\n",
        worker_count, steady.session_count.maximum, steady.control_bytes_per_second.median,
        steady.control_bytes_per_second.maximum, steady.heap_bytes.median);
    return steady;
  };
  const SteadyState small = measure(kLaneWorkerCount);
  const SteadyState large = measure(3 * kLaneWorkerCount);
  // A stage has 81 replicas, and its leader must not need a session with each.
  EXPECT_LE(large.session_count.maximum, 64);
  EXPECT_LE(large.control_bytes_per_second.median, 1.5 * small.control_bytes_per_second.median);
  // A leader's traffic follows the size of its stage.
  EXPECT_LE(large.control_bytes_per_second.maximum, 3 * small.control_bytes_per_second.maximum);
  EXPECT_LE(large.control_bytes_per_second.maximum, 81 * 900);
  // Each worker has the link-state record of every other.
  EXPECT_LE(large.heap_bytes.median - small.heap_bytes.median, 2 * kLaneWorkerCount * 900);
}

// A standby waits several idle timeouts for the feedback, and its source requests nothing from it.
TEST(ScaleTest, AWaitingSubscriberKeepsItsSessions) {
  const Oracle oracle = ComputeFenmarkOracle(2, 1);
  Scenario scenario = CreateScaleScenario(oracle, {.worker_count = 24, .task_factor = 2000});
  scenario.thresholds.max_small_cluster_workers = 5;
  scenario.thresholds.max_idle_sessions = 0;
  scenario.costs.job_durations["load"] = 10ms;
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunFor(20s);
  const size_t opened_count = cluster.network().session_counts().opened;
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.network().session_counts().opened, opened_count);
}

// A tenth of the workers is replaced at one instant, in the middle of step 5.
TEST(ScaleTest, AHundredWorkersStartAndRecoverInTime) {
  const ScaleShape shape{100};
  const Oracle oracle = ComputeFenmarkOracle(6, shape.microbatch_count);
  Cluster cluster(CreateScaleScenario(oracle, shape), oracle, 1);
  cluster.StartAllWorkers();
  const double step_seconds = GetMeanStepSeconds(cluster, Step(2), Step(4));
  EXPECT_LE(ConvertToSeconds(cluster.checker().GetCommitTimes().front()), 60);
  cluster.RunFor(ScaleDuration(1s, step_seconds / 2));
  for (int count = 0; count < shape.worker_count / 10; ++count) {
    cluster.RetireMachine(*cluster.world().random.DrawElement(cluster.ListMachines()), true);
  }
  for (int count = 0; count < shape.worker_count / 10; ++count) {
    cluster.StartWorker(
        cluster.AddMachine(CreateScaleWorker(shape.worker_count + count, shape.stage_count)));
  }
  EXPECT_LE(GetMeanStepSeconds(cluster, Step(4), Step(5)), 3 * step_seconds);
  EXPECT_LE(GetMeanStepSeconds(cluster, Step(5), Step(6)), 3 * step_seconds);
}

void ExpectRecoveryWithinThreeSteps(const ScaleShape& shape) {
  const SteadyState steady = MeasureSteadyState(shape);
  const FaultGaps gaps = MeasureFaultGaps(shape);
  fmt::print("step {:.2f} s; gaps {:.2f}, {:.2f} and {:.2f} s\n", steady.step_seconds,
             gaps.kill_seconds, gaps.join_seconds, gaps.isolation_seconds);
  EXPECT_LE(steady.first_commit_seconds, 60);
  EXPECT_LE(gaps.kill_seconds, 3 * steady.step_seconds);
  EXPECT_LE(gaps.join_seconds, 3 * steady.step_seconds);
  EXPECT_LE(gaps.isolation_seconds, 3 * steady.step_seconds);
}

TEST(ScaleTest, ALargeClusterStartsAndRecoversWithinThreeSteps) {
  ExpectRecoveryWithinThreeSteps({kLaneWorkerCount, 2, 3 * kLaneWorkerCount});
}

TEST(ScaleTest, ALargeClusterRecoversAlthoughFirstConnectionsTakeSeconds) {
  ScaleShape shape{kLaneWorkerCount, 2, 3 * kLaneWorkerCount};
  shape.max_first_dial_delay = 4s;
  ExpectRecoveryWithinThreeSteps(shape);
}

// Each site has 12 replicas of each of three stages, and would be balanced with 9, 9 and 18.
TEST(ScaleTest, ASlowLastStageGainsWorkersInEverySiteAndKeepsThem) {
  const ScaleShape shape{108, 3, 288};
  const Oracle oracle = ComputeFenmarkOracle(32, shape.microbatch_count, shape.stage_count);
  Scenario scenario = CreateScaleScenario(oracle, shape);
  scenario.costs.last_stage_factor = 2;
  scenario.config.runtime.rebalance_delay_ms = 10'000;
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  const auto is_guest = [](const Machine& machine) {
    return machine.process->GetNode().GetHostedStages().size() > 1;
  };
  const double earlier_seconds = GetMeanStepSeconds(cluster, Step(1), Step(2));
  MachineList guests;
  for (Step step(4); step < Step(30); ++step) {
    EXPECT_LE(GetMeanStepSeconds(cluster, step, step + 1), 1.2 * earlier_seconds) << step.value();
    for (const Machine* machine : guests) EXPECT_TRUE(is_guest(*machine)) << step.value();
    guests = cluster.ListMachines(is_guest);
  }
  const double pooled_seconds = GetMeanStepSeconds(cluster, Step(27), Step(30));
  std::map<std::string, int> guest_counts;
  for (const Machine* machine : guests) {
    EXPECT_EQ(machine->process->GetNode().GetHostedStages(),
              std::set({Stage(machine->worker.stage), Stage(2)}));
    ++guest_counts[machine->worker.site];
  }
  for (const char* site : {"central", "east", "west"}) EXPECT_GE(guest_counts[site], 5) << site;
  scenario.config.runtime.rebalance_delay_ms = 0;
  Cluster fixed(scenario, oracle, 1);
  fixed.StartAllWorkers();
  const double fixed_seconds = GetMeanStepSeconds(fixed, Step(2), Step(4));
  fmt::print("step {:.2f} s, and {:.2f} s with home stages only\n", pooled_seconds, fixed_seconds);
  EXPECT_LE(pooled_seconds, 0.9 * fixed_seconds);
}

// Two stages, with the thresholds of a large cluster at two replicas in each site.
class SiteTest : public testing::Test {
 protected:
  static constexpr int kMicrobatchCount = 96;

  static Scenario CreateScenario(const Oracle& oracle) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.thresholds = {.max_small_stage_replicas = 2};
    scenario.config.cluster.workers.clear();
    for (const char* site : {"central", "east", "west"}) {
      for (int index = 0; index < 4; ++index) {
        scenario.config.cluster.workers.push_back(
            {fmt::format("{}{}", site, index), index % 2, site});
      }
    }
    return scenario;
  }

  SiteTest() {
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(Step(2));
  }

  // Returns the bytes of `kind` that have gone to another site, or within the sender's.
  double CountSentBytes(const std::string& kind, bool crosses_link) {
    double size_bytes = 0;
    for (const Machine* machine : cluster_.ListMachines()) {
      for (const auto& [site, by_kind] : machine->process->GetNode().GetSentBytes()) {
        if ((site != machine->worker.site) == crosses_link && by_kind.contains(kind)) {
          size_bytes += static_cast<double>(by_kind.at(kind));
        }
      }
    }
    return size_bytes;
  }

  const Oracle oracle_ = ComputeFenmarkOracle(12, kMicrobatchCount, 2);
  Cluster cluster_{CreateScenario(oracle_), oracle_, 1};
};

TEST_F(SiteTest, ASlowSitePassesWorkOnWithFewMessagesAcrossLinks) {
  const double step_seconds = GetMeanStepSeconds(cluster_, Step(2), Step(3));
  const auto count_message_bytes = [&](bool crosses_link) {
    return CountSentBytes("activation", crosses_link) + CountSentBytes("gradient", crosses_link);
  };
  const double earlier_crossing_bytes = count_message_bytes(true);
  const double earlier_local_bytes = count_message_bytes(false);
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.site == "west") machine->worker.speed = 0.3;
  }
  const double slow_seconds = GetMeanStepSeconds(cluster_, Step(3), Step(4));
  const double crossing_part = (count_message_bytes(true) - earlier_crossing_bytes) /
                               (count_message_bytes(false) - earlier_local_bytes);
  fmt::print("step {:.2f} s, then {:.2f} s; {:.3f} of the messages cross a link\n", step_seconds,
             slow_seconds, crossing_part);
  // Without moves, the site's 16 microbatches per replica would take 4.1 s longer.
  EXPECT_LE(slow_seconds, step_seconds + 2);
  EXPECT_LE(crossing_part, 0.05);
}

TEST_F(SiteTest, ANewSiteFetchesTheStateAcrossTheLinkOnce) {
  // Counted at the source, because the first chunks may take a path through other workers.
  size_t state_bytes = 0;
  cluster_.network().SetFrameFilter([&](const WorkerName& sender, const Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    const auto* chunk = std::get_if<Chunk>(&packet.message);
    if (chunk != nullptr && chunk->background && sender == packet.source &&
        !sender.starts_with("north") && packet.destination.starts_with("north")) {
      state_bytes += frame.payload.size();
    }
  });
  MachineList joiners;
  for (int index = 0; index < 8; ++index) {
    joiners.push_back(&cluster_.AddMachine({fmt::format("north{}", index), 1, "north"}));
    cluster_.StartWorker(*joiners.back());
  }
  cluster_.RunUntilCommit(Step(8));
  for (const Machine* joiner : joiners) {
    const StateInfo* state = joiner->process->FindHomeStateInfo();
    ASSERT_NE(state, nullptr);
    EXPECT_GE(state->step, Step(7));
  }
  const StageEngine engine(oracle_.definition, oracle_.run_id, Stage(1), nullptr);
  const double state_count =
      static_cast<double>(state_bytes) / static_cast<double>(engine.GetStateSizeBytes());
  EXPECT_GT(state_count, 0.9);
  EXPECT_LT(state_count, 2.5);
}

}  // namespace
}  // namespace farpipe::simulation
