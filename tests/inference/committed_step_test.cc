#include "inference/committed_step.h"

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "transport/query.h"

namespace farpipe {
namespace {

// A worker that commits kStepsPerQuery steps between two queries.
class AdvancingWorker {
 public:
  static constexpr int kStepsPerQuery = 2;
  static constexpr int kKeepLastCount = 2;
  static constexpr int kSnapshotInterval = 6;

  SharedBytes AnswerQuery(const CheckpointQuery& query) {
    last_step_ += kStepsPerQuery;
    if (query.state) {
      const int64_t step = query.state->step.value();
      if (!IsRetained(step)) throw Error("step {} was deleted", step);
      downloaded_steps_.push_back(step);
      return CreateState(step);
    }
    CheckpointInventory inventory;
    for (int64_t step = 1; step <= last_step_; ++step) {
      if (!IsRetained(step)) continue;
      const Digest digest = ComputeDigest(CreateState(step).span());
      inventory.states.push_back({.step = Step(step), .digest = digest});
      inventory.commits.push_back({Step(step), Digest(), {digest}});
    }
    return SharedBytes(Serialize(inventory));
  }

  const std::vector<int64_t>& downloaded_steps() const { return downloaded_steps_; }

 private:
  static SharedBytes CreateState(int64_t step) { return SharedBytes(Serialize(step)); }
  bool IsRetained(int64_t step) const {
    return step > last_step_ - kKeepLastCount || step % kSnapshotInterval == 0;
  }

  int64_t last_step_ = 11;
  std::vector<int64_t> downloaded_steps_;
};

TEST(CommittedStepTest, ALaterSnapshotReplacesStepsThatExpireBeforeTheirDownload) {
  AdvancingWorker worker;
  const CheckpointSource source{
      "worker", [&](const CheckpointQuery& query) { return worker.AnswerQuery(query); }};
  // The downloaded bytes have the committed digest, but are no state.
  EXPECT_THROW(LoadCommittedStep({source}, std::nullopt), Error);
  // Steps 13, 17, 21 and so on are the newest in the inventories.
  EXPECT_THAT(worker.downloaded_steps(), testing::ElementsAre(18));
}

TEST(CommittedStepTest, AWorkerIsListedAgainAfterADownloadHasTimedOut) {
  AdvancingWorker worker;
  bool has_stalled = false;
  const CheckpointSource source{"worker", [&](const CheckpointQuery& query) {
                                  if (query.state && !std::exchange(has_stalled, true))
                                    throw QueryTimeoutError("no answer");
                                  return worker.AnswerQuery(query);
                                }};
  EXPECT_THROW(LoadCommittedStep({source}, std::nullopt), Error);
  EXPECT_EQ(worker.downloaded_steps().size(), 1);
}

TEST(CommittedStepTest, AWorkerWhoseListingTimesOutIsNamed) {
  const CheckpointSource source{"worker a", [](const CheckpointQuery& /*query*/) -> SharedBytes {
                                  throw QueryTimeoutError("no answer");
                                }};
  EXPECT_THAT([&] { LoadCommittedStep({source}, std::nullopt); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no answer from worker a")));
}

}  // namespace
}  // namespace farpipe
