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

// The roster of one worker, which hosts the only stage.
struct RosterHolder {
  explicit RosterHolder(const WorkerName& name) : membership(name, 1) {
    context.options.name = name;
    AddRecord(name, name, {});
    AdvanceTime(seconds(1));
  }

  void AddRecord(const WorkerName& name, const std::string& address,
                 std::vector<WorkerName> neighbors) {
    WorkerInfo worker{.name = name, .address = address, .hosted_stages = {Stage(0)}, .ready = true};
    worker.sequence = ++sequence;
    membership.Merge({std::move(worker), std::move(neighbors)});
  }

  void AdvanceTime(Duration duration) {
    context.now += duration;
    membership.Recompute({}, context.now);
    roster.TrackStaleRecords();
    roster.UpdateAbsences();
  }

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
  joiner.roster.MergeUpdate(sender.roster.AnswerRequest(joiner.roster.CreateRequest(false)));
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
  RosterUpdate update = sender.roster.AnswerRequest(joiner.roster.CreateRequest(false));
  EXPECT_EQ(update.sender_rule, sender.context.own_retention.GetRule());
  update.sender_rule = kHighRule;
  joiner.roster.MergeUpdate(update);
  EXPECT_THAT(joiner.context.differing_rules, ElementsAre(testing::Pair("a", kHighRule)));
}

}  // namespace
}  // namespace farpipe
