#include "client/fork_quorum.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

constexpr std::string_view kNoOption = "none";
constexpr std::string_view kStepOption = "--fork-at";
constexpr std::string_view kForceOption = "--force";
constexpr std::string_view kBothOptions = "--force --fork-at";

enum class State : uint8_t { kTraining, kStalled, kPaused };

class ForkQuorumTest : public testing::Test {
 protected:
  // Each letter of `reporters`, `met_names` and `stored_names` is a worker's name.
  void AddReports(std::string_view reporters, State state, std::string_view met_names,
                  std::string_view stored_names = "", bool has_stored_roster = true) {
    RosterReport report{.has_stored_roster = has_stored_roster,
                        .is_running = state != State::kPaused,
                        .is_advancing = state == State::kTraining};
    for (const char name : met_names) report.workers.push_back({.name = {name}, .was_met = true});
    for (const char name : stored_names) report.workers.push_back({.name = {name}});
    for (const char name : reporters) quorum_.AddReport({name}, report);
  }

  bool IsAccepted(bool is_forced, bool has_step) const try {
    ForkRequest request;
    request.is_forced = is_forced;
    if (has_step) request.step = Step(5);
    quorum_.CheckRequest(request, Step(7));
    return true;
  } catch (const Error&) {
    return false;
  }

  std::string_view FindRequiredOptions() const {
    if (IsAccepted(false, false)) return kNoOption;
    if (IsAccepted(false, true)) return kStepOption;
    if (IsAccepted(true, false)) return kForceOption;
    return IsAccepted(true, true) ? kBothOptions : "refused";
  }

  ForkQuorum quorum_;
};

TEST_F(ForkQuorumTest, AllWorkersNeedNoOptionInAnyState) {
  for (const State state : {State::kTraining, State::kStalled, State::kPaused}) {
    AddReports("abc", state, "", "abc");
    EXPECT_EQ(FindRequiredOptions(), kNoOption);
  }
}

TEST_F(ForkQuorumTest, TrainingMajorityNeedsNoOptionIfAnyWorkerHasMetTheAbsentOnes) {
  AddReports("ab", State::kTraining, "abc", "de");
  AddReports("c", State::kTraining, "abcd", "e");
  EXPECT_EQ(FindRequiredOptions(), kStepOption);
  AddReports("a", State::kTraining, "abce", "d");
  EXPECT_EQ(FindRequiredOptions(), kNoOption);
}

TEST_F(ForkQuorumTest, StalledMajorityNeedsAStep) {
  AddReports("ab", State::kStalled, "abc");
  EXPECT_EQ(FindRequiredOptions(), kStepOption);
}

TEST_F(ForkQuorumTest, RestartedMajorityThatIsStalledNeedsBothOptions) {
  AddReports("ab", State::kStalled, "ab", "c");
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

TEST_F(ForkQuorumTest, PausedMajorityNeedsBothOptions) {
  AddReports("abcd", State::kPaused, "abcde");
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

TEST_F(ForkQuorumTest, TrainingHalfNeedsForce) {
  AddReports("ab", State::kTraining, "abcd");
  EXPECT_EQ(FindRequiredOptions(), kForceOption);
}

TEST_F(ForkQuorumTest, RestartedHalfNeedsBothOptions) {
  AddReports("ab", State::kTraining, "ab", "cd");
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

TEST_F(ForkQuorumTest, TrainingMinorityNeedsNoStepOnceTheOthersHaveLeft) {
  AddReports("a", State::kTraining, "abc");
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
  for (const char* name : {"b", "c"}) quorum_.AddKnownWorker({.name = name, .has_left = true});
  EXPECT_EQ(FindRequiredOptions(), kForceOption);
}

TEST_F(ForkQuorumTest, EmptyWorkersDoNotCompleteTheMajorityOfAStaleWorker) {
  AddReports("a", State::kTraining, "ade", "bc");
  AddReports("de", State::kTraining, "ade", "bc", /*has_stored_roster=*/false);
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

// F508: b and c are 2 of the 3 workers that they know.
TEST_F(ForkQuorumTest, ReplacementsDoNotCountAgainstWorkersThatTheyHaveNotMet) {
  AddReports("a", State::kTraining, "abcde", "", /*has_stored_roster=*/false);
  AddReports("de", State::kTraining, "ade", "bc", /*has_stored_roster=*/false);
  EXPECT_EQ(FindRequiredOptions(), kForceOption);
  AddReports("de", State::kTraining, "abcde", "", /*has_stored_roster=*/false);
  EXPECT_EQ(FindRequiredOptions(), kNoOption);
}

TEST_F(ForkQuorumTest, ReplacementOfOneOfTwoWorkersBreaksTheTie) {
  AddReports("a", State::kTraining, "abd", "", /*has_stored_roster=*/false);
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
  AddReports("d", State::kTraining, "ad", "b", /*has_stored_roster=*/false);
  EXPECT_EQ(FindRequiredOptions(), kNoOption);
}

TEST_F(ForkQuorumTest, HalfWithoutTheLowestNameBreaksTheTieOnlyIfTheOtherHasLeft) {
  AddReports("b", State::kTraining, "abe", "", /*has_stored_roster=*/false);
  AddReports("e", State::kTraining, "be", "a", /*has_stored_roster=*/false);
  EXPECT_EQ(FindRequiredOptions(), kForceOption);
  quorum_.AddKnownWorker({.name = "a", .has_left = true});
  EXPECT_EQ(FindRequiredOptions(), kNoOption);
}

// F530.
TEST_F(ForkQuorumTest, RestartedHalfBreaksTheTieOnlyIfTheOtherHasLeft) {
  AddReports("a", State::kTraining, "ac", "b");
  quorum_.AddReport("c", {.workers = {{.name = "b", .is_second_hand = true}},
                          .has_stored_roster = true,
                          .is_running = true});
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
  quorum_.AddKnownWorker({.name = "b", .has_left = true});
  EXPECT_EQ(FindRequiredOptions(), kStepOption);
}

TEST_F(ForkQuorumTest, RestartedReplacementsCountOnlyAgainstWorkersThatTheyHaveMet) {
  AddReports("a", State::kTraining, "abcde");
  for (const bool is_second_hand : {true, false}) {
    const RosterReport report{.workers = {{.name = "b"}, {"c", "", false, false, is_second_hand}},
                              .has_stored_roster = true,
                              .is_running = true};
    for (const char* name : {"d", "e"}) quorum_.AddReport(name, report);
    EXPECT_EQ(FindRequiredOptions(), is_second_hand ? kForceOption : kNoOption);
  }
}

TEST_F(ForkQuorumTest, LostRosterNeedsBothOptionsUntilAnIntactOneAnswers) {
  quorum_.AddReport("a", {.is_lost = true});
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
  quorum_.AddReport("d", {});
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
  quorum_.AddReport("e", {.has_stored_roster = true, .covered_names = {"d"}});  // F528.
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
  quorum_.AddReport("b", {.covered_names = {"a"}});
  EXPECT_EQ(FindRequiredOptions(), kNoOption);
}

TEST_F(ForkQuorumTest, LostRosterCountsAfterItsWorkerWasErased) {
  for (const char* name : {"a", "d"}) quorum_.AddReport(name, {.lost_names = {"a"}});
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

// F550: d and e have had a cluster of their own, and b and c are 2 of the 3 workers that they know.
TEST_F(ForkQuorumTest, StoredRosterWithoutTheAbsentWorkersDoesNotCountAgainstThem) {
  AddReports("a", State::kTraining, "ade", "bc");
  AddReports("de", State::kTraining, "ade");
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

// F530.
TEST_F(ForkQuorumTest, OnlyTheLowestNameBreaksTheTieAfterConcurrentDrains) {
  for (const auto& [name, absent_name] : {std::pair("a", "b"), std::pair("b", "a")}) {
    quorum_ = {};
    const KnownWorker drained{.name = absent_name, .has_left = true, .has_left_concurrently = true};
    quorum_.AddReport(name, {.workers = {drained},
                             .has_stored_roster = true,
                             .is_running = true,
                             .is_advancing = true});
    quorum_.AddReport("replacement", {.is_running = true});
    EXPECT_EQ(FindRequiredOptions(), drained.name == "b" ? kStepOption : kBothOptions);
    quorum_.AddKnownWorker({.name = absent_name, .has_left = true});
    EXPECT_EQ(FindRequiredOptions(), kStepOption);
  }
}

TEST_F(ForkQuorumTest, WorkerThatStopsAnsweringNoLongerCounts) {
  AddReports("ab", State::kTraining, "abc");
  EXPECT_EQ(FindRequiredOptions(), kNoOption);
  quorum_.RemoveReport("b");
  EXPECT_EQ(FindRequiredOptions(), kBothOptions);
}

}  // namespace
}  // namespace farpipe
