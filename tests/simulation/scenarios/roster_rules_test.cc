// What WorkerRoster reports and sends about the workers that are absent.

#include <gmock/gmock.h>

#include "protocol/membership/worker_roster.h"
#include "simulation/null_host.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::Field;

constexpr RetentionRule kHighRule{1, 2, 20, 1000, 0};

enum class Condition : uint8_t { kNormal, kDraining, kLostRoster };

// The roster of one worker, which hosts the only stage.
struct RosterHolder {
  explicit RosterHolder(const WorkerName& name) : membership(name, 1) {
    context.options.name = name;
    AddRecord(name, name, {});
    AdvanceTime(seconds(1));
  }

  void AddRecord(const WorkerName& name, const std::string& address,
                 std::vector<WorkerName> neighbors, Condition condition = Condition::kNormal) {
    WorkerInfo worker{.name = name, .address = address, .hosted_stages = {Stage(0)}, .ready = true};
    worker.is_draining = condition == Condition::kDraining;
    if (condition == Condition::kLostRoster) worker.directory_report = {.has_lost_roster = true};
    worker.sequence = ++sequence;
    membership.Merge({std::move(worker), std::move(neighbors)});
  }

  void AdvanceTime(Duration duration) {
    context.now += duration;
    membership.Recompute({}, context.now);
    roster.TrackStaleRecords();
    roster.TrackDrains();
    roster.losses().TrackRecords();
    roster.UpdateAbsences();
    roster.RecordSavedEntries(roster.ListEntriesToStore());
  }

  void ConnectWorker(const WorkerName& name, Condition condition = Condition::kNormal) {
    AddRecord(context.GetName(), context.GetName(), {name});
    AddRecord(name, name, {context.GetName()}, condition);
    AdvanceTime(seconds(1));
  }

  void DisconnectWorkers() {
    AddRecord(context.GetName(), context.GetName(), {});
    AdvanceTime(seconds(1));
  }

  void MergeRoster(const RosterHolder& sender) {
    roster.MergeUpdate(sender.roster.AnswerRequest(roster.CreateRequest()));
    AdvanceTime(seconds(1));
  }

  std::set<WorkerName> ListLostNames() const { return roster.CreateReport().lost_names; }

  NullHost host;
  Context context{.options = {.definition = CreateMinimalRun(1, "", {}).definition}, .host = host};
  Membership membership;
  WorkerRoster roster{context, membership};
  uint64_t sequence = 0;
};

// F522. Worker d gets the record of b from a, and loses b after `delay`.
KnownWorker ReportLostWorker(Duration delay, const std::vector<WorkerName>& neighbors_of_b) {
  RosterHolder holder("d");
  holder.AddRecord("d", "d", {"a"});
  holder.AddRecord("a", "a", {"b", "d"});
  holder.AddRecord("b", "b", neighbors_of_b);
  holder.AdvanceTime(seconds(1));
  holder.AddRecord("a", "a", {"d"});
  holder.AdvanceTime(delay);
  holder.AdvanceTime(seconds(60));
  return holder.roster.CreateReport().workers.at(1);
}

TEST(RosterRulesTest, AJoinerHasNotMetAWorkerWhoseRecordMayBeStale) {
  const KnownWorker worker = ReportLostWorker(seconds(1), {"a"});
  EXPECT_FALSE(worker.was_met);
  EXPECT_TRUE(worker.is_second_hand);
  EXPECT_TRUE(ReportLostWorker(seconds(1), {"a", "d"}).was_met);
  EXPECT_TRUE(ReportLostWorker(seconds(10), {"a"}).was_met);
}

// M525.
TEST(RosterRulesTest, AReplacedWorkerIsReportedAndSentWhileItsRuleApplies) {
  RosterHolder sender("b");
  sender.AddRecord("a", /*address=*/"b", {});
  sender.AdvanceTime(seconds(1));
  EXPECT_TRUE(sender.roster.ListReportedWorkers().empty());
  sender.context.differing_rules["a"] = kHighRule;
  EXPECT_THAT(sender.roster.ListReportedWorkers(), ElementsAre(Field(&RosterEntry::name, "a")));
  RosterHolder joiner("c");
  joiner.roster.MergeUpdate(sender.roster.AnswerRequest(joiner.roster.CreateRequest()));
  EXPECT_EQ(joiner.context.differing_rules, sender.context.differing_rules);
  sender.roster.ForgetWorker("a");
  EXPECT_TRUE(sender.roster.ListReportedWorkers().empty());
}

// M526.
TEST(RosterRulesTest, AJoinerGetsTheSendersRuleForAbsentWorkersThatAreNotForgotten) {
  RosterHolder sender("b");
  for (const char* name : {"a", "x"}) sender.AddRecord(name, name, {});
  sender.AdvanceTime(seconds(1));
  sender.roster.ForgetWorker("x");
  RosterHolder joiner("c");
  RosterUpdate update = sender.roster.AnswerRequest(joiner.roster.CreateRequest());
  EXPECT_EQ(update.sender_rule, sender.context.own_retention.GetRule());
  update.sender_rule = kHighRule;
  joiner.roster.MergeUpdate(update);
  EXPECT_THAT(joiner.context.differing_rules, ElementsAre(testing::Pair("a", kHighRule)));
}

// F528.
TEST(RosterRulesTest, OnlyAWorkerFromBeforeALossRepairsItAndSendsItsEntries) {
  RosterHolder stale("a");
  stale.roster.losses().RestoreOwnLoss(0);
  RosterHolder joiner("d");
  joiner.roster.RestoreEntries({{.name = "e"}});
  for (int meeting = 0; meeting < 2; ++meeting) {
    joiner.ConnectWorker("a", Condition::kLostRoster);
    joiner.MergeRoster(stale);
    stale.MergeRoster(joiner);
    joiner.DisconnectWorkers();
  }
  EXPECT_TRUE(stale.context.has_lost_roster);
  EXPECT_THAT(joiner.ListLostNames(), ElementsAre("a"));

  RosterHolder peer("b");
  peer.roster.RestoreEntries({{.name = "a"}, {.name = "c"}});
  peer.ConnectWorker("a", Condition::kLostRoster);
  stale.MergeRoster(peer);
  joiner.MergeRoster(stale);
  EXPECT_FALSE(stale.context.has_lost_roster);
  EXPECT_TRUE(joiner.ListLostNames().empty());
  EXPECT_THAT(joiner.roster.CreateReport().workers,
              testing::Contains(Field(&KnownWorker::name, "c")));
}

TEST(RosterRulesTest, ALossOutlastsARestartAndTheErasureOfItsWorkerFor24Hours) {
  RosterHolder first_process("d");
  first_process.ConnectWorker("a", Condition::kLostRoster);
  RosterHolder restarted("d");
  restarted.roster.losses().RestoreLosses(first_process.roster.ListLossesToStore());
  restarted.roster.RestoreEntries(first_process.roster.ListEntriesToStore());
  restarted.ConnectWorker("a", Condition::kLostRoster);
  RosterHolder joiner("e");
  joiner.ConnectWorker("a");
  joiner.MergeRoster(restarted);
  joiner.DisconnectWorkers();
  joiner.MergeRoster(restarted);
  restarted.DisconnectWorkers();
  for (RosterHolder* holder : {&restarted, &joiner}) {
    holder->AdvanceTime(std::chrono::hours(23));
    EXPECT_THAT(holder->ListLostNames(), ElementsAre("a"));
    holder->AdvanceTime(std::chrono::hours(1));
    EXPECT_TRUE(holder->ListLostNames().empty());
  }
}

TEST(RosterRulesTest, AWorkerFromBeforeALossRepairsItWithoutTheStaleWorker) {
  RosterHolder joiner("d");
  joiner.ConnectWorker("a", Condition::kLostRoster);
  joiner.DisconnectWorkers();
  RosterHolder peer("b");
  peer.roster.RestoreEntries({{.name = "a"}});
  peer.MergeRoster(joiner);
  joiner.MergeRoster(peer);
  EXPECT_TRUE(joiner.ListLostNames().empty());
}

// F530.
TEST(RosterRulesTest, ADrainIsConcurrentUnlessItEndsBeforeTheOwnOneBegins) {
  for (const bool is_concurrent : {false, true}) {
    RosterHolder holder("b");
    const auto get_entry = [&] { return holder.roster.ListEntriesToStore().at(0); };
    holder.ConnectWorker("a", Condition::kDraining);
    EXPECT_TRUE(get_entry().has_left_concurrently);  // This worker may crash as it begins to drain.
    holder.context.is_draining = is_concurrent;
    holder.AdvanceTime(seconds(1));
    holder.DisconnectWorkers();
    holder.context.is_draining = true;
    holder.AdvanceTime(seconds(1));
    EXPECT_TRUE(get_entry().has_left);
    EXPECT_EQ(get_entry().has_left_concurrently, is_concurrent);

    RosterHolder restarted("b");
    restarted.roster.RestoreEntries({get_entry()});
    RosterHolder joiner("c");
    joiner.MergeRoster(restarted);
    EXPECT_TRUE(joiner.roster.CreateReport().workers.at(0).has_left_concurrently);
    EXPECT_EQ(restarted.roster.CreateReport().workers.at(0).has_left_concurrently, is_concurrent);
    restarted.roster.ForgetWorker("a");
    EXPECT_FALSE(restarted.roster.CreateReport().workers.at(0).has_left_concurrently);
  }
}

}  // namespace
}  // namespace farpipe
