// A client takes a few seconds of silence for an absence, so long requests must report progress.

#include <gtest/gtest.h>

#include "worker/query_server.h"

namespace farpipe {
namespace {

class QueryProgressTest : public testing::Test {
 protected:
  void SendRequest(Bytes request) {
    server_.HandleRequest(SharedBytes(std::move(request)), [this](const QueryReply& reply) {
      EXPECT_FALSE(has_reply_);
      has_reply_ = !reply.is_progress;
      progress_count_ += reply.is_progress ? 1 : 0;
    });
  }

  int progress_count_ = 0;
  bool has_reply_ = false;
  asio::io_context io_context_;
  QueryServer server_{
      io_context_,
      "missing",
      {.get_status = [](bool /*polls_leaders*/) { return StatusReport(); },
       .request_stop = [] {},
       .get_fork_options = [] { return WorkerOptions{.state_directory = "missing"}; },
       .is_discovering_peers = [] { return false; }}};
};

TEST_F(QueryProgressTest, AStopReportsProgressUntilItsReply) {
  SendRequest({kStopRequest.begin(), kStopRequest.end()});
  while (progress_count_ < 2 && io_context_.run_one() > 0) continue;
  EXPECT_EQ(progress_count_, 2);
  server_.AnswerStopQueries("it has failed", {});
  io_context_.run();  // It returns once the reports have ended.
  EXPECT_TRUE(has_reply_);
}

TEST_F(QueryProgressTest, AReadOfAForksDataReportsProgressUntilItsReply) {
  SendRequest(Serialize(Query(ForkDataQuery())));
  EXPECT_EQ(progress_count_, 1);
  io_context_.run();
  EXPECT_TRUE(has_reply_);
}

}  // namespace
}  // namespace farpipe
