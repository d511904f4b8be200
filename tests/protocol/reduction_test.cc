#include "protocol/replica/reduction.h"

#include <gmock/gmock.h>

#include "protocol/commit/provenance.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

class MockHost : public Host {
 public:
  MOCK_METHOD(void, Connect, (const std::string& address), (override));
  MOCK_METHOD(void, Disconnect, (const WorkerName& peer), (override));
  MOCK_METHOD(void, Send, (const WorkerName& peer, Priority priority, Frame frame), (override));
  MOCK_METHOD(void, SubmitCompute, (JobLabel label, std::function<Completion(ThreadPool&)> job),
              (override));
  MOCK_METHOD(void, SubmitDisk, (std::function<Completion(Store&)> job), (override));
  MOCK_METHOD(void, RecordEvent, (const Event& event), (override));
};

class MockStateSink final : public StateSink {
 public:
  MOCK_METHOD(uint64_t, GetReceivedSize, (const ObjectKey&), (const, override));
  MOCK_METHOD(bool, IsBacklogged, (const ObjectKey&), (const, override));
  MOCK_METHOD(void, AppendChunk, (const ObjectKey&, uint64_t, const SharedBytes&), (override));
  MOCK_METHOD(void, DiscardChunks, (const ObjectKey&), (override));
};

TEST(ReductionTest, DropPartialSumsKeepsOneTotalThatYieldsTheSameState) {
  const RunInputs inputs = CreateMinimalRun(1, "", {"training.microbatches=3"});
  testing::StrictMock<MockHost> host;
  MockStateSink states;
  Context node{.options = {.definition = inputs.definition}, .host = host};
  Overlay overlay(node);
  ObjectReceiver receiver(node, overlay, states);
  const auto engine =
      std::make_shared<StageEngine>(inputs.definition, inputs.run_id, Stage(0), inputs.dataset);
  ReplicaContext context{node, receiver, engine};
  ThreadPool pool;
  const StatePtr parent = engine->CreateInitialState(pool);
  const Step step(1);

  ReductionAssignment assignment{.plan_version = 7, .shards = {{}}};
  std::vector<ReceivedObject> partial_sums;
  for (Microbatch microbatch; microbatch < Microbatch(3); ++microbatch) {
    const auto activations = engine->RunForward(parent, step, microbatch, {}, pool).activations;
    engine->RunBackward(*activations, {}, pool);
    const auto sum = engine->CreateSum(step);
    engine->RunWeightGradient(*activations, sum.get(), 1, pool);
    MicrobatchSet microbatches;
    microbatches.Insert(microbatch);
    assignment.shards[0].peers.push_back({"peer", microbatches});
    ReceivedObject& object = partial_sums.emplace_back();
    object.key = {step, ObjectKind::kSum, Stage(0), {}, microbatches};
    object.bytes = AppendProvenance(engine->EncodeSum(*sum, false, pool),
                                    {{microbatch}, {0, 1}, {1, 0}}, pool);
  }
  Reduction reduction(context, step);
  reduction.SetAssignment(assignment);
  for (const ReceivedObject& sum : partial_sums) reduction.OnObject(sum);
  const auto compute_state_digest = [&] {
    return GetStateInfo(*engine->ApplyUpdate(parent, ListSumBytes(reduction.GetTotal()), {}, pool))
        .digest;
  };
  const Digest expected_digest = compute_state_digest();
  EXPECT_FALSE(reduction.CreateJob(std::nullopt, {}).has_value());

  reduction.DropPartialSums();
  reduction.CreateJob(std::nullopt, {}).value().run(pool)();
  reduction.DropPartialSums();
  for (const ReceivedObject& sum : partial_sums) EXPECT_TRUE(reduction.FindObject(sum.key).empty());
  EXPECT_THAT(reduction.GetTotal(), testing::SizeIs(1));
  EXPECT_EQ(MergeProvenances(reduction.GetTotal()),
            (SumProvenance{{Microbatch(0), Microbatch(1), Microbatch(2)}, {0, 3}, {3, 0}}));
  EXPECT_NE(reduction.GetPlanVersion(), assignment.plan_version);
  EXPECT_EQ(compute_state_digest(), expected_digest);
  EXPECT_FALSE(reduction.CreateJob(std::nullopt, {}).has_value());
}

}  // namespace
}  // namespace farpipe
