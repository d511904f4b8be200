#include "worker/query_relay.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

using namespace std::chrono_literals;

Bytes CreateBody(size_t size_bytes, uint8_t seed) {
  Bytes body(size_bytes);
  for (size_t index = 0; index < size_bytes; ++index) body[index] = (index + seed) % 251;
  return body;
}

// A relay and a destination on one event loop. The destination's reply depends on its process.
class QueryRelayTest : public testing::Test {
 protected:
  // `on_message` gets the index of each message, and returns whether it is delivered.
  QueryReply RunQuery(Duration timeout, const std::function<bool(int)>& on_message) {
    asio::io_context io_context;
    std::optional<QueryRelay> relay;
    std::optional<QueryRelay> destination;
    int message_count = 0;
    const QueryRelay::Sender send = [&](const WorkerName& name, const RelayedQuery& message) {
      EXPECT_LE(message.bytes.size(), RelayedQuery::kBlockBytes);
      asio::post(io_context, [&, name, message] {
        if (!on_message(message_count++)) return;
        (name == "relay" ? relay : destination)->OnMessage("relay", message);
      });
      return true;
    };
    const QueryHandler handle_request = [&](const SharedBytes& request,
                                            const QueryResponder& respond) {
      EXPECT_TRUE(std::ranges::equal(request.span(), request_));
      ++handled_count_;
      if (answers_) respond({"", SharedBytes(CreateBody(kReplyBytes, process_index_))});
    };
    restart_destination_ = [&] {
      ++process_index_;
      destination.emplace(io_context, send, handle_request);
    };
    restart_destination_();
    relay.emplace(io_context, send, nullptr, /*poll_interval=*/1ms);
    handled_count_ = 0;
    std::optional<QueryReply> result;
    relay->ForwardRequest("destination", request_, timeout, [&](const QueryReply& reply) {
      if (!reply.is_progress) result = reply;
    });
    while (!result && io_context.run_one() > 0) continue;
    return result.value();
  }

  bool IsReplyOf(const QueryReply& reply, uint8_t process_index) const {
    return reply.error.empty() &&
           std::ranges::equal(reply.body.span(), CreateBody(kReplyBytes, process_index));
  }

  static constexpr size_t kReplyBytes = 2 * RelayedQuery::kBlockBytes + 1;
  // The five blocks of the request and the three of the reply, with their acknowledgements.
  static constexpr int kMinMessageCount = 14;
  const Bytes request_ = CreateBody(kMaxFrameHeaderBytes + 1, 0);
  std::function<void()> restart_destination_;
  bool answers_ = true;
  uint8_t process_index_ = 0;
  int handled_count_ = 0;
};

TEST_F(QueryRelayTest, ALongRequestSurvivesTheLossOfAnyMessages) {
  for (int first = 0; first <= kMinMessageCount; ++first) {
    for (const int count : {1, 3}) {
      const QueryReply reply =
          RunQuery(1h, [&](int index) { return index < first || index >= first + count; });
      EXPECT_TRUE(IsReplyOf(reply, process_index_)) << first << ", " << count;
      EXPECT_EQ(handled_count_, 1);
    }
  }
}

TEST_F(QueryRelayTest, TheReplyIsThatOfOneProcessIfTheDestinationRestarts) {
  for (int restart_index = 0; restart_index < kMinMessageCount; ++restart_index) {
    const QueryReply reply = RunQuery(1h, [&](int index) {
      if (index == restart_index) restart_destination_();
      return true;
    });
    EXPECT_TRUE(IsReplyOf(reply, process_index_) || IsReplyOf(reply, process_index_ - 1))
        << restart_index;
  }
}

TEST_F(QueryRelayTest, AnsweredPollsAreNoProgress) {
  answers_ = false;
  EXPECT_THAT(RunQuery(50ms, [](int /*index*/) { return true; }).error,
              testing::HasSubstr("worker destination has made no progress in 50 ms"));
}

}  // namespace
}  // namespace farpipe
