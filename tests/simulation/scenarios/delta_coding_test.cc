#include "protocol/membership/delta_coding.h"

#include <gtest/gtest.h>

#include "base/serialize.h"

namespace farpipe {
namespace {

Message CreateAssignment(const WorkerName& last_upstream) {
  Assignment assignment;
  std::map<Microbatch, Route>& routes = assignment.tasks[Step(1)].audits;
  for (int index = 0; index < 200; ++index) {
    routes[Microbatch(index * 7)] = {std::to_string(index * 31), std::to_string(index * 17)};
  }
  routes.rbegin()->second.upstream = last_upstream;
  return assignment;
}

class DeltaCodingTest : public testing::Test {
 protected:
  static Delta Encode(const Message& message, const Message& base) {
    return EncodeDelta(message.index(), Serialize(message), Serialize(base));
  }

  const Message first_ = CreateAssignment("a");
  const Message second_ = CreateAssignment("b");
  const Message third_ = CreateAssignment("c");
  const Delta whole_ = EncodeDelta(first_.index(), Serialize(first_), {});
  DeltaDecoder decoder_;
};

TEST_F(DeltaCodingTest, ASmallChangeTakesFewBytes) {
  const Delta delta = Encode(second_, first_);
  EXPECT_LT(delta.bytes.size() * 20, Serialize(second_).size());
  EXPECT_TRUE(decoder_.Decode("leader", whole_, {}) == first_);
  EXPECT_TRUE(decoder_.Decode("leader", delta, {}) == second_);
}

TEST_F(DeltaCodingTest, ADeltaWithoutItsBaseIsRefused) {
  decoder_.Decode("leader", whole_, {});
  EXPECT_FALSE(decoder_.Decode("leader", Encode(third_, second_), {}));
  EXPECT_FALSE(decoder_.Decode("other", Encode(second_, first_), {}));
  decoder_.DropExpired(2 * kMessageLifetime);
  EXPECT_FALSE(decoder_.Decode("leader", Encode(second_, first_), {}));
}

TEST_F(DeltaCodingTest, AMalformedDeltaIsAnError) {
  Delta truncated = whole_;
  truncated.bytes.pop_back();
  EXPECT_THROW(decoder_.Decode("leader", truncated, {}), Error);
  EXPECT_THROW(decoder_.Decode("leader", {whole_.type + 1, 0, whole_.bytes}, {}), Error);
  const Bytes oversized(kMaxExpandedBytes + 1);
  EXPECT_THROW(decoder_.Decode("leader", EncodeDelta(whole_.type, oversized, {}), {}), Error);
}

}  // namespace
}  // namespace farpipe
