// A copy is stored under the epoch of its first chunk, so that must be the epoch of its order.

#include <gmock/gmock.h>

#include "protocol/transfer/object_receiver.h"
#include "simulation/null_host.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

class CountingSink final : public StateSink {
 public:
  uint64_t GetReceivedSize(const ObjectKey& /*key*/) const override { return received_bytes; }
  bool IsBacklogged(const ObjectKey& /*key*/) const override { return false; }
  void AppendChunk(const ObjectKey& /*key*/, uint64_t /*object_size*/,
                   const SharedBytes& bytes) override {
    received_bytes += bytes.size();
  }
  void DiscardChunks(const ObjectKey& /*key*/) override { received_bytes = 0; }

  uint64_t received_bytes = 0;
};

// Requests a state of 10 bytes, and returns how many reach the sink.
uint64_t ReceiveState(bool has_invalidation_in_between) {
  NullHost host;
  Context context{{.name = "target", .definition = CreateMinimalRun(1, "", {}).definition}, host};
  Overlay overlay(context);
  CountingSink sink;
  ObjectReceiver receiver(context, overlay, sink);
  receiver.SetRequests(
      {{{.step = Step(1), .kind = ObjectKind::kState, .digest = Digest()}, "donor"}});
  if (has_invalidation_in_between) context.epoch = {1, 1};
  receiver.OnChunk("donor",
                   {.generation = 1, .background = true, .request_id = 1, .object_size = 10},
                   SharedBytes(Bytes(10)));
  return sink.received_bytes;
}

TEST(StateEpochTest, AStateThatWasRequestedBeforeAnInvalidationIsDropped) {
  EXPECT_EQ(ReceiveState(false), 10);
  EXPECT_EQ(ReceiveState(true), 0);
}

}  // namespace
}  // namespace farpipe
