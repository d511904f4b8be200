// States of many blocks, on disks and links for which one state takes longer than any timeout.

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "protocol/durability/catch_up_planner.h"
#include "protocol/messages.h"
#include "simulation/damaged_state_filter.h"
#include "simulation/fenmark_scenario.h"
#include "store/free_space.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

using testing::HasSubstr;

class LargeStateTest : public testing::Test {
 protected:
  // The two sites are joined by a link that carries a state in about 30 s.
  Cluster& CreateCluster(std::vector<WorkerConfig> workers, int audit_every = 1) {
    Scenario scenario = CreateFenmarkScenario(GetOracle());
    scenario.config.cluster = {std::move(workers), {{{"east", "west"}, 3, 40}}};
    scenario.config.runtime = {.keep_last = 1, .audit_every = audit_every, .rebalance_delay_ms = 0};
    scenario.costs.payload_scale = 1;
    scenario.costs.disk_job_duration = 1ms;
    scenario.disk_block_bytes = size_t{2} << 20;
    return cluster_.emplace(std::move(scenario), GetOracle(), 1);
  }

  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeOracle(
        CreateMinimalRun(2, "",
                         {"model.vocab_size=60000", "training.steps=6", "training.microbatches=1",
                          "training.validation_microbatches=0"}));
    return oracle;
  }

  static double GetStateBytes() {
    const StageEngine engine(GetOracle().definition, Digest(), Stage(0), nullptr);
    return static_cast<double>(engine.GetStateSizeBytes());
  }

  // In units of one state, since the worker's start.
  double CountSentStates(const WorkerName& name, const std::string& site) {
    TrafficCounters counters = cluster_->GetMachine(name).process->GetNode().GetSentBytes();
    return static_cast<double>(counters[site]["state"]) / GetStateBytes();
  }

  std::vector<CheckpointEntry> ListCheckpoints(const WorkerName& name) {
    return StoreReader(cluster_->GetMachine(name).disk, kStateDirectory).ListCheckpoints();
  }

  bool HasCheckpoint(const WorkerName& name, Stage stage, Step step) {
    const std::vector<CheckpointEntry> entries = ListCheckpoints(name);
    return std::any_of(entries.begin(), entries.end(), [&](const CheckpointEntry& entry) {
      return entry.info.stage == stage && entry.info.step == step;
    });
  }

  void WaitUntil(const std::function<bool()>& is_done) {
    ASSERT_TRUE(cluster_->RunUntil(is_done, 600s));
  }

  void FinishRun() {
    cluster_->RunUntilCommit(GetOracle().GetFinalStep(), 3600s);
    cluster_->checker().FinishAudit();
  }

  std::optional<Cluster> cluster_;
};

TEST_F(LargeStateTest, ARestartOnASlowDiskReadsEachCheckpointOnceWithoutATimeout) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}});
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  Machine& machine = cluster.GetMachine("a");
  for (Machine* victim : cluster.ListMachines()) cluster.CutPower(*victim);
  const auto checkpoint_count = static_cast<double>(ListCheckpoints("a").size());
  machine.disk_bytes_per_second = GetStateBytes() / 20;
  machine.read_bytes = 0;
  cluster.StartWorker(machine);
  for (int second = 0; second < 200; ++second) {
    cluster.RunFor(1s);
    for (const WorkerStatus& worker : machine.process->GetNode().GetStatus().workers) {
      ASSERT_FALSE(worker.name == "a" && !worker.error.empty()) << worker.error;
    }
  }
  ASSERT_NE(machine.process->FindHomeStateInfo(), nullptr);
  EXPECT_NEAR(static_cast<double>(machine.read_bytes) / GetStateBytes(), checkpoint_count, 0.5);
  cluster.StartAllWorkers();
  FinishRun();
}

TEST_F(LargeStateTest, ASlowDiskLimitsTheBytesThatACopyHoldsInMemory) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}});
  Machine& target = cluster.GetMachine("b");
  target.disk_bytes_per_second = GetStateBytes() / 20;
  cluster.StartAllWorkers();
  double max_queued_states = 0;
  while (!HasCheckpoint("b", Stage(0), Step(1))) {
    const double written_states = static_cast<double>(target.disk.GetUsedBytes()) / GetStateBytes();
    max_queued_states = std::max(max_queued_states, CountSentStates("a", "east") - written_states);
    cluster.RunFor(100ms);
  }
  EXPECT_LT(max_queued_states, 0.5);
  FinishRun();
}

// Either worker of stage 1 may be the first choice for the copies of stage 0.
TEST_F(LargeStateTest, ACopyToASlowDiskIsAlsoSentElsewhere) {
  for (const char* slow_worker : {"b", "c"}) {
    Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}, {"c", 1, "east"}});
    cluster.GetMachine(slow_worker).disk_bytes_per_second = GetStateBytes() / 40;
    cluster.StartAllWorkers();
    EXPECT_LT(GetMeanStepSeconds(cluster, Step(1), Step(5)), 20) << slow_worker;
  }
}

TEST_F(LargeStateTest, ACopyResumesAfterItsSourceWorkerAndLeaderRestarts) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "west"}});
  cluster.StartAllWorkers();
  WaitUntil([&] { return CountSentStates("a", "west") > 0.9; });
  Machine& source_worker = cluster.GetMachine("a");
  cluster.CutPower(source_worker);
  cluster.RunFor(10s);
  EXPECT_FALSE(HasCheckpoint("b", Stage(0), Step(1)));
  uint64_t first_offset = UINT64_MAX;
  cluster.network().SetFrameFilter([&](const WorkerName& source, const Frame& frame) {
    if (source != "a" || frame.payload.empty() || first_offset != UINT64_MAX) return;
    const Message message = Deserialize<Packet>(frame.header.span(), "frame header").message;
    const auto* chunk = std::get_if<Chunk>(&message);
    if (chunk != nullptr && chunk->background) first_offset = chunk->offset;
  });
  cluster.StartWorker(source_worker);
  cluster.RunUntilCommit(Step(1));
  EXPECT_GT(static_cast<double>(first_offset), GetStateBytes() / 2);
  EXPECT_LT(static_cast<double>(first_offset), GetStateBytes());
  FinishRun();
}

TEST_F(LargeStateTest, APartialCopyIsGoneAfterAPowerLoss) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "west"}});
  cluster.StartAllWorkers();
  WaitUntil([&] { return CountSentStates("a", "west") > 0.9; });
  Machine& target = cluster.GetMachine("b");
  const auto count_partial_files = [&] {
    const auto names = target.disk.ListDirectory(
        StoreReader(target.disk, kStateDirectory).FindRunFile(kCheckpointDirectoryName));
    return std::count_if(names.begin(), names.end(),
                         [](const std::string& name) { return name.ends_with(".tmp"); });
  };
  ASSERT_GT(count_partial_files(), 0);
  cluster.KillWorker(cluster.GetMachine("a"));
  cluster.CutPower(target);
  cluster.StartWorker(target);
  cluster.RunFor(5s);
  EXPECT_EQ(count_partial_files(), 0);
  EXPECT_FALSE(HasCheckpoint("b", Stage(0), Step(1)));
  cluster.StartAllWorkers();
  FinishRun();
}

TEST_F(LargeStateTest, StatesThatAreDamagedInTransitAreFetchedAgain) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}});
  cluster.network().SetFrameFilter(CreateDamagedStateFilter(cluster.world().random, 0.5));
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  cluster.StartWorker(cluster.AddMachine({"c", 0, "east"}));
  FinishRun();
  EXPECT_GT(cluster.checker().GetEventCounts().at(EventKind::kRefuse), 2);
}

// Worker "b" holds the only copies of stage 0, and has verified them before they are damaged.
TEST_F(LargeStateTest, ASourceWorkerDropsACheckpointThatItFindsDamaged) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}});
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  cluster.ReplaceDisk(cluster.GetMachine("a"), {});
  cluster.RunFor(5s);
  Machine& source_worker = cluster.GetMachine("b");
  for (auto& [path, content] : source_worker.disk.GetImage()) {
    if (path.find("stage0") == std::string::npos) continue;
    content[content.size() / 2] ^= 1;
    source_worker.disk.SetFileContent(path, content);
  }
  cluster.checker().OnDiskReplaced(source_worker);
  cluster.StartAllWorkers();
  FinishRun();
}

TEST_F(LargeStateTest, AJoinerAfterARestartFetchesOneState) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}});
  cluster.GetMachine("b").disk_bytes_per_second = GetStateBytes() / 5;
  cluster.StartAllWorkers();
  WaitUntil([&] { return HasCheckpoint("a", Stage(0), Step(3)); });
  ASSERT_EQ(cluster.checker().GetCommitStep(), Step(1));
  for (Machine* victim : cluster.ListMachines()) cluster.CutPower(*victim);
  Machine& joiner = cluster.AddMachine({"c", 0, "west"});
  // Only the states of stage 0 count; the joiner may also be asked for copies of stage 1.
  std::set<Step> requested_steps;
  std::set<uint64_t> request_ids;
  size_t sent_bytes = 0;
  cluster.network().SetFrameFilter([&](const WorkerName& source, const Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    if (source != packet.source) return;
    const auto* chunk = std::get_if<Chunk>(&packet.message);
    if (chunk != nullptr && packet.destination == "c" && request_ids.contains(chunk->request_id)) {
      sent_bytes += frame.payload.size();
    }
    const auto* subscription = std::get_if<Subscription>(&packet.message);
    if (source != "c" || subscription == nullptr) return;
    for (const ObjectRequest& request : subscription->requests) {
      if (request.key.kind != ObjectKind::kState || request.key.stage != Stage(0)) continue;
      requested_steps.insert(request.key.step);
      request_ids.insert(request.id);
    }
  });
  cluster.StartAllWorkers();
  // State 0 is computed, if the joiner is ready before the others have read their logs.
  WaitUntil([&] {
    const StateInfo* state = joiner.process->FindHomeStateInfo();
    return state != nullptr && state->step > Step(0);
  });
  // The uncommitted states have lost their audits, so they are computed again.
  EXPECT_THAT(requested_steps, testing::ElementsAre(Step(1)));
  EXPECT_NEAR(static_cast<double>(sent_bytes) / GetStateBytes(), 1, 0.2);
  EXPECT_EQ(joiner.process->FindHomeStateInfo()->step, Step(1));
  FinishRun();
}

TEST_F(LargeStateTest, WithoutAuditsCommitsDoNotWaitForAJoiner) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}}, 0);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(1));
  Machine& joiner = cluster.AddMachine({"c", 0, "east"});
  joiner.disk_bytes_per_second = GetStateBytes() / 30;
  joiner.worker.speed = 0.001;  // Hashing and loading a state take over 20 s.
  cluster.StartWorker(joiner);
  cluster.RunUntilCommit(Step(5), 20s);
}

// Stage 0 has committed with one replica, and gets a second in another site.
class JoinerTest : public testing::Test {
 protected:
  // A step takes about 0.9 s, and a state about 50 MB of the link.
  Machine& StartJoiner(const std::string& site, double link_mbit_per_second, double speed = 1) {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {{{"m", 0, "east"}, {"n", 1, "east"}},
                               {{{"east", site}, link_mbit_per_second, 40}}};
    scenario.config.runtime.rebalance_delay_ms = 0;
    cluster_.emplace(std::move(scenario), oracle_, seed_);
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(kJoinStep);
    Machine& joiner = cluster_->AddMachine({"joiner", 0, site});
    joiner.worker.speed = speed;
    cluster_->StartWorker(joiner);
    return joiner;
  }

  static Step GetStateStep(const Machine& machine) {
    const StateInfo* info = machine.process->FindHomeStateInfo();
    return info != nullptr ? info->step : Step(0);
  }

  Step GetCommitStep() { return cluster_->checker().GetCommitStep(); }

  static constexpr Step kJoinStep{3};
  const Oracle oracle_ = ComputeFenmarkOracle(40, 6, 2);
  uint64_t seed_ = 1;
  std::optional<Cluster> cluster_;
};

// In the site that sorts first, the joiner becomes the stage's leader.
TEST_F(JoinerTest, CommitsGoOnDuringTheTransferOfItsState) {
  for (const char* site : {"central", "west"}) {
    SCOPED_TRACE(site);
    Machine& joiner = StartJoiner(site, 100);
    ASSERT_TRUE(cluster_->RunUntil([&] { return GetStateStep(joiner) > Step(0); }, 600s));
    EXPECT_GE(GetCommitStep(), kJoinStep + 4);
    cluster_->RunUntilCommit(oracle_.GetFinalStep());
    cluster_->checker().FinishAudit();
  }
}

// Worker "n" stores the copies of stage 0, and deletes the expired checkpoint after its last chunk,
// while the joiner is still hashing it. The seed determines the source worker.
TEST_F(JoinerTest, KeepsAStateThatASourceWorkerOfAnotherStageHasDeleted) {
  int matching_run_count = 0;
  for (seed_ = 1; seed_ <= 8; ++seed_) {
    Machine& joiner = StartJoiner("west", 100, 0.05);
    ASSERT_TRUE(cluster_->RunUntil([&] { return GetStateStep(joiner) > Step(0); }, 600s));
    EXPECT_EQ(GetStateStep(joiner), kJoinStep) << "seed " << seed_;
    TrafficCounters sent_bytes = cluster_->GetMachine("n").process->GetNode().GetSentBytes();
    if (sent_bytes["west"]["state"] > 0) ++matching_run_count;
  }
  EXPECT_GT(matching_run_count, 0);
}

// Its updates take longer than a step, so its lag shrinks only if commits slow down.
TEST_F(JoinerTest, CommitsSlowDownUntilASlowJoinerIsCurrent) {
  constexpr int kMaxLagSteps = CatchUpPlanner::kMaxLagSteps;
  Machine& joiner = StartJoiner("west", 20, 0.05);
  ASSERT_TRUE(cluster_->RunUntil([&] { return GetStateStep(joiner) > Step(0); }, 600s));
  EXPECT_EQ(GetCommitStep() - kJoinStep, kMaxLagSteps);
  ASSERT_TRUE(cluster_->RunUntil([&] { return GetStateStep(joiner) >= GetCommitStep(); }, 600s));
  EXPECT_GT(GetCommitStep() - kJoinStep, kMaxLagSteps + 4);
  EXPECT_LE(GetCommitStep() - kJoinStep, 2 * kMaxLagSteps);
  cluster_->RunUntilCommit(oracle_.GetFinalStep());
  cluster_->checker().FinishAudit();
}

// Every stage prefers the mirror on the worker of the most distant stage.
TEST(CopyTargetTest, MirrorsSpreadOverTheWorkersOfTheOtherSite) {
  const Oracle oracle = ComputeFenmarkOracle(24, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.snapshot_every = 4;
  scenario.config.runtime.keep_snapshots = 1;
  scenario.config.runtime.rebalance_delay_ms = 0;
  std::erase_if(scenario.config.cluster.workers,
                [](const WorkerConfig& worker) { return worker.name.back() > 'b'; });
  for (WorkerConfig& worker : scenario.config.cluster.workers) {
    worker.site = worker.stage < 6 ? "east" : "west";
  }
  scenario.config.cluster.links.clear();
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(23));
  std::set<Stage> mirrored_stages;
  for (const char* name : {"s6a", "s6b", "s7a", "s7b"}) {
    size_t mirror_count = 0;
    for (const CheckpointEntry& entry :
         StoreReader(cluster.GetMachine(name).disk, kStateDirectory).ListCheckpoints()) {
      if (entry.info.step != Step(20) || entry.info.stage >= Stage(6)) continue;
      ++mirror_count;
      mirrored_stages.insert(entry.info.stage);
    }
    EXPECT_LE(mirror_count, kMaxCopyStageCount) << name;
  }
  EXPECT_THAT(mirrored_stages, testing::SizeIs(6));
}

TEST(HungDiskTest, ARestartedWorkerIsStartingUntilItKnowsTheLastCommitAndThenStops) {
  const Oracle oracle = ComputeFenmarkOracle(200, 2);
  Cluster cluster(CreateFenmarkScenario(oracle), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(3));
  Machine& machine = cluster.GetMachine("s1b");
  cluster.CutPower(machine);
  cluster.SetDiskFault(machine, DiskFault::kHung);
  cluster.StartWorker(machine);
  cluster.RunFor(5s);
  Node& node = machine.process->GetNode();
  EXPECT_EQ(node.GetStatus().phase, kStartingPhase);
  EXPECT_THAT(node.GetStatus().waiting_for, HasSubstr("state directory"));
  cluster.RunFor(10s);
  EXPECT_EQ(node.GetStatus().phase, "training");
  EXPECT_GE(node.GetStatus().last_commit.value().step, Step(3));
  machine.process->DeliverInput([](Node& stopped) { stopped.RequestStop(); });
  cluster.RunFor(10s);
  EXPECT_EQ(machine.outcome.value().kind, NodeOutcome::Kind::kStopped);
}

// The joiner is also the only target for the copies of stage 0.
TEST_F(LargeStateTest, AJoinerGetsItsOwnStateBeforeACopyFromTheSameWorker) {
  Cluster& cluster = CreateCluster({{"a", 0, "east"}, {"b", 1, "east"}});
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  cluster.RetireMachine(cluster.GetMachine("b"), true);
  Machine& joiner = cluster.AddMachine({"c", 1, "west"});
  cluster.StartWorker(joiner);
  WaitUntil([&] { return joiner.process->FindHomeStateInfo() != nullptr; });
  EXPECT_LT(CountSentStates("a", "west"), 1.5);
}

}  // namespace
}  // namespace farpipe::simulation
