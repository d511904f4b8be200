#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "transport/hello_exchange.h"
#include "transport/network_threads.h"
#include "transport/pending_handshakes.h"
#include "transport/query.h"
#include "transport/session.h"

namespace farpipe {

struct TransportOptions {
  WorkerName name;
  uint64_t incarnation = 0;
  std::string listen_address;
  std::string secret;
  RunIdentity run;
  Duration peer_timeout{};
  int socket_buffer_bytes = 0;
  std::string proxy_address;                 // An HTTP CONNECT proxy for dialling, or empty.
  std::set<std::string> no_proxy_addresses;  // Dialled directly.
  int network_thread_count = 0;  // For the bulk connections; with 0 they use the event loop.
};

// The reason of a session that Transport::Disconnect closed.
inline constexpr const char* kLocalDisconnectReason = "closed by this worker";

// Of the failures at the machines of one host name, the first in this order is reported.
enum class ConnectFailure : uint8_t {
  kUnreachable,  // A later attempt may succeed.
  kOtherSecret,  // See SecretMismatchError.
  kMismatch,     // The worker there has this secret, but another run or protocol version.
  kDeclined,     // The worker there has answered, and TransportListener::OnHello has declined it.
  kSelf,         // The address leads to this process, which is assumed for kOwnAddressLifetime.
};

// A host name or a forwarded port that has led to this process may later lead to another.
inline constexpr std::chrono::seconds kOwnAddressLifetime{10};

// Half of the shortest timeout of a handshake.
inline constexpr std::chrono::seconds kMaxHelloDelay{3};

// No method is called from inside a method of Transport.
class TransportListener {
 public:
  virtual ~TransportListener() = default;

  // Per peer, opened and closed alternate, and frames come only between them.
  virtual void OnSessionOpened(const WorkerName& peer) = 0;
  virtual void OnSessionClosed(const WorkerName& peer, const std::string& reason) = 0;
  virtual void OnFrame(const WorkerName& peer, const Frame& frame) = 0;
  // A session for which Transport::IsWritable returned false has become writable.
  virtual void OnWritable() {}
  virtual void OnConnectFailed(const std::string& address, ConnectFailure failure,
                               const std::string& reason) = 0;
  // An incoming connection had another secret, run or protocol version.
  virtual void OnClientRefused(const std::string& host, const std::string& reason,
                               bool is_authenticated) = 0;
  // Returns this worker's part of its next Hello.
  virtual JoinState GetJoinState() { return {}; }
  // Whether the answer to a client's `hello`, which lacks its definition and history, may wait. It
  // is sent once this returns false, or after kMaxHelloDelay.
  virtual bool MayDelayHello(const Hello& /*hello*/) { return false; }
  // Another worker has sent `hello`, on a connection that this one has dialled or accepted. Returns
  // why no session may follow, or an empty string.
  virtual std::string OnHello(const Hello& /*hello*/, bool /*is_dialled*/) { return ""; }
  // A worker with this secret has another protocol version, so its hello cannot be read.
  virtual void OnOtherProtocolVersion() {}
  // A worker that started earlier has this worker's name and is alive.
  virtual void OnNameTaken(const std::string& reason) = 0;
  virtual void OnQuery(const SharedBytes& request, QueryResponder respond) = 0;
};

// Authenticated sessions with other workers, at most one per peer. Runs on the one thread that runs
// `io_context`, which must not run again after the transport is destroyed.
class Transport {
 public:
  // Starts listening. Throws Error.
  Transport(asio::io_context& io_context, TransportOptions options, TransportListener& listener);

  // Listens on `address` instead. Throws Error, and then keeps the previous socket.
  void Listen(const std::string& address, int inherited_descriptor = -1);
  // Returns a descriptor that keeps queueing connections after Finish, for the Listen of a
  // restarted process, or -1.
  int DuplicateListener();
  // Until AcceptSessions, only queries are served, and workers that dial learn `waiting_for`.
  void RefuseSessions(std::string waiting_for) { waiting_for_ = std::move(waiting_for); }
  void AcceptSessions(RunIdentity run);

  // The contracts are those of Host.
  void Connect(const std::string& address);
  void Disconnect(const WorkerName& peer);
  void Send(const WorkerName& peer, Priority priority, Frame frame);
  bool IsWritable(const WorkerName& peer) const;

  // Stops listening and dialling, delivers the queued control frames, and closes every session.
  void Finish();
  size_t GetSessionCount() const { return peers_.size(); }

  uint16_t GetListenPort() const { return listen_port_; }
  // Has a data digest from the first session on.
  const RunIdentity& GetRunIdentity() const { return options_.run; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Peer {
    std::shared_ptr<Session> session;
    uint64_t incarnation = 0;
    Clock::time_point start_time;
  };

  // One machine that an address names.
  struct DialTarget {
    std::string address;                             // The key in `names_by_address_`.
    std::vector<asio::ip::tcp::endpoint> endpoints;  // Empty if a proxy resolves `address`.
  };
  struct DialFailure {
    ConnectFailure kind = ConnectFailure::kSelf;
    std::string reason;
  };

  // In transport.cc: the open sessions.
  Task<> CheckLivenessPeriodically();
  // Returns false if `condition` is still false after `timeout` of running time.
  Task<bool> WaitUntil(const std::function<bool()>& condition, Duration timeout);
  const Peer* FindOpenPeer(const WorkerName& name) const;
  void OpenSession(const WorkerName& name, Peer peer);
  void ReportClosedSession(const WorkerName& name);

  // In transport_handshake.cc: from a socket to a session.
  Task<> AcceptConnections();
  Task<> ServeConnection(asio::ip::tcp::socket socket);
  Task<> DialPeer(std::string address);
  Task<std::vector<DialTarget>> ListDialTargets(std::string address);
  // Returns nothing once there is a session with the worker at `target`.
  Task<std::optional<DialFailure>> DialMachine(DialTarget target);
  Task<> DialOnce(DialTarget target);
  Task<> DialBulkConnection(ConnectionPtr control, uint64_t session_id);
  Task<ConnectionPtr> ConnectSocket(DialTarget target);
  // Leaves the greeting in the output buffer.
  Task<> GreetServer(ConnectionPtr connection, Greeting::Purpose purpose, uint64_t session_id);
  Task<> ServeWorker(ConnectionPtr control, uint64_t session_id);
  Task<Hello> CreateServerHello(Hello client_hello, bool* accepts_sessions);
  void CheckWorkerVersion(uint32_t peer_version);
  // Omits what HelloExchange adds.
  Hello CreateHello() const;
  void AddBulkConnection(uint64_t session_id, ConnectionPtr connection);
  // No session is open afterwards if the peer is this process or already connected. With
  // `dials_bulk`, it dials the second connection once the listener has accepted `hello`.
  Task<> NegotiateSession(ConnectionPtr control, uint64_t session_id, const Hello& hello,
                          bool is_dialled, bool dials_bulk);
  Task<HandshakeVerdict> WaitForNameRelease(const WorkerName& name, const Peer& candidate);
  Task<HandshakeVerdict> ReadVerdict(Connection& control, const WorkerName& peer);
  Duration GetHandshakeTimeout() const;

  const asio::any_io_executor executor_;
  NetworkThreads& network_threads_;
  TransportOptions options_;
  TransportListener& listener_;
  const TlsContext tls_context_;
  std::shared_ptr<const HelloExchange> hello_exchange_;  // Of `options_.run`.
  asio::ip::tcp::acceptor acceptor_;
  uint16_t listen_port_;
  std::string waiting_for_;
  const Clock::time_point start_time_ = Clock::now();

  // Includes closed sessions until the listener has been told.
  std::map<WorkerName, Peer> peers_;
  std::map<std::string, WorkerName> names_by_address_;
  std::map<std::string, Clock::time_point> own_address_expiry_times_;
  std::set<std::string> dialling_addresses_;
  std::map<uint64_t, ConnectionPtr> unpaired_bulk_connections_;  // By session ID.
  PendingHandshakes pending_handshakes_;
  bool limits_segment_size_ = false;  // A path may have dropped large packets.
  Duration running_time_{};           // Excludes the time in which this process was paused.
  Duration shortest_timeout_{};       // Of the sessions when `liveness_timer_` was set.
  asio::steady_timer liveness_timer_;
  TaskCondition state_changed_;
};

}  // namespace farpipe
