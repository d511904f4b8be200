#include "worker/admission.h"

#include <gtest/gtest.h>

#include "support/expect_error.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;

TEST(AdmissionTest, WorkerWithoutOtherAddressesStartsAtOnce) {
  EXPECT_TRUE(Admission({}, /*can_work_alone=*/false).MayStartWithoutSession());
  Admission admission({"own:1"}, /*can_work_alone=*/false);
  EXPECT_FALSE(admission.MayStartWithoutSession());
  admission.OnConnectFailed("own:1", ConnectFailure::kSelf, "", 0s);
  EXPECT_TRUE(admission.MayStartWithoutSession());
}

TEST(AdmissionTest, AnOwnAddressIsDialledAgainAndMayThenLeadToAnotherWorker) {
  Admission admission({"pool:1"}, /*can_work_alone=*/false);
  ASSERT_EQ(admission.SelectAddress(0s), "pool:1");
  admission.OnConnectFailed("pool:1", ConnectFailure::kSelf, "", 0s);
  EXPECT_EQ(admission.SelectAddress(kOwnAddressLifetime - 1s), std::nullopt);
  ASSERT_EQ(admission.SelectAddress(kOwnAddressLifetime), "pool:1");
  admission.OnConnectFailed("pool:1", ConnectFailure::kUnreachable, "refused", kOwnAddressLifetime);
  EXPECT_EQ(admission.ListUnansweredAddresses(), std::vector<std::string>{"pool:1"});
}

TEST(AdmissionTest, OnlyAWorkerThatCanWorkAloneStartsWhenAllAddressesAreUnreachable) {
  for (const bool can_work_alone : {false, true}) {
    Admission admission({"a:1", "b:1"}, can_work_alone);
    admission.OnConnectFailed("a:1", ConnectFailure::kUnreachable, "refused", 0s);
    EXPECT_FALSE(admission.MayStartWithoutSession());
    admission.OnConnectFailed("b:1", ConnectFailure::kUnreachable, "refused", 0s);
    EXPECT_EQ(admission.MayStartWithoutSession(), can_work_alone);
  }
}

TEST(AdmissionTest, OfTwoMismatchedWorkersTheLaterOneFailsFirst) {
  Admission earlier({"later:1"}, /*can_work_alone=*/false);
  Admission later({"earlier:1"}, /*can_work_alone=*/true);
  earlier.OnConnectFailed("later:1", ConnectFailure::kUnreachable, "refused", 0s);
  for (const Time now : {10'000ms, 10'500ms}) {
    earlier.OnConnectFailed("later:1", ConnectFailure::kMismatch, "secret", now);
    later.OnConnectFailed("earlier:1", ConnectFailure::kMismatch, "secret", now);
    EXPECT_FALSE(later.MayStartWithoutSession());
  }
  earlier.OnConnectFailed("later:1", ConnectFailure::kMismatch, "secret", 11s);
  EXPECT_ERROR(Error, later.OnConnectFailed("earlier:1", ConnectFailure::kMismatch, "secret", 11s),
               "cannot join earlier:1: secret");

  // The earlier worker fails only if the mismatch persists.
  earlier.OnConnectFailed("later:1", ConnectFailure::kUnreachable, "refused", 12s);
  earlier.OnConnectFailed("later:1", ConnectFailure::kMismatch, "secret", 20s);
  EXPECT_ERROR(Error, earlier.OnConnectFailed("later:1", ConnectFailure::kMismatch, "secret", 25s),
               "cannot join later:1");
}

TEST(AdmissionTest, AnotherSecretEndsOnlyAWorkerWithoutAStoredRun) {
  Admission stored({"reused:1"}, /*can_work_alone=*/true, /*random_seed=*/0, /*is_restart=*/true);
  for (const Time now : {0s, 2s, 60s}) {
    stored.OnConnectFailed("reused:1", ConnectFailure::kOtherSecret, "secret", now);
    EXPECT_TRUE(stored.MayStartWithoutSession());
  }
  Admission empty({"reused:1"}, /*can_work_alone=*/true);
  empty.OnConnectFailed("reused:1", ConnectFailure::kOtherSecret, "secret", 0s);
  EXPECT_FALSE(empty.MayStartWithoutSession());
  EXPECT_ERROR(Error, empty.OnConnectFailed("reused:1", ConnectFailure::kOtherSecret, "secret", 2s),
               "cannot join reused:1: secret");
}

// Dials for `duration`, with each attempt failing after `failure_delay`. Returns the attempts.
std::vector<std::pair<Time, std::string>> ListFailingAttempts(uint64_t random_seed,
                                                              Duration duration,
                                                              Duration failure_delay) {
  Admission admission({"a:1", "b:1", "c:1", "d:1"}, /*can_work_alone=*/false, random_seed);
  std::vector<std::pair<Time, std::string>> attempts;
  size_t failed_count = 0;
  for (Time now{}; now < duration; now += 10ms) {
    for (; failed_count < attempts.size() && attempts[failed_count].first + failure_delay <= now;
         ++failed_count) {
      admission.OnConnectFailed(attempts[failed_count].second, ConnectFailure::kUnreachable, "",
                                now);
    }
    if (const auto address = admission.SelectAddress(now)) attempts.emplace_back(now, *address);
  }
  return attempts;
}

TEST(AdmissionTest, SimultaneousWorkersSpreadTheirFirstAttemptsOverTheAddresses) {
  std::map<std::string, int> counts;
  for (uint64_t worker = 0; worker < 1000; ++worker) {
    for (const auto& attempt : ListFailingAttempts(worker, 250ms, 2s)) ++counts[attempt.second];
  }
  ASSERT_EQ(counts.size(), 4);
  for (const auto& [address, count] : counts) EXPECT_NEAR(count, 250, 50) << address;
}

TEST(AdmissionTest, AttemptsThatTimeOutBackOffButContinue) {
  const auto attempts = ListFailingAttempts(1, 120s, 2s);
  ASSERT_GT(attempts.size(), 12);
  for (size_t index = 5; index < attempts.size(); ++index) {
    EXPECT_NEAR((attempts[index].first - attempts[index - 1].first) / 1.0s, 8, 4.01);
    EXPECT_EQ(attempts[index].second, attempts[index - 4].second);
  }
}

TEST(AdmissionTest, RefusedAttemptsAreRepeatedFiveTimesPerSecond) {
  EXPECT_EQ(ListFailingAttempts(1, 10s, 10ms).size(), 4 * 50);
}

TEST(AdmissionTest, AMismatchIsRetriedDuringTheBackoff) {
  Admission admission({"a:1", "b:1"}, /*can_work_alone=*/false);
  const std::string address = admission.SelectAddress(0s).value();
  admission.OnConnectFailed(address, ConnectFailure::kMismatch, "secret", 10ms);
  EXPECT_NE(admission.SelectAddress(10ms).value(), address);
  EXPECT_EQ(admission.SelectAddress(200ms), address);
}

}  // namespace
}  // namespace farpipe
