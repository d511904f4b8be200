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

}  // namespace
}  // namespace farpipe
