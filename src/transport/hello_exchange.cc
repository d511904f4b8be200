#include "transport/hello_exchange.h"

#include "transport/long_message.h"

namespace farpipe {

// After hellos with different digests, the server sends the digests of its records. The client
// sends its own and its delta, and the server its delta.

HelloExchange::HelloExchange(const RunIdentity& run, Duration timeout)
    : definition_(run.definition), history_(run.history), timeout_(timeout) {
  for (const RunRecord& record : history_) {
    record_digests_.push_back(ComputeDigest(Serialize(record)));
  }
  run_digest_ = ComputeDigest(Serialize(std::tie(definition_, record_digests_)));
}

template <typename Message>
Task<Message> HelloExchange::ReadMessage(Connection& connection,
                                         std::string_view description) const {
  const Bytes bytes = co_await ReadLongMessage(connection, timeout_);
  co_return Deserialize<Message>(bytes, description);
}

Task<> HelloExchange::WriteHello(Connection& connection, Hello hello) const {
  SharedBytes message(Serialize(HelloMessage{std::move(hello), run_digest_}));
  return WriteLongMessage(connection, std::move(message), timeout_);
}

Task<> HelloExchange::WriteRecordDigests(Connection& connection) const {
  return WriteLongMessage(connection, SharedBytes(Serialize(record_digests_)), timeout_);
}

Task<> HelloExchange::WriteRunDelta(Connection& connection,
                                    const std::vector<Digest>& peer_digests) const {
  RunDelta delta{definition_};
  for (size_t index = 0; index < history_.size(); ++index) {
    const bool is_known =
        index < peer_digests.size() && peer_digests[index] == record_digests_[index];
    delta.records.push_back(is_known ? std::nullopt : std::optional(history_[index]));
  }
  return WriteLongMessage(connection, SharedBytes(CompressLongMessage(Serialize(delta))), timeout_);
}

Task<> HelloExchange::ReadRunDelta(Connection& connection, RunIdentity& run) const {
  const Bytes compressed = co_await ReadLongMessage(connection, timeout_);
  auto delta = Deserialize<RunDelta>(DecompressLongMessage(compressed), "history of a peer");
  run.definition = std::move(delta.definition);
  run.history.clear();
  for (size_t index = 0; index < delta.records.size(); ++index) {
    if (std::optional<RunRecord>& record = delta.records[index]) {
      run.history.push_back(*std::move(record));
    } else if (index < history_.size()) {
      run.history.push_back(history_[index]);
    } else {
      throw Error("malformed history of a peer: it omits run {}, which this worker lacks", index);
    }
  }
}

void HelloExchange::CopyOwnRun(RunIdentity& run) const {
  run.definition = definition_;
  run.history = history_;
}

Task<Hello> HelloExchange::ReadServerHello(Connection& connection) const {
  HelloMessage server = co_await ReadMessage<HelloMessage>(connection, "hello");
  if (server.run_digest == run_digest_) {
    CopyOwnRun(server.hello.run);
  } else {
    const auto digests = co_await ReadMessage<std::vector<Digest>>(connection, "digests of runs");
    co_await WriteRecordDigests(connection);
    co_await WriteRunDelta(connection, digests);
    co_await ReadRunDelta(connection, server.hello.run);
  }
  co_return std::move(server.hello);
}

Task<Hello> HelloExchange::AnswerClientHello(Connection& connection,
                                             const HelloFactory& create_hello) const {
  HelloMessage client = co_await ReadMessage<HelloMessage>(connection, "hello");
  Hello own_hello = co_await create_hello(client.hello);
  co_await WriteHello(connection, std::move(own_hello));
  if (client.run_digest == run_digest_) {
    CopyOwnRun(client.hello.run);
  } else {
    co_await WriteRecordDigests(connection);
    const auto digests = co_await ReadMessage<std::vector<Digest>>(connection, "digests of runs");
    co_await ReadRunDelta(connection, client.hello.run);
    co_await WriteRunDelta(connection, digests);
  }
  co_return std::move(client.hello);
}

}  // namespace farpipe
