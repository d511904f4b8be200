// The half of Transport that turns sockets into sessions. handshake.h declares the messages.

#include <algorithm>
#include <random>

#include "base/descriptor_limit.h"
#include "transport/socket.h"
#include "transport/transport.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

constexpr int kMaxAcceptBatch = 32;
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kHelloDelayPollInterval = std::chrono::milliseconds(25);
// The session of a dead process closes within its timeout; one that outlasts this many belongs
// to a live process.
constexpr int kNameReleaseTimeoutFactor = 2;

class DeclinedError : public Error {
 public:
  using Error::Error;
};

bool IsOwnHello(const Hello& hello, const TransportOptions& options) {
  return hello.name == options.name && hello.incarnation == options.incarnation;
}

uint64_t GenerateSessionId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

Task<> Transport::AcceptConnections() {
  while (acceptor_.is_open()) {
    asio::error_code error;
    tcp::socket socket =
        co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      co_await SleepFor(kRetryInterval);  // For example, no descriptor is free.
      continue;
    }
    SpawnTask(executor_, ServeConnection(std::move(socket)));
    // At one connection per iteration of a busy event loop, the queue would grow until every
    // client has timed out before it is accepted.
    for (tcp::socket& queued : AcceptQueuedConnections(acceptor_, kMaxAcceptBatch)) {
      SpawnTask(executor_, ServeConnection(std::move(queued)));
    }
  }
}

Task<> Transport::ServeConnection(tcp::socket socket) {
  asio::error_code ignored;
  const std::string client_host = socket.remote_endpoint(ignored).address().to_string();
  const auto connection = std::make_shared<Connection>(std::move(socket));
  connection->SetTimeout(GetHandshakeTimeout());
  const uint64_t handshake_id =
      pending_handshakes_.AddConnection(connection, client_host, GetMaxAnonymousConnectionCount());
  try {
    co_await connection->Authenticate(tls_context_, Connection::Role::kServer);
    pending_handshakes_.RemoveConnection(handshake_id);
    const auto greeting = co_await connection->ReadMessage<Greeting>("greeting");
    if (greeting.purpose == Greeting::Purpose::kBulk) {
      AddBulkConnection(greeting.session_id, connection);
      co_return;
    }
    connection->AppendMessage(kProtocolVersion);
    co_await connection->Flush();
    if (greeting.purpose == Greeting::Purpose::kControl) {
      CheckWorkerVersion(greeting.protocol_version);
      co_await ServeWorker(connection, greeting.session_id);
    } else {
      if (greeting.purpose != Greeting::Purpose::kStableQuery) {
        CheckProtocolVersion(greeting.protocol_version);
      }
      const QueryHandler handler = std::bind_front(&TransportListener::OnQuery, &listener_);
      co_await ServeQuery(connection, greeting.protocol_version, handler);
    }
  } catch (const SecretMismatchError& error) {
    listener_.OnClientRefused(client_host, error.what(), /*is_authenticated=*/false);
  } catch (const MismatchError& error) {
    listener_.OnClientRefused(client_host, error.what(), /*is_authenticated=*/true);
  } catch (const Error&) {
    // The client learns of the failure, and reports it.
  }
  pending_handshakes_.RemoveConnection(handshake_id);
}

Task<> Transport::ServeWorker(ConnectionPtr control, uint64_t session_id) {
  const std::shared_ptr<const HelloExchange> exchange = hello_exchange_;
  bool accepts_sessions = false;  // As the hello says.
  const HelloExchange::HelloFactory create_hello = [&](const Hello& client_hello) {
    return CreateServerHello(client_hello, &accepts_sessions);
  };
  const Hello hello = co_await exchange->AnswerClientHello(*control, create_hello);
  if (accepts_sessions) {
    co_await NegotiateSession(control, session_id, hello, /*is_dialled=*/false,
                              /*dials_bulk=*/false);
  } else if (!IsOwnHello(hello, options_)) {
    // A later fork may end what this worker waits for.
    listener_.OnHello(hello, /*is_dialled=*/false);
  }
}

Task<Hello> Transport::CreateServerHello(Hello client_hello, bool* accepts_sessions) {
  const Clock::time_point deadline = Clock::now() + kMaxHelloDelay;
  while (Clock::now() < deadline && listener_.MayDelayHello(client_hello)) {
    co_await SleepFor(kHelloDelayPollInterval);
  }
  *accepts_sessions = waiting_for_.empty();
  co_return CreateHello();
}

// A host name may have an address for each of several workers. Each call opens at most one session.
Task<> Transport::DialPeer(std::string address) {
  std::vector<DialTarget> targets;
  std::optional<DialFailure> result = DialFailure();
  try {
    targets = co_await ListDialTargets(address);
  } catch (const Error& error) {
    result = {ConnectFailure::kUnreachable, error.what()};
  }
  for (const DialTarget& target : targets) {
    if (const auto name = names_by_address_.find(target.address); name != names_by_address_.end()) {
      const bool is_connected = FindOpenPeer(name->second) != nullptr;
      if (is_connected) result.reset();
      if (is_connected || (name->second == options_.name &&
                           Clock::now() < own_address_expiry_times_[target.address]))
        continue;
    }
    const std::optional<DialFailure> failure = co_await DialMachine(target);
    if (!failure || (result && failure->kind < result->kind)) result = failure;
    if (!failure) break;
  }
  dialling_addresses_.erase(address);
  if (result) listener_.OnConnectFailed(address, result->kind, result->reason);
}

Task<std::vector<Transport::DialTarget>> Transport::ListDialTargets(std::string address) {
  std::vector<DialTarget> targets(1, DialTarget{address, {}});
  if (!options_.proxy_address.empty() && !options_.no_proxy_addresses.contains(address)) {
    co_return targets;
  }
  targets.front().endpoints = co_await ResolveAddress(ParseAddress(address));
  const std::set<tcp::endpoint> endpoints(targets.front().endpoints.begin(),
                                          targets.front().endpoints.end());
  const auto ipv4_count = std::ranges::count_if(
      endpoints, [](const tcp::endpoint& endpoint) { return endpoint.address().is_v4(); });
  // One address of each family is one machine.
  if (ipv4_count <= 1 && std::ssize(endpoints) - ipv4_count <= 1) co_return targets;
  targets.clear();
  for (const tcp::endpoint& endpoint : endpoints) {
    targets.push_back({FormatAddress({endpoint.address().to_string(), endpoint.port()}),
                       std::vector<tcp::endpoint>(1, endpoint)});
  }
  std::ranges::shuffle(targets, std::mt19937_64(GenerateSessionId()));
  co_return targets;
}

Task<std::optional<Transport::DialFailure>> Transport::DialMachine(DialTarget target) {
  DialFailure failure;
  try {
    while (true) {
      co_await DialOnce(target);
      const WorkerName name = names_by_address_.at(target.address);
      if (name == options_.name) {
        own_address_expiry_times_[target.address] = Clock::now() + kOwnAddressLifetime;
        break;
      }
      if (peers_.contains(name)) co_return std::nullopt;
      // The peer prefers a session that it dialled, or one that it has not yet found broken.
      co_await SleepFor(kRetryInterval);
      if (peers_.contains(name)) co_return std::nullopt;
    }
  } catch (const SecretMismatchError& error) {
    failure = {ConnectFailure::kOtherSecret, error.what()};
  } catch (const MismatchError& error) {
    failure = {ConnectFailure::kMismatch, error.what()};
  } catch (const DeclinedError& error) {
    failure = {ConnectFailure::kDeclined, error.what()};
  } catch (const Error& error) {
    failure = {ConnectFailure::kUnreachable, error.what()};
  }
  co_return failure;
}

Task<> Transport::DialOnce(DialTarget target) {
  const uint64_t session_id = GenerateSessionId();
  const ConnectionPtr control = co_await ConnectSocket(target);
  const bool defers_bulk = listener_.GetJoinState().IsLikelyDeclined();
  if (!defers_bulk) SpawnTask(executor_, DialBulkConnection(control, session_id));
  co_await GreetServer(control, Greeting::Purpose::kControl, session_id);
  const std::shared_ptr<const HelloExchange> exchange = hello_exchange_;
  co_await exchange->WriteHello(*control, CreateHello());
  CheckWorkerVersion(co_await control->ReadMessage<uint32_t>("protocol version"));
  const Hello hello = co_await exchange->ReadServerHello(*control);
  co_await NegotiateSession(control, session_id, hello, /*is_dialled=*/true, defers_bulk);
  names_by_address_[target.address] = hello.name;
}

Task<> Transport::DialBulkConnection(ConnectionPtr control, uint64_t session_id) {
  try {
    const auto bulk = std::make_shared<Connection>(tcp::socket(executor_));
    bulk->SetTimeout(GetHandshakeTimeout());
    co_await bulk->ConnectSocketLike(*control);
    co_await GreetServer(bulk, Greeting::Purpose::kBulk, session_id);
    co_await bulk->Flush();
    AddBulkConnection(session_id, bulk);
  } catch (const Error&) {
    // The task of the control connection fails too, and reports it.
  }
}

Task<ConnectionPtr> Transport::ConnectSocket(DialTarget target) {
  const auto connection = std::make_shared<Connection>(tcp::socket(executor_));
  connection->set_limits_segment_size(limits_segment_size_);
  // Short, because a new attempt finds a healed link sooner than TCP's exponential backoff does.
  connection->SetTimeout(GetHandshakeTimeout() / 3);
  if (target.endpoints.empty()) {
    co_await connection->ConnectSocket(target.address, options_.proxy_address,
                                       options_.socket_buffer_bytes);
  } else {
    co_await connection->ConnectEndpoints(target.endpoints, options_.socket_buffer_bytes);
  }
  connection->SetTimeout(GetHandshakeTimeout());
  co_return connection;
}

Task<> Transport::GreetServer(ConnectionPtr connection, Greeting::Purpose purpose,
                              uint64_t session_id) {
  co_await connection->Authenticate(tls_context_, Connection::Role::kClient);
  connection->AppendMessage(Greeting{.purpose = purpose, .session_id = session_id});
}

void Transport::CheckWorkerVersion(uint32_t peer_version) {
  if (peer_version != kProtocolVersion) listener_.OnOtherProtocolVersion();
  CheckProtocolVersion(peer_version);
}

Hello Transport::CreateHello() const {
  const RunIdentity& run = options_.run;
  return {.name = options_.name,
          .incarnation = options_.incarnation,
          .uptime_us = std::chrono::duration_cast<Duration>(Clock::now() - start_time_).count(),
          .run = {.numerics_fingerprint = run.numerics_fingerprint,
                  .data_digest = run.data_digest,
                  .replay = run.replay},
          .waiting_for = waiting_for_,
          .join_state = listener_.GetJoinState(),
          .peer_timeout_us = options_.peer_timeout.count()};
}

void Transport::AddBulkConnection(uint64_t session_id, ConnectionPtr connection) {
  unpaired_bulk_connections_.emplace(session_id, std::move(connection));
  state_changed_.NotifyAll();
}

Task<> Transport::NegotiateSession(ConnectionPtr control, uint64_t session_id, const Hello& hello,
                                   bool is_dialled, bool dials_bulk) {
  if (IsOwnHello(hello, options_)) co_return;
  if (const std::string reason = listener_.OnHello(hello, is_dialled); !reason.empty()) {
    throw DeclinedError("{}", reason);
  }
  Peer peer{nullptr, hello.incarnation, Clock::now() - Duration(hello.uptime_us)};
  MergeRunIdentity(options_.run, hello.run, "worker " + hello.name);
  if (hello.name == options_.name) {
    const std::string reason = fmt::format("another worker is named {}", hello.name);
    if (peer.start_time < start_time_) listener_.OnNameTaken(reason);
    throw Error("{}", reason);
  }
  if (!options_.run.data_digest) {
    throw Error("neither this worker nor {} has met a worker of stage 0 yet", hello.name);
  }

  if (dials_bulk) SpawnTask(executor_, DialBulkConnection(control, session_id));
  const std::function<bool()> has_bulk = [this, session_id] {
    return unpaired_bulk_connections_.contains(session_id);
  };
  if (!co_await WaitUntil(has_bulk, GetHandshakeTimeout() / 2)) {
    throw Error("the second connection was not established");
  }
  const ConnectionPtr bulk = unpaired_bulk_connections_.extract(session_id).mapped();
  control->SetTimeout(GetHandshakeTimeout());
  bulk->ClearTimeout();

  const bool is_arbiter = options_.name < hello.name;
  if (is_arbiter) co_await ReadVerdict(*control, hello.name);
  HandshakeVerdict verdict = co_await WaitForNameRelease(hello.name, peer);
  if (is_arbiter && verdict == HandshakeVerdict::kAccepted && FindOpenPeer(hello.name) != nullptr) {
    verdict = HandshakeVerdict::kAlreadyConnected;
  }
  control->AppendMessage(verdict);
  // The arbiter must not wait between its decision and OpenSession; the session flushes for it.
  if (!is_arbiter || verdict != HandshakeVerdict::kAccepted) co_await control->Flush();
  if (verdict > HandshakeVerdict::kAlreadyConnected)
    throw Error("two workers are named {}", hello.name);
  if (!is_arbiter) verdict = co_await ReadVerdict(*control, hello.name);
  if (verdict == HandshakeVerdict::kAccepted) {
    control->ClearTimeout();
    if (options_.network_thread_count > 0) bulk->MoveToExecutor(network_threads_.CreateStrand());
    peer.session = std::make_shared<Session>(executor_, control, bulk, options_.peer_timeout,
                                             Duration(hello.peer_timeout_us));
    OpenSession(hello.name, std::move(peer));
  }
}

Task<HandshakeVerdict> Transport::WaitForNameRelease(const WorkerName& name,
                                                     const Peer& candidate) {
  const std::function<bool()> is_released = [&] {
    const Peer* holder = FindOpenPeer(name);
    return holder == nullptr || holder->incarnation == candidate.incarnation;
  };
  if (is_released()) co_return HandshakeVerdict::kAccepted;
  const Duration timeout = kNameReleaseTimeoutFactor * FindOpenPeer(name)->session->GetTimeout();
  if (co_await WaitUntil(is_released, timeout)) {
    co_return HandshakeVerdict::kAccepted;
  }
  co_return FindOpenPeer(name)->start_time < candidate.start_time
      ? HandshakeVerdict::kNameHeldByOlderWorker
      : HandshakeVerdict::kNameHeldByNewerWorker;
}

Task<HandshakeVerdict> Transport::ReadVerdict(Connection& control, const WorkerName& peer) {
  const auto verdict = co_await control.ReadMessage<HandshakeVerdict>("verdict");
  if (verdict <= HandshakeVerdict::kAlreadyConnected) co_return verdict;
  const std::string reason =
      fmt::format("{} is connected to another worker named {}", peer, options_.name);
  if (verdict == HandshakeVerdict::kNameHeldByOlderWorker) listener_.OnNameTaken(reason);
  throw Error("{}", reason);
}

Duration Transport::GetHandshakeTimeout() const {
  return std::max<Duration>(std::chrono::seconds(6), 4 * options_.peer_timeout);
}

}  // namespace farpipe
