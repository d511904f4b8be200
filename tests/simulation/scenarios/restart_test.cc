// Changes of processes and roles, each seen from one worker.

#include <gmock/gmock.h>

#include "protocol/commit/stage_committer.h"
#include "protocol/durability/copy_planner.h"
#include "protocol/durability/second_site.h"
#include "protocol/replica/replica_set.h"
#include "protocol/termination.h"
#include "simulation/null_host.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

class NullStateSink final : public StateSink {
 public:
  uint64_t GetReceivedSize(const ObjectKey& /*key*/) const override { return 0; }
  bool IsBacklogged(const ObjectKey& /*key*/) const override { return false; }
  void AppendChunk(const ObjectKey& /*key*/, uint64_t /*object_size*/,
                   const SharedBytes& /*bytes*/) override {}
  void DiscardChunks(const ObjectKey& /*key*/) override {}
};

// One process of worker "a", without peers. Its messages to itself need no session.
struct LoneWorker {
  explicit LoneWorker(uint64_t incarnation)
      : context{.options = {.name = "a",
                            .join_addresses = {"b"},
                            .incarnation = incarnation,
                            .definition = CreateMinimalRun(1, "", {}).definition},
                .host = host} {
    overlay.SetOwnCondition(true, "");
    overlay.UpdateSessions();
  }

  // Requests one codec version, and returns the chunk that answers it.
  Chunk RequestCodec() {
    receiver.SetRequests({{{Step(1), ObjectKind::kCodec}, "a"}});
    const auto subscription = std::get<Subscription>(overlay.TakeLoopbackPackets().at(0).message);
    return {.generation = subscription.generation,
            .request_id = subscription.requests.at(0).id,
            .object_size = 1};
  }

  NullHost host;
  Context context;
  Overlay overlay{context};
  NullStateSink states;
  ObjectReceiver receiver{context, overlay, states};
};

TEST(RestartTest, AChunkForAnEarlierProcessCompletesNoRequest) {
  const Chunk earlier_chunk = LoneWorker(0x1234'5678'9abc'def0).RequestCodec();
  LoneWorker worker(0x0fed'cba9'8765'4321);
  const Chunk chunk = worker.RequestCodec();
  const SharedBytes payload(Bytes{7});
  EXPECT_FALSE(worker.receiver.OnChunk("a", earlier_chunk, payload));
  EXPECT_TRUE(worker.receiver.OnChunk("a", chunk, payload));
}

// A stage's leader may change more often than the wait expires.
TEST(RestartTest, ANewLeaderDoesNotRestartTheWaitForOtherSites) {
  LoneWorker worker(1);
  const auto is_meeting_peers = [&] {
    return CopyPlanner(worker.context, Stage(0), worker.overlay.membership()).IsMeetingPeers();
  };
  worker.context.start_time = worker.context.now = seconds(100);
  EXPECT_TRUE(is_meeting_peers());
  worker.context.now += seconds(6);
  EXPECT_FALSE(is_meeting_peers());
}

// The replica would never compute the update that it has to confirm.
TEST(RestartTest, AStateThatWasLoadedAfterALostCommitIsComputedAgain) {
  LoneWorker worker(1);
  Context& context = worker.context;
  const Membership& membership = worker.overlay.membership();
  Disk disk(context);
  const Ledger ledger(context, worker.overlay, disk);
  InvalidationLog invalidations(context);
  LeaderInboxes inboxes(context, membership);
  StageCommitter committer(context, Stage(0), membership, ledger, invalidations, inboxes);
  const auto continues_epoch = [&] {
    inboxes.inventories.Store({.source = "a", .incarnation = 1},
                              {.states = {{StateInfo()}, {StateInfo{.step = Step(1)}}}});
    committer.CollectEvidence(Step(0));
    return committer.ResolveDisputes(false);
  };
  EXPECT_TRUE(continues_epoch());
  EXPECT_THAT(committer.DescribeWait(), testing::HasSubstr("whose commit is lost"));
  context.now += invalidations.GetDisputeTimeout(Step(1));
  EXPECT_FALSE(continues_epoch());
}

TEST(RestartTest, AWorkerRegainsItsRolesOnlyAfterAnAgreedStep) {
  LoneWorker worker(1);
  Context& context = worker.context;
  Disk disk(context);
  Ledger ledger(context, worker.overlay, disk);
  CheckpointManager checkpoint_manager(context, disk, ledger);
  const StageInboxes inboxes(1, {context, worker.overlay.membership()});
  FileReplicator files(context, worker.overlay, disk);
  ReplicaSet replicas(context, worker.overlay, disk, ledger, checkpoint_manager, files, inboxes);
  const auto assign_slow_cpu = [&](bool has_slow_cpu) {
    replicas.UpdateReplicas();
    replicas.OnHostingAssignment({.source = "a", .incarnation = 1}, {{Stage(0)}, has_slow_cpu});
    replicas.UpdateReplicas();
    return context.has_slow_cpu;
  };
  EXPECT_TRUE(assign_slow_cpu(true));
  EXPECT_TRUE(assign_slow_cpu(false));
  CommitRecord record;
  record.step = Step(1);
  record.parent_digest = context.options.run_id;
  record.state_digests.resize(1);
  ledger.OnUpdate("a", {{record}});
  EXPECT_FALSE(assign_slow_cpu(false));
}

// It lingers for its neighbours, and has no route to any replica that could audit it.
TEST(RestartTest, AWorkerThatKnowsOfItsExclusionStartsNoCommit) {
  LoneWorker worker(1);
  Disk disk(worker.context);
  const Ledger ledger(worker.context, worker.overlay, disk);
  InvalidationLog invalidations(worker.context);
  const WorkerRoster roster(worker.context, worker.overlay.membership());
  const SiteTracker sites(worker.context, worker.overlay, disk, ledger, roster);
  const FinishTracker finish(worker.context, worker.overlay, disk, ledger, sites);
  const Termination termination(worker.context, worker.overlay, ledger, invalidations, finish);
  invalidations.Merge({{"b"}});
  EXPECT_FALSE(termination.IsShuttingDown());
  invalidations.Merge({{"a"}});
  EXPECT_TRUE(termination.IsShuttingDown());
}

// As a guest of stage 1, "a" was a suspect together with the healthy "b" and the faulty "c".
TEST(RestartTest, AnExclusionClearsASuspectWhoseOtherDisputeAnAuditHasSettled) {
  LoneWorker worker(1);
  InvalidationLog invalidations(worker.context);
  invalidations.AddSuspects({"a", "c"}, Stage(0), Step(4));
  invalidations.AddSuspects({"a", "b", "c"}, Stage(1), Step(4));
  invalidations.ClearSuspect("a", Stage(1));
  EXPECT_TRUE(invalidations.ListSuspects(Stage(0)).contains("a"));
  invalidations.Merge({{"c"}});
  EXPECT_FALSE(invalidations.ListSuspects(Stage(0)).contains("a"));
  EXPECT_TRUE(invalidations.ListSuspects(Stage(0)).contains("b"));
}

TEST(RestartTest, AReportFromBeforeTheLastTwoCommitsCountsAsMissing) {
  LoneWorker worker(1);
  Context& context = worker.context;
  const Membership& membership = worker.overlay.membership();
  Disk disk(context);
  Ledger ledger(context, worker.overlay, disk);
  InvalidationLog invalidations(context);
  LeaderInboxes inboxes(context, membership);
  inboxes.inventories.Store({.source = "a", .incarnation = 1}, {});
  StageCommitter committer(context, Stage(0), membership, ledger, invalidations, inboxes);
  CommitRecord record;
  record.parent_digest = context.options.run_id;
  record.state_digests.resize(1);
  for (const bool expects_report : {true, false}) {
    ++record.step;
    ledger.OnUpdate("a", {{record}, record.step});
    record.parent_digest = ComputeCommitDigest(record);
    committer.CollectEvidence(record.step);
    EXPECT_EQ(committer.evidence().replicas.at(0).has_report, expects_report);
  }
}

// The replica had step 1 when it reported, and may have computed step 2 before its commit.
TEST(RestartTest, ALateReportOfACurrentReplicaDoesNotWaiveTheSecondSite) {
  LoneWorker worker(1);
  Context& context = worker.context;
  const Membership& membership = worker.overlay.membership();
  Disk disk(context);
  Ledger ledger(context, worker.overlay, disk);
  InvalidationLog invalidations(context);
  LeaderInboxes inboxes(context, membership);
  StageCommitter committer(context, Stage(0), membership, ledger, invalidations, inboxes);
  CommitRecord record;
  record.parent_digest = context.options.run_id;
  record.state_digests.resize(1);
  while (record.step < Step(2)) {
    ++record.step;
    ledger.OnUpdate("a", {{record}, record.step});
    record.parent_digest = ComputeCommitDigest(record);
  }
  const auto allows_one_site = [&](Step agreed_step, Step held_step) {
    inboxes.inventories.Store({.source = "a", .incarnation = 1},
                              {.agreed_step = agreed_step, .highest_held_step = held_step});
    committer.CollectEvidence(record.step);
    return HasSecondSite(committer.evidence(), {{"b", "remote"}, {"c", "remote"}}, record.step);
  };
  EXPECT_FALSE(allows_one_site(Step(1), Step(1)));
  EXPECT_TRUE(allows_one_site(Step(1), Step(0)));
  EXPECT_TRUE(allows_one_site(Step(2), Step(1)));
  EXPECT_FALSE(allows_one_site(Step(2), Step(2)));
}

}  // namespace
}  // namespace farpipe
