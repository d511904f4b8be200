#include "monitor/commit_history.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "support/temporary_directory.h"
#include "trainer/step_rate.h"

namespace farpipe {
namespace {

const std::vector<ForkSummary> kUnforkedLine = {{.tokens_per_step = 4000}};

// Steps take 4 s, but arrive in pairs, after 100 steps that were copied from a log.
double GetArrivalTime(int step) {
  return step <= 100 ? step * 0.011 : 4.0 * (step + step % 2 - 100) + step % 2 * -0.002 + 1.1;
}

TEST(CommitHistoryTest, GoodputIgnoresBurstsAndValidationIsThinned) {
  const TemporaryDirectory directory;
  std::string text;
  for (int step = 1; step <= 300; ++step) {
    const nlohmann::json line = {
        {"step", step}, {"loss", 2.0}, {"validation_loss", 3.0}, {"time", GetArrivalTime(step)}};
    text += line.dump() + "\n";
  }
  WriteTextFile(directory.path() / "commits.jsonl", text);
  const nlohmann::json curves =
      CommitHistory(directory.path() / "commits.jsonl").ReadCurves(500, kUnforkedLine);
  ASSERT_GE(curves.at("tokens_per_second").size(), 99);
  for (const nlohmann::json& point : curves.at("tokens_per_second")) {
    EXPECT_NEAR(point.at(1), 1000, 1) << point;
  }
  EXPECT_LE(curves.at("validation_loss").size(), 40);
  EXPECT_EQ(curves.at("validation_loss").back().at(0), 300);
}

TEST(CommitHistoryTest, GoodputOfEachStepFollowsTheBatchOfItsOwnRun) {
  const TemporaryDirectory directory;
  std::string text;
  for (int step = 1; step <= 40; ++step) {  // The fork takes 100 s, and has 8 times the batch.
    const int time = step <= 30 ? 4 * step : 220 + 4 * (step - 30);
    text += nlohmann::json({{"step", step}, {"loss", 2.0}, {"time", time}}).dump() + "\n";
  }
  WriteTextFile(directory.path() / "commits.jsonl", text);
  const nlohmann::json curves =
      CommitHistory(directory.path() / "commits.jsonl")
          .ReadCurves(500, {kUnforkedLine[0], {.fork_step = Step(30), .tokens_per_step = 32000}});
  EXPECT_EQ(curves.at("tokens_per_second").size(), 38);
  for (const nlohmann::json& point : curves.at("tokens_per_second")) {
    EXPECT_EQ(point.at(1), point.at(0) <= 30 ? 1000 : 8000) << point;
  }
}

TEST(StepRateTest, IsUnknownAfterOneCommit) {
  StepRate rate;
  rate.AddCommit(7, 100);
  EXPECT_FALSE(rate.EstimateStepSeconds());
  rate.AddCommit(8, 100.25);
  EXPECT_EQ(rate.EstimateStepSeconds(), 0.25);
}

TEST(StepRateTest, IgnoresAStallAndCatchingUpButFollowsALastingChange) {
  StepRate rate;
  int64_t step = 0;
  double seconds = 0;
  for (int index = 0; index < 6; ++index) rate.AddCommit(++step, seconds += 4);
  rate.AddCommit(++step, seconds += 3600);
  EXPECT_EQ(rate.EstimateStepSeconds(), 4);
  rate.AddCommit(step += 900, seconds += 2);
  EXPECT_EQ(rate.EstimateStepSeconds(), 4);
  for (int index = 0; index < 6; ++index) rate.AddCommit(step += 10, seconds += 300);
  EXPECT_EQ(rate.EstimateStepSeconds(), 30);
  EXPECT_EQ(rate.GetArrivalSeconds(), 300);
}

TEST(CommitHistoryTest, FollowsAFileThatAForkReplaced) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "commits.jsonl";
  CommitHistory history(path);
  for (const auto& [step_count, loss] : {std::pair(5, 7), std::pair(3, 8), std::pair(6, 9)}) {
    std::string text;
    for (int step = 1; step <= step_count; ++step) {
      text += nlohmann::json({{"step", step}, {"loss", loss}, {"time", step}}).dump() + "\n";
    }
    WriteTextFile(path, text);
    const nlohmann::json losses = history.ReadCurves(500, kUnforkedLine).at("loss");
    EXPECT_EQ(losses.size(), step_count);
    EXPECT_EQ(losses.front().at(1), loss);
  }
}

}  // namespace
}  // namespace farpipe
