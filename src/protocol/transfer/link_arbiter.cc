#include "protocol/transfer/link_arbiter.h"

#include "protocol/transfer/link_credit.h"

namespace farpipe {
namespace {

// A client that has stopped holds its part of the window for this long. A replica of a large stage
// repeats its demand only twice a second.
constexpr Duration kDemandLifetime = 10 * kDemandRefreshInterval;

}  // namespace

PendingTransfer LinkArbiter::Client::FindUngranted() const {
  uint64_t covered_bytes = GetUnspentBytes();
  for (const auto& [deadline, size_bytes] : demand.pending) {
    if (covered_bytes < size_bytes) return {deadline, size_bytes - covered_bytes};
    covered_bytes -= size_bytes;
  }
  return {};
}

void LinkArbiter::OnDemand(const Packet& packet, LinkDemand demand) {
  Link& link = links_.try_emplace(demand.queue.site, context_.options.thresholds).first->second;
  if (demand.sample) link.rate.AddSample(*demand.sample, context_.now);
  Client& client = link.clients[{packet.source, demand.queue.background}];
  if (client.incarnation != packet.incarnation) client = {packet.incarnation};
  // A demand that is repeated unchanged may mean that the last grant was lost.
  client.needs_message = client.granted_bytes > demand.spent_bytes && client.demand == demand;
  client.granted_bytes = std::max(client.granted_bytes, demand.spent_bytes);
  client.demand = std::move(demand);
  client.demand_time = context_.now;
  ServeLink(link);
}

void LinkArbiter::Advance() {
  for (auto& [site, link] : links_) {
    if (context_.now >= link.next_grant_time) ServeLink(link);
  }
}

Time LinkArbiter::GetNextGrantTime() const {
  Time time = Time::max();
  for (const auto& [site, link] : links_) time = std::min(time, link.next_grant_time);
  return time;
}

void LinkArbiter::ServeLink(Link& link) {
  std::erase_if(link.clients, [&](const auto& entry) {
    return context_.now > entry.second.demand_time + kDemandLifetime;
  });
  link.next_grant_time = GrantChunks(link);
  for (auto& [key, client] : link.clients) {
    if (!std::exchange(client.needs_message, false)) continue;
    overlay_.Send(key.first, LinkGrant{client.demand.queue, client.granted_bytes,
                                       link.rate.window_bytes(), link.rate.IsLinkSlow()});
  }
}

// Equal deadlines, such as those of all states, take turns.
LinkArbiter::Client* LinkArbiter::SelectClient(Link& link, bool background) {
  Client* best = nullptr;
  std::pair<int64_t, uint64_t> best_rank;
  for (auto& [key, client] : link.clients) {
    const PendingTransfer transfer = client.FindUngranted();
    if (key.second != background || transfer.size_bytes == 0) continue;
    const std::pair rank(transfer.deadline, client.grant_index);
    if (best == nullptr || rank < best_rank) {
      best = &client;
      best_rank = rank;
    }
  }
  return best;
}

// States get half of a full link. With less, a joiner could fall behind for ever.
Time LinkArbiter::GrantChunks(Link& link) {
  uint64_t in_flight_bytes = 0;
  for (const auto& [key, client] : link.clients) {
    in_flight_bytes += client.demand.in_flight_bytes + client.GetUnspentBytes();
  }
  while (true) {
    Client* const data = SelectClient(link, false);
    Client* const background = SelectClient(link, true);
    if (data == nullptr && background == nullptr) return Time::max();
    const Time send_time = link.rate.RequestSendTime(in_flight_bytes, context_.now);
    if (send_time > context_.now) return send_time;
    const bool is_contended = data != nullptr && background != nullptr;
    const bool grants_background =
        is_contended ? link.background_deficit_bytes > 0 : data == nullptr;
    Client& client = grants_background ? *background : *data;
    const uint64_t size_bytes =
        std::min(client.FindUngranted().size_bytes,
                 ComputeChunkBytes(link.rate.window_bytes(), context_.options.thresholds));
    if (is_contended) {
      link.background_deficit_bytes +=
          static_cast<int64_t>(size_bytes) * (grants_background ? -1 : 1);
    }
    link.rate.RecordChunk(size_bytes, context_.now);
    in_flight_bytes += size_bytes;
    client.granted_bytes += size_bytes;
    client.grant_index = ++grant_count_;
    client.needs_message = true;
  }
}

}  // namespace farpipe
