// A download of checkpoints outlasts an outage that begins between two of its requests.

#include "client/query_retry.h"

#include <future>

#include "base/serialize.h"
#include "client/worker_client.h"
#include "transport/test_peer.h"

namespace farpipe {
namespace {

class QueryRetryTest : public TransportTest {};

TEST_F(QueryRetryTest, ADownloadContinuesAtItsOffsetOnceTheRelayHasARoute) {
  const Bytes state = {1, 2, 3};
  TestPeer& relay = AddPeer("relay");
  std::vector<uint64_t> offsets;
  relay.query_handler = [&](const SharedBytes& request, const QueryResponder& respond) {
    const auto addressed = std::get<AddressedQuery>(Deserialize<Query>(request.span(), "query"));
    const auto query = std::get<CheckpointQuery>(Deserialize<Query>(addressed.request, "query"));
    offsets.push_back(query.offset.value());
    if (offsets.size() % 2 == 1) return respond({std::string(kNoRouteReason) + " holder", {}});
    respond({"", SharedBytes(Bytes(1, state.at(offsets.back())))});
  };
  const WorkerRoute route{"holder", relay.GetAddress(), /*is_relayed=*/true};
  auto download = std::async(std::launch::async, [&] {
    return WorkerClient(kTestSecret)
        .QueryCheckpoints(route, {StateInfo{.digest = ComputeDigest(state)}});
  });
  ASSERT_TRUE(RunUntil([&] { return download.wait_for(Duration()) == std::future_status::ready; }));
  EXPECT_THAT(download.get().span(), testing::ElementsAre(1, 2, 3));
  EXPECT_THAT(offsets, testing::ElementsAre(0, 0, 1, 1, 2, 2));
}

TEST_F(QueryRetryTest, OnlyFailuresToConnectAreRepeatedAndTheyEndAsATimeout) {
  int call_count = 0;
  const auto refuse_twice = [&] {
    if (++call_count <= 2) throw Error("Connection refused");
    throw QueryFailedError("the checkpoint is damaged");
  };
  EXPECT_THROW(RetryWhileUnreachable(refuse_twice, std::chrono::hours(1)), QueryFailedError);
  EXPECT_EQ(call_count, 3);
  call_count = 0;
  EXPECT_THROW(RetryWhileUnreachable(refuse_twice, Duration()), QueryTimeoutError);
}

}  // namespace
}  // namespace farpipe
