// Sums and feedback that are damaged in transit. The safety checker compares every commit with the
// single-process trainer.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

class DamagedSumTest : public testing::Test {
 protected:
  // Two stages of six replicas, so each sum has six shards, and replicas relay the totals.
  static Scenario CreateScenario(const Oracle& oracle) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.cluster = {};
    scenario.config.runtime.rebalance_delay_ms = 0;
    for (int index = 0; index < 12; ++index) {
      scenario.config.cluster.workers.push_back(
          {.name = fmt::format("w{}", index), .stage = index % 2, .site = "east"});
    }
    return scenario;
  }

  // Flips one bit in the first chunk of half of all transfers of `damaged_kind_`.
  void DamageSum(const WorkerName& source, Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    if (packet.source != source) return;
    if (const auto* subscription = std::get_if<Subscription>(&packet.message)) {
      for (const ObjectRequest& request : subscription->requests) {
        if (request.key.kind == damaged_kind_) sum_requests_.emplace(source, request.id);
      }
    }
    const auto* chunk = std::get_if<Chunk>(&packet.message);
    SeededRandom& random = cluster_.world().random;
    if (chunk == nullptr || chunk->offset != 0 || frame.payload.empty() ||
        !sum_requests_.contains({packet.destination, chunk->request_id}) || !random.DrawBool(0.5)) {
      return;
    }
    Bytes damaged(frame.payload.span().begin(), frame.payload.span().end());
    damaged[random.DrawInteger<size_t>(0, damaged.size() - 1)] ^= 1;
    frame.payload = SharedBytes(std::move(damaged));
  }

  ObjectKind damaged_kind_ = ObjectKind::kSum;
  const Oracle oracle_ = ComputeFenmarkOracle(4, 24, 2);
  Cluster cluster_{CreateScenario(oracle_), oracle_, 1};
  std::set<std::pair<WorkerName, uint64_t>> sum_requests_;  // The subscriber and its request ID.
};

TEST_F(DamagedSumTest, ARunCompletesWhileHalfOfAllSumsAreDamaged) {
  cluster_.network().SetFrameFilter(
      [this](const WorkerName& source, Frame& frame) { DamageSum(source, frame); });
  cluster_.StartAllWorkers();
  cluster_.RunUntilCommit(oracle_.GetFinalStep(), 120s);
  const auto& event_counts = cluster_.checker().GetEventCounts();
  EXPECT_GT(event_counts.at(EventKind::kRefuse), 50);
  EXPECT_FALSE(event_counts.contains(EventKind::kExclude));
}

// A replica that passed damaged feedback on would make every replica below it discard its sums.
TEST_F(DamagedSumTest, DamagedFeedbackIsRefusedOnArrivalAndNeverRelayed) {
  damaged_kind_ = ObjectKind::kFeedback;
  size_t damage_count = 0;
  cluster_.network().SetFrameFilter([&](const WorkerName& source, Frame& frame) {
    const SharedBytes payload = frame.payload;
    DamageSum(source, frame);
    damage_count += std::ranges::equal(payload.span(), frame.payload.span()) ? 0 : 1;
  });
  cluster_.SetEventListener([](const Machine& machine, const Event& event) {
    // Only the refusal of a job names a microbatch.
    EXPECT_FALSE(event.kind == EventKind::kRefuse && event.microbatch) << machine.worker.name;
  });
  cluster_.StartAllWorkers();
  cluster_.RunUntilCommit(oracle_.GetFinalStep(), 120s);
  EXPECT_GT(damage_count, 10);
  EXPECT_EQ(cluster_.checker().GetEventCounts().at(EventKind::kRefuse), damage_count);
}

}  // namespace
}  // namespace farpipe::simulation
