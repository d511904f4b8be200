#include "protocol/durability/shared_file_rule.h"

#include <gtest/gtest.h>

#include "protocol/membership/membership.h"

namespace farpipe {
namespace {

// Has each of the first `count` pins that is a multiple of `divisor`.
SharedValue<SharedFileList> CreateList(int count, int divisor) {
  SharedFileList list;
  for (int step = 0; step < count; step += divisor) {
    list.keys.insert({SharedFileKind::kPinnedState, 0, step});
  }
  return SharedValue(std::move(list));
}

TEST(SharedFileRuleTest, EqualListsAndEqualHoldersAreStoredOnce) {
  constexpr int kPinCount = 1000;
  Membership membership("0", 1);
  WorkerList members;
  std::set<const SharedFileList*> lists;
  for (int index = 0; index < 1000; ++index) {
    const WorkerName name = std::to_string(index);
    membership.Merge({{.name = name, .shared_files = CreateList(kPinCount, 2 + index % 2)}, {}});
    members.push_back(membership.FindRecord(name));
    lists.insert(&*members.back()->shared_files);
  }
  EXPECT_EQ(lists.size(), 2);

  std::map<SharedFileKey, WorkerList> expected;
  for (const WorkerInfo* member : members) {
    for (const SharedFileKey& key : member->shared_files->keys) expected[key].push_back(member);
  }
  const auto holders_by_key = ListFileHolders(members);
  EXPECT_EQ(holders_by_key.size(), expected.size());
  std::set<const WorkerList*> holder_lists;
  for (const auto& [key, holders] : holders_by_key) {
    EXPECT_EQ(*holders, expected.at(key));
    holder_lists.insert(&*holders);
  }
  EXPECT_EQ(holder_lists.size(), 3);
}

}  // namespace
}  // namespace farpipe
