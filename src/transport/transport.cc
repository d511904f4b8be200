#include "transport/transport.h"

#include <algorithm>

#include "transport/socket.h"

namespace farpipe {
namespace {

constexpr int kLivenessChecksPerTimeout = 12;

}  // namespace

Transport::Transport(asio::io_context& io_context, TransportOptions options,
                     TransportListener& listener)
    : executor_(io_context.get_executor()),
      network_threads_(
          asio::use_service<NetworkThreads>(static_cast<asio::execution_context&>(io_context))),
      options_(std::move(options)),
      listener_(listener),
      tls_context_(options_.secret),
      hello_exchange_(std::make_shared<HelloExchange>(options_.run, GetHandshakeTimeout())),
      acceptor_(OpenListener(executor_, ParseAddress(options_.listen_address),
                             options_.socket_buffer_bytes)),
      listen_port_(acceptor_.local_endpoint().port()),
      liveness_timer_(executor_),
      state_changed_(executor_) {
  network_threads_.StartThreads(options_.network_thread_count, executor_);
  SpawnTask(executor_, AcceptConnections());
  SpawnTask(executor_, CheckLivenessPeriodically());
}

void Transport::Listen(const std::string& address, int inherited_descriptor) {
  acceptor_ = inherited_descriptor >= 0
                  ? AdoptListener(executor_, inherited_descriptor)
                  : OpenListener(executor_, ParseAddress(address), options_.socket_buffer_bytes);
  listen_port_ = acceptor_.local_endpoint().port();
}

void Transport::AcceptSessions(RunIdentity run) {
  options_.run = std::move(run);
  hello_exchange_ = std::make_shared<HelloExchange>(options_.run, GetHandshakeTimeout());
  waiting_for_.clear();
}

void Transport::Connect(const std::string& address) {
  const auto name = names_by_address_.find(address);
  if (name != names_by_address_.end() && FindOpenPeer(name->second) != nullptr) return;
  if (acceptor_.is_open() && dialling_addresses_.insert(address).second) {
    // Posted, because a task starts inline and may fail before it first waits.
    asio::post(executor_, [this, address] { SpawnTask(executor_, DialPeer(address)); });
  }
}

void Transport::Disconnect(const WorkerName& peer) {
  if (const Peer* found = FindOpenPeer(peer)) found->session->Close(kLocalDisconnectReason);
}

void Transport::Send(const WorkerName& peer, Priority priority, Frame frame) {
  if (const Peer* found = FindOpenPeer(peer)) found->session->Send(priority, std::move(frame));
}

bool Transport::IsWritable(const WorkerName& peer) const {
  const Peer* found = FindOpenPeer(peer);
  return found == nullptr || found->session->PollWritable();
}

int Transport::DuplicateListener() { return dup(acceptor_.native_handle()); }

void Transport::Finish() {
  acceptor_.close();
  for (const auto& [name, peer] : peers_) peer.session->Finish();
}

Task<> Transport::CheckLivenessPeriodically() {
  while (true) {
    shortest_timeout_ = options_.peer_timeout;
    for (const auto& [name, peer] : peers_) {
      shortest_timeout_ = std::min(shortest_timeout_, peer.session->shortest_timeout());
    }
    const Duration interval = shortest_timeout_ / kLivenessChecksPerTimeout;
    const Clock::time_point sleep_start = Clock::now();
    asio::error_code cancelled;
    liveness_timer_.expires_after(interval);
    co_await liveness_timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
    // A late timer means that this process was paused or starved. That is not the peers' silence:
    // their bytes may be waiting in the sockets.
    const Duration elapsed =
        std::min(std::chrono::duration_cast<Duration>(Clock::now() - sleep_start), 2 * interval);
    running_time_ += elapsed;
    for (const auto& [name, peer] : peers_) peer.session->CheckLiveness(elapsed);
    std::erase_if(unpaired_bulk_connections_,
                  [](const auto& entry) { return !entry.second->IsOpen(); });
    state_changed_.NotifyAll();
  }
}

Task<bool> Transport::WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = running_time_ + timeout;
  while (!condition()) {
    if (running_time_ >= deadline) co_return false;
    co_await state_changed_.Wait();
  }
  co_return true;
}

const Transport::Peer* Transport::FindOpenPeer(const WorkerName& name) const {
  const auto found = peers_.find(name);
  return found != peers_.end() && found->second.session->IsOpen() ? &found->second : nullptr;
}

void Transport::OpenSession(const WorkerName& name, Peer peer) {
  if (!acceptor_.is_open()) throw Error("this worker is exiting");
  if (const Peer* old = FindOpenPeer(name)) old->session->Close("the peer opened a new session");
  ReportClosedSession(name);

  const std::shared_ptr<Session> session = peer.session;
  peers_.emplace(name, std::move(peer));
  session->Start({
      .on_frame = [this, name](const Frame& frame) { listener_.OnFrame(name, frame); },
      .on_writable = [this] { listener_.OnWritable(); },
      .on_black_hole =
          [this] {
            limits_segment_size_ = true;
            LimitSegmentSize(acceptor_.native_handle());
          },
      .on_close = [this,
                   name] { asio::post(executor_, [this, name] { ReportClosedSession(name); }); },
  });
  if (session->shortest_timeout() < shortest_timeout_) liveness_timer_.cancel();
  listener_.OnSessionOpened(name);
}

void Transport::ReportClosedSession(const WorkerName& name) {
  const auto found = peers_.find(name);
  if (found == peers_.end() || found->second.session->IsOpen()) return;
  const std::string reason = found->second.session->close_reason();
  peers_.erase(found);
  // The worker may return at another address, and another worker may take its address.
  std::erase_if(names_by_address_, [&](const auto& entry) { return entry.second == name; });
  state_changed_.NotifyAll();
  listener_.OnSessionClosed(name, reason);
}

}  // namespace farpipe
