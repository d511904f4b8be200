#include "worker/query_relay.h"

namespace farpipe {
namespace {

using Kind = RelayedQuery::Kind;

Bytes CopyBlock(ByteSpan body, uint64_t offset) {
  const ByteSpan block =
      body.subspan(offset, std::min(RelayedQuery::kBlockBytes, body.size() - offset));
  return {block.begin(), block.end()};
}

}  // namespace

void QueryRelay::ForwardRequest(const WorkerName& destination, Bytes request, Duration timeout,
                                const QueryResponder& respond) {
  const uint64_t id = GenerateId();
  outgoing_queries_[id] = {destination, std::move(request), timeout, respond};
  if (!SendToDestination(id, Kind::kRequestBlock)) {
    return FinishQuery(id, {fmt::format("{} {}", kNoRouteReason, destination), {}});
  }
  SpawnTask(io_context_.get_executor(), PollDestination(id));
}

void QueryRelay::OnMessage(const WorkerName& source, const RelayedQuery& message) {
  if (message.kind == Kind::kClose) {
    incoming_queries_.erase(message.id);
  } else if (message.kind < Kind::kClose) {
    OnRelayMessage(source, message);
  } else if (outgoing_queries_.contains(message.id)) {
    OnDestinationMessage(message);
  }
}

bool QueryRelay::SendToDestination(uint64_t id, Kind kind, uint64_t offset) {
  OutgoingQuery& query = outgoing_queries_.at(id);
  if (kind != Kind::kPoll) ++query.sequence;
  return send_message_(
      query.destination,
      {.kind = kind,
       .id = id,
       .sequence = query.sequence,
       .offset = offset,
       .body_bytes = query.request.size(),
       .bytes = kind == Kind::kRequestBlock ? CopyBlock(query.request, offset) : Bytes()});
}

Task<> QueryRelay::PollDestination(uint64_t id) {
  while (true) {
    co_await SleepFor(poll_interval_);
    const auto entry = outgoing_queries_.find(id);
    if (entry == outgoing_queries_.end()) co_return;
    const OutgoingQuery& query = entry->second;
    if (Clock::now() < query.progress_time + query.timeout) {
      SendToDestination(id, Kind::kPoll);
    } else {
      FinishQuery(id, {fmt::format("worker {} has made no progress in {} ms", query.destination,
                                   query.timeout / std::chrono::milliseconds(1)),
                       {}});
    }
  }
}

void QueryRelay::OnDestinationMessage(const RelayedQuery& message) {
  OutgoingQuery& query = outgoing_queries_.at(message.id);
  const auto report_progress = [&query] {
    query.progress_time = Clock::now();
    query.respond({.is_progress = true});
  };
  Bytes& body = query.reply_body;
  if (message.kind == Kind::kError) {
    FinishQuery(message.id, {std::string(AsText(message.bytes)), {}});
  } else if (message.kind == Kind::kProgress) {
    report_progress();
  } else if (message.kind == Kind::kReplyBlock) {
    if (std::exchange(query.reply_id, message.reply_id) != message.reply_id) body.clear();
    if (message.offset != body.size()) return;
    body.insert(body.end(), message.bytes.begin(), message.bytes.end());
    if (body.size() >= message.body_bytes) {
      return FinishQuery(message.id, {"", SharedBytes(std::move(body))});
    }
    report_progress();
    SendToDestination(message.id, Kind::kBlockRequest, body.size());
  } else if (message.sequence != query.sequence) {
    // It precedes the last request, whose answer may still arrive.
  } else if (message.kind == Kind::kHasReply) {
    SendToDestination(message.id, Kind::kBlockRequest, body.size());
  } else if (message.offset < query.request.size()) {
    if (message.offset > 0) report_progress();
    SendToDestination(message.id, Kind::kRequestBlock, message.offset);
  }
}

void QueryRelay::FinishQuery(uint64_t id, QueryReply reply) {
  SendToDestination(id, Kind::kClose);
  outgoing_queries_.extract(id).mapped().respond(std::move(reply));
}

QueryRelay::IncomingQuery& QueryRelay::RenewIncomingQuery(uint64_t id) {
  IncomingQuery& query =
      incoming_queries_
          .try_emplace(id, IncomingQuery{asio::steady_timer(io_context_), GenerateId()})
          .first->second;
  query.expiry_timer.expires_after(kQueryHandlerTimeout);
  query.expiry_timer.async_wait([this, id](asio::error_code error) {
    if (!error) incoming_queries_.erase(id);
  });
  return query;
}

void QueryRelay::OnRelayMessage(const WorkerName& relay, const RelayedQuery& message) {
  IncomingQuery& query = RenewIncomingQuery(message.id);
  if (message.kind == Kind::kBlockRequest && query.reply) {
    return SendReplyBlock(relay, message.id, message.offset);
  }
  if (message.kind == Kind::kRequestBlock && message.offset == query.request.size()) {
    query.request.insert(query.request.end(), message.bytes.begin(), message.bytes.end());
    if (query.request.size() == message.body_bytes) {
      const QueryResponder respond =
          std::bind_front(&QueryRelay::OnHandlerReply, this, relay, message.id);
      try {
        handle_request_(SharedBytes(Bytes(query.request)), respond);
      } catch (const Error& error) {
        respond({error.what(), {}});
      }
      return;
    }
  }
  send_message_(relay, {.kind = query.reply ? Kind::kHasReply : Kind::kPending,
                        .id = message.id,
                        .sequence = message.sequence,
                        .offset = query.request.size(),
                        .body_bytes = query.reply ? query.reply->body.size() : 0});
}

void QueryRelay::OnHandlerReply(const WorkerName& relay, uint64_t id, const QueryReply& reply) {
  const auto entry = incoming_queries_.find(id);
  if (entry == incoming_queries_.end() || entry->second.reply) return;
  if (reply.is_progress) {
    send_message_(relay, {.kind = Kind::kProgress, .id = id});
    return;
  }
  entry->second.reply = QueryReply{reply.error, reply.body};  // An exit does not wait for it.
  SendReplyBlock(relay, id, 0);
}

void QueryRelay::SendReplyBlock(const WorkerName& relay, uint64_t id, uint64_t offset) {
  const IncomingQuery& query = incoming_queries_.at(id);
  const QueryReply& reply = query.reply.value();
  if (!reply.error.empty()) {
    const Bytes text(reply.error.begin(), reply.error.end());
    send_message_(relay, {.kind = Kind::kError, .id = id, .bytes = text});
    return;
  }
  if (offset > reply.body.size()) offset = 0;  // It belongs to the reply of an earlier process.
  send_message_(relay, {.kind = Kind::kReplyBlock,
                        .id = id,
                        .reply_id = query.reply_id,
                        .offset = offset,
                        .body_bytes = reply.body.size(),
                        .bytes = CopyBlock(reply.body.span(), offset)});
}

}  // namespace farpipe
