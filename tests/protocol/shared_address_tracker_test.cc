#include "protocol/membership/shared_address_tracker.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

using std::chrono::seconds;

// Worker c has just joined at the address of b, which still counts as reachable.
class SharedAddressTrackerTest : public testing::Test {
 protected:
  SharedAddressTrackerTest() {
    membership_.Merge({{.name = "a", .sequence = 1, .address = "x:1"}, {"b", "c"}});
    membership_.Merge({{.name = "b", .sequence = 1, .address = "y:1"}, {"a"}});
    Update({{.name = "c", .sequence = 1, .address = "y:1"}, {"a"}}, seconds(0));
  }

  void Update(const LinkStateRecord& record, Duration elapsed) {
    membership_.Merge(record);
    membership_.Recompute({}, Time() + elapsed);
    tracker_.Update(membership_, Time() + elapsed);
  }

  void LoseWorkerB(Duration elapsed) {
    Update({{.name = "a", .sequence = 9, .address = "x:1"}, {"c"}}, elapsed);
  }

  Membership membership_{"a", 1};
  SharedAddressTracker tracker_{seconds(6)};
};

TEST_F(SharedAddressTrackerTest, AWorkerThatWasDeadAlreadyIsReplaced) {
  Update({{.name = "c", .sequence = 2, .address = "y:1"}, {"a"}}, seconds(1));
  LoseWorkerB(seconds(2));
  LoseWorkerB(seconds(60));
  EXPECT_FALSE(tracker_.HasSharedAddress("b"));
}

TEST_F(SharedAddressTrackerTest, TheReplacementOfADeadWorkerHasNoSharedAddress) {
  Update({{.name = "c", .sequence = 2, .address = "y:1"}, {"a"}}, seconds(1));
  LoseWorkerB(seconds(2));
  EXPECT_FALSE(tracker_.HasSharedAddress("c"));
}

TEST_F(SharedAddressTrackerTest, ASurvivorKeepsItsSharedAddressIfBothWereAlive) {
  Update({{.name = "c", .sequence = 2, .address = "y:1"}, {"a"}}, seconds(1));
  Update({{.name = "b", .sequence = 2, .address = "y:1"}, {"a"}}, seconds(1));
  LoseWorkerB(seconds(2));
  EXPECT_TRUE(tracker_.HasSharedAddress("c"));
}

TEST_F(SharedAddressTrackerTest, ANewRecordShowsThatAWorkerIsAlive) {
  Update({{.name = "b", .sequence = 2, .address = "y:1"}, {"a"}}, seconds(1));
  LoseWorkerB(seconds(2));
  EXPECT_TRUE(tracker_.HasSharedAddress("b"));
}

TEST_F(SharedAddressTrackerTest, ALongOverlapCountsUntilTheWorkerRestarts) {
  tracker_.Update(membership_, Time() + seconds(7));
  LoseWorkerB(seconds(8));
  EXPECT_TRUE(tracker_.HasSharedAddress("b"));
  Update({{.name = "b", .sequence = 2, .incarnation = 1, .address = "z:1"}, {"a"}}, seconds(9));
  EXPECT_FALSE(tracker_.HasSharedAddress("b"));
}

}  // namespace
}  // namespace farpipe
