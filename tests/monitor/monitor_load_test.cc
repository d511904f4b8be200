#include <asio/read.hpp>
#include <asio/write.hpp>
#include <future>

#include "monitor/monitor.h"
#include "transport/test_peer.h"

namespace farpipe {
namespace {

class MonitorLoadTest : public TransportTest {};

std::string FetchPage(const Address& address, const std::string& path) {
  asio::io_context io_context;
  asio::ip::tcp::socket client(io_context);
  client.connect({asio::ip::address_v4::loopback(), address.port});
  asio::write(client, asio::buffer("GET " + path + " HTTP/1.0\r\n\r\n"));
  std::string response;
  asio::error_code end_of_file;
  asio::read(client, asio::dynamic_buffer(response), end_of_file);
  return response;
}

TEST_F(MonitorLoadTest, ManyRequestsCauseAtMostTenQueriesPerSecond) {
  TestPeer& worker = AddPeer("a");
  int query_count = 0;
  worker.query_handler = [&](const SharedBytes& /*request*/, const QueryResponder& respond) {
    ++query_count;
    respond({"it has no status", {}});
  };
  Monitor monitor("0");
  monitor.Start(RunLocator(worker.GetAddress(), WorkerClient(kTestSecret)), "", Config());
  const std::string& url = monitor.url();
  const size_t prefix_size = std::string_view("http://").size();
  const Address address = ParseAddress(url.substr(prefix_size, url.size() - prefix_size - 1));
  const Clock::time_point start_time = Clock::now();
  auto requests = std::async(std::launch::async, [&] {
    for (int count = 0; count < 50; ++count) {
      for (const char* path : {"/metrics", "/status.json", "/readyz", "/page.json"}) {
        EXPECT_THAT(FetchPage(address, path), testing::HasSubstr(" 503 "));
      }
    }
  });
  ASSERT_TRUE(RunUntil([&] { return requests.wait_for(Duration()) == std::future_status::ready; },
                       std::chrono::minutes(5)));
  EXPECT_GE(query_count, 1);
  EXPECT_LE(query_count, 11 + (Clock::now() - start_time) / std::chrono::milliseconds(100));
}

}  // namespace
}  // namespace farpipe
