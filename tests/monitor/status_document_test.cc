#include "status/status_document.h"

#include <gmock/gmock.h>

#include "monitor/prometheus.h"
#include "status/status_report.h"

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class StatusDocumentTest : public testing::Test {
 protected:
  StatusDocumentTest() {
    report_.run.stages = {{Stage(0), "a"}, {Stage(1), "b"}};
    report_.run.workers = {{"a", Stage(0), "east", "a:1", "computing"},
                           {"b", Stage(1), "west", "b:1", "computing"},
                           {"c", Stage(1), "west", "c:1", "computing"}};
  }

  std::vector<std::string> ListAlertKinds() const {
    std::vector<std::string> kinds;
    const StatusDocument status = CreateStatusDocument(report_);
    for (const StatusDocument& alert : status.at("alerts")) kinds.push_back(alert.at("kind"));
    return kinds;
  }

  StatusReport report_{.run = {.reporter = "a", .phase = "training"},
                       .tokens_per_step = 100,
                       .step_seconds = 2,
                       .seconds_since_commit = 1,
                       .target_ratios = {8.0}};
};

TEST_F(StatusDocumentTest, AnOverdueCommitHasNoGoodput) {
  EXPECT_THAT(ListAlertKinds(), IsEmpty());
  EXPECT_EQ(report_.GetTokensPerSecond(), 50);
  report_.is_overdue = true;
  EXPECT_THAT(ListAlertKinds(), ElementsAre("overdue"));
  EXPECT_EQ(report_.GetTokensPerSecond(), 0);
}

TEST_F(StatusDocumentTest, AWorkerThatReachesNoOtherSiteSuspectsItsOwn) {
  report_.run.workers[1].state = "unreachable";
  EXPECT_THAT(ListAlertKinds(), ElementsAre("worker_unreachable"));
  report_.run.workers[2].state = "unreachable";
  report_.run.stages[1].leader.clear();
  report_.run.phase = "stalled";
  EXPECT_THAT(ListAlertKinds(), ElementsAre("isolated", "stalled", "site_unreachable"));
  report_.run.phase = "finished";
  EXPECT_THAT(ListAlertKinds(), IsEmpty());
}

TEST_F(StatusDocumentTest, APinIsLostOnlyWhenNoWorkerMayStillReportIt) {
  report_.run.stages[1].lost_pins = {Step(100)};
  EXPECT_THAT(ListAlertKinds(), ElementsAre("pin_lost"));
  WorkerStatus& holder = report_.run.workers[2];
  holder.state = "catching_up";
  EXPECT_THAT(ListAlertKinds(), IsEmpty());
  holder.state_step = Step(120);
  EXPECT_THAT(ListAlertKinds(), ElementsAre("pin_lost"));
  holder.state = "unreachable";
  holder.unreachable_seconds = 300;
  EXPECT_THAT(ListAlertKinds(), ElementsAre("worker_unreachable"));
  holder.unreachable_seconds = 3600;
  EXPECT_THAT(ListAlertKinds(), ElementsAre("pin_lost", "worker_unreachable"));
}

TEST_F(StatusDocumentTest, StragglersComeAfterFaults) {
  report_.run.conditions["a"].relative_speed = 0.3;
  report_.run.workers[1].error = "the disk is full";
  report_.run.workers[2].state = "unreachable";
  EXPECT_THAT(ListAlertKinds(), ElementsAre("worker_error", "worker_unreachable", "straggler"));
}

TEST_F(StatusDocumentTest, ListsTheForksOfTheCurrentLineWithTheirChanges) {
  Config config;
  config.history = {{.definition = ListDefinition(config.definition)}};
  for (const auto& [step, microbatch_count] : {std::pair(20, 8), std::pair(10, 16)}) {
    config.definition.training.microbatches = microbatch_count;
    config.history.push_back(
        {.definition = ListDefinition(config.definition), .fork_step = Step(step)});
  }
  report_.FillFromConfig(config);
  const StatusDocument status = CreateStatusDocument(report_);
  EXPECT_EQ(status.at("forks").size(), 1);  // The second fork abandons the first.
  EXPECT_THAT(FormatStatus(status), HasSubstr("after step 10: training.microbatches = 16\n"));
}

TEST_F(StatusDocumentTest, AttentionScoresAboveTheirLimitRaiseAlert) {
  report_.run.stages[1].metrics = {{"attention_score", 1000}, {"attention_score_limit", 1024}};
  EXPECT_THAT(ListAlertKinds(), IsEmpty());
  report_.run.stages[1].metrics["attention_score"] = 1100;
  EXPECT_THAT(ListAlertKinds(), ElementsAre("score_creep"));
}

TEST_F(StatusDocumentTest, CreepIsInTheTextAndInPrometheus) {
  report_.loss_creep = "the loss has risen";
  report_.run.boundary_creep[Stage(0)] = "the error has risen";
  const StatusDocument status = CreateStatusDocument(report_);
  EXPECT_THAT(FormatStatus(status),
              testing::AllOf(HasSubstr("the loss has risen"), HasSubstr("the error has risen")));
  EXPECT_THAT(FormatPrometheusMetrics(status),
              testing::AllOf(HasSubstr("farpipe_healthy 0"),
                             HasSubstr(R"(farpipe_alert{kind="boundary_creep",subject="0")")));
}

}  // namespace
}  // namespace farpipe
