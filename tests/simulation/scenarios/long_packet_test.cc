// Reports of any length cross frames of a bounded one.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/membership/overlay.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/null_host.h"

namespace farpipe::simulation {
namespace {

constexpr int kCheckpointCount = 20'000;

struct Peer : NullHost {
  Peer(const WorkerName& name, const NodeOptions& options)
      : context{.options = options, .host = *this} {
    context.options.name = context.options.address = name;
    context.hosted_stages = {Stage(0)};
    overlay.emplace(context);
    overlay->SetOwnCondition(/*ready=*/true, "");
  }
  void Send(const WorkerName& peer, Priority /*priority*/, Frame frame) override {
    EXPECT_LE(frame.header.size(), kMaxFrameHeaderBytes);
    sent_bytes += frame.header.size();
    frames.emplace_back(peer, std::move(frame));
  }

  Context context;
  std::optional<Overlay> overlay;
  std::vector<std::pair<WorkerName, Frame>> frames;
  std::vector<Message> received_messages;
  size_t sent_bytes = 0;
};

// Worker a reaches c only through b. The parameter is whether reports travel in bundles.
class LongPacketTest : public testing::TestWithParam<bool> {
 protected:
  LongPacketTest() {
    RunDefinition definition = *ComputeFenmarkOracle(1, 1, 1).definition;
    definition.training.steps = kCheckpointCount + 1;
    NodeOptions options{.definition = std::make_shared<RunDefinition>(definition)};
    if (GetParam()) options.thresholds.max_small_stage_replicas = 1;
    for (const char* name : {"a", "b", "c"}) peers_.try_emplace(name, name, options);
    for (const char* name : {"a", "c"}) {
      peers_.at(name).overlay->OnSessionOpened("b");
      peers_.at("b").overlay->OnSessionOpened(name);
    }
    DeliverFrames();
  }

  void DeliverFrames() {
    for (int round = 0; round < 10; ++round) {
      for (auto& [name, peer] : peers_) {
        peer.context.now += milliseconds(10);
        peer.overlay->UpdateSessions();
        peer.overlay->FlushBundles();
        for (const auto& [target_name, frame] : std::exchange(peer.frames, {})) {
          Peer& target = peers_.at(target_name);
          for (Packet& packet : target.overlay->OnFrame(name, frame)) {
            target.received_messages.push_back(std::move(packet.message));
          }
        }
      }
    }
  }

  // Returns the bytes that a has sent.
  size_t PublishAndReceive(const Message& message) {
    peers_.at("a").sent_bytes = 0;
    peers_.at("a").overlay->Publish("c", message);
    DeliverFrames();
    EXPECT_TRUE(std::exchange(peers_.at("c").received_messages, {}) == std::vector{message});
    return peers_.at("a").sent_bytes;
  }

  std::map<WorkerName, Peer> peers_;
};

CheckpointEntry CreateEntry(int step) {
  const auto create_digest = [&](int index) {
    return ComputeDigest(Serialize(std::tie(step, index)));
  };
  StateInfo info{.step = Step(step),
                 .digest = create_digest(0),
                 .parent_digest = create_digest(1),
                 .input_boundary_digest = create_digest(2),
                 .output_boundary_digest = create_digest(3)};
  info.metrics = StateMetrics({{std::string(200, 'm'), 1.0 / step}});
  return {info};
}

TEST_P(LongPacketTest, AnInventoryOfManySnapshotsArrivesAndThenCostsOnlyItsChanges) {
  Inventory inventory;
  for (int step = 1; step <= kCheckpointCount; ++step) {
    inventory.checkpoints.push_back(CreateEntry(step));
  }
  EXPECT_GT(PublishAndReceive(inventory), kMaxFrameHeaderBytes);
  inventory.checkpoints.erase(inventory.checkpoints.begin());
  inventory.checkpoints.push_back(CreateEntry(kCheckpointCount + 1));
  EXPECT_LT(PublishAndReceive(inventory), 4096);
}

TEST_P(LongPacketTest, ManyPinsArriveDespiteASessionThatBreaksBetweenFragments) {
  PinUpdate update;
  for (int step = 1; step <= 100'000; ++step) update.pins.insert({step, 0, UINT64_MAX});
  Peer& sender = peers_.at("a");
  Peer& receiver = peers_.at("b");
  sender.overlay->Send("b", update);
  ASSERT_GT(sender.frames.size(), 1);
  sender.frames.pop_back();
  DeliverFrames();
  for (const auto& [peer, name] : {std::pair(&sender, "b"), {&receiver, "a"}}) {
    peer->overlay->OnSessionClosed(name);
    peer->overlay->OnSessionOpened(name);
  }
  EXPECT_TRUE(receiver.received_messages.empty());
  sender.overlay->Send("b", update);
  DeliverFrames();
  EXPECT_TRUE(receiver.received_messages == std::vector<Message>{update});
}

INSTANTIATE_TEST_SUITE_P(Bundles, LongPacketTest, testing::Bool());

}  // namespace
}  // namespace farpipe::simulation
