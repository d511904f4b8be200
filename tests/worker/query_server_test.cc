#include "worker/query_server.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "status/status_document.h"
#include "transport/transport.h"

namespace farpipe {
namespace {

// The parameter is whether the peer's disk error precedes the stop request.
class StopReplyTest : public testing::TestWithParam<bool> {};

TEST_P(StopReplyTest, NamesTheDiskErrorOfAPeerThatHasExitedFirst) {
  StatusReport report;
  report.run.reporter = "stale";
  report.run.workers = {{.name = "stale"}, {.name = "peer"}};
  report.run.conditions = {{"stale", {}}, {"peer", {}}};
  const auto fail_disk = [&] {
    report.run.workers[1].error = "Input/output error";
    report.run.conditions["peer"].has_disk_error = true;
  };
  asio::io_context io_context;
  QueryServer server(io_context, "missing",
                     {.get_status = [&](bool /*polls_leaders*/) { return report; },
                      .request_stop = [] {},
                      .is_discovering_peers = [] { return false; }});
  std::string reply_text;
  if (GetParam()) fail_disk();
  server.HandleRequest(SharedBytes(Bytes(kStopRequest.begin(), kStopRequest.end())),
                       [&](const QueryReply& reply) { reply_text = AsText(reply.body.span()); });
  io_context.poll();
  if (!GetParam()) {
    fail_disk();
    server.OnSessionClosed("peer", std::string(kEndOfFileReason));
  }
  report.run.workers[1] = {.name = "peer", .state = "unreachable"};
  report.run.conditions.erase("peer");

  server.AnswerStopQueries("", {"peer"});
  EXPECT_THAT(FormatStopResult(StatusDocument::parse(reply_text)),
              testing::HasSubstr("Worker peer has a disk error: Input/output error"));
}

INSTANTIATE_TEST_SUITE_P(ErrorTimes, StopReplyTest, testing::Bool());

}  // namespace
}  // namespace farpipe
