#include "worker/query_relay.h"

namespace farpipe {
namespace {

using Kind = RelayedQuery::Kind;

constexpr size_t kMaxRequestBytes = kMaxFrameHeaderBytes - 4096;
constexpr Duration kReplyLifetime = std::chrono::minutes(2);

}  // namespace

void QueryRelay::ForwardRequest(const WorkerName& destination, Bytes request,
                                const QueryResponder& respond) {
  const uint64_t id = std::uniform_int_distribution<uint64_t>()(random_device_);
  if (request.size() > kMaxRequestBytes) {
    respond({fmt::format("cannot relay a request of more than {} bytes", kMaxRequestBytes), {}});
  } else if (send_message_(destination, {.id = id, .bytes = std::move(request)})) {
    RenewExchange(id, kQueryHandlerTimeout).respond = respond;
  } else {
    respond({fmt::format("it has no route to worker {}", destination), {}});
  }
}

void QueryRelay::OnMessage(const WorkerName& source, const RelayedQuery& message) {
  if (message.kind == Kind::kBlockRequest) return SendBlock(source, message.id, message.offset);
  if (message.kind != Kind::kRequest) return ReceiveReply(source, message);
  const QueryResponder respond = std::bind_front(&QueryRelay::SendReply, this, source, message.id);
  try {
    handle_request_(SharedBytes(Bytes(message.bytes)), respond);
  } catch (const Error& error) {
    respond({error.what(), {}});
  }
}

QueryRelay::Exchange& QueryRelay::RenewExchange(uint64_t id, Duration lifetime) {
  Exchange& exchange =
      exchanges_.try_emplace(id, Exchange{asio::steady_timer(io_context_)}).first->second;
  exchange.expiry_timer.expires_after(lifetime);
  exchange.expiry_timer.async_wait([this, id](asio::error_code error) {
    if (!error) exchanges_.erase(id);
  });
  return exchange;
}

void QueryRelay::SendReply(const WorkerName& destination, uint64_t id, const QueryReply& reply) {
  if (reply.is_progress) {
    send_message_(destination, {Kind::kProgress, id});
  } else if (!reply.error.empty()) {
    const Bytes text(reply.error.begin(), reply.error.end());
    send_message_(destination, {.kind = Kind::kError, .id = id, .bytes = text});
  } else {
    RenewExchange(id, kReplyLifetime).reply_body = reply.body;
    SendBlock(destination, id, 0);
  }
}

void QueryRelay::SendBlock(const WorkerName& destination, uint64_t id, uint64_t offset) {
  if (!exchanges_.contains(id)) return;
  const ByteSpan body = RenewExchange(id, kReplyLifetime).reply_body.span();
  if (offset > body.size()) return;
  const ByteSpan block =
      body.subspan(offset, std::min(RelayedQuery::kBlockBytes, body.size() - offset));
  send_message_(destination,
                {Kind::kBlock, id, offset, body.size(), Bytes(block.begin(), block.end())});
  if (offset + block.size() == body.size()) exchanges_.erase(id);
}

void QueryRelay::ReceiveReply(const WorkerName& source, const RelayedQuery& message) {
  const auto found = exchanges_.find(message.id);
  if (found == exchanges_.end() || !found->second.respond) return;
  const QueryResponder& respond = found->second.respond;
  Bytes& body = found->second.received_bytes;
  if (message.kind == Kind::kError) {
    respond({std::string(AsText(message.bytes)), {}});
    exchanges_.erase(found);
    return;
  }
  respond({.is_progress = true});
  if (message.kind != Kind::kBlock || message.offset != body.size()) return;
  body.insert(body.end(), message.bytes.begin(), message.bytes.end());
  if (body.size() < message.body_bytes) {
    send_message_(source, {Kind::kBlockRequest, message.id, body.size()});
  } else {
    respond({"", SharedBytes(std::move(body))});
    exchanges_.erase(found);
  }
}

}  // namespace farpipe
