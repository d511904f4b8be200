#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "transport/handshake.h"

namespace farpipe {

// Carries the two hellos of a control connection. A run's definition and history grow with each
// fork, so a hello has their digest instead. Only if the two digests differ does each end send the
// records that the other lacks. The ends take turns, so no size can block both in a write.
class HelloExchange {
 public:
  // Returns the server's hello. That of the client has no definition and no history yet.
  using HelloFactory = std::function<Task<Hello>(const Hello& client_hello)>;

  // `timeout` applies to each block.
  HelloExchange(const RunIdentity& run, Duration timeout);

  // `hello` has no definition and no history. The receiver gets those of the constructor's `run`.
  Task<> WriteHello(Connection& connection, Hello hello) const;
  // The client calls it after WriteHello.
  Task<Hello> ReadServerHello(Connection& connection) const;
  // The server calls it instead of both. It sends the result of `create_hello` as WriteHello does.
  Task<Hello> AnswerClientHello(Connection& connection, const HelloFactory& create_hello) const;

 private:
  struct HelloMessage {
    Hello hello;
    Digest run_digest;
    FARPIPE_FIELDS(hello, run_digest)
  };
  // The sender's definition and history.
  struct RunDelta {
    std::vector<std::string> definition;
    std::vector<std::optional<RunRecord>> records;  // Empty where the receiver has an equal one.
    FARPIPE_FIELDS(definition, records)
  };

  template <typename Message>
  Task<Message> ReadMessage(Connection& connection, std::string_view description) const;
  Task<> WriteRecordDigests(Connection& connection) const;
  Task<> WriteRunDelta(Connection& connection, const std::vector<Digest>& peer_digests) const;
  Task<> ReadRunDelta(Connection& connection, RunIdentity& run) const;
  void CopyOwnRun(RunIdentity& run) const;

  const std::vector<std::string> definition_;
  const RunHistory history_;
  const Duration timeout_;
  std::vector<Digest> record_digests_;
  Digest run_digest_;
};

}  // namespace farpipe
