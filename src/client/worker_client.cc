#include "client/worker_client.h"

#include "base/serialize.h"
#include "client/query_retry.h"
#include "transport/long_message.h"
#include "transport/query.h"

namespace farpipe {
namespace {

// Each limits the time without progress.
constexpr Duration kStatusTimeout = std::chrono::seconds(3);
constexpr Duration kDiskQueueTimeout = std::chrono::seconds(10);
constexpr Duration kSwitchTimeout = std::chrono::seconds(20);
constexpr Duration kDiskTimeout = std::chrono::seconds(60);
// Workers of releases before 0.4.0 report no progress while they save the steps for a stop.
constexpr Duration kLegacyStopTimeout = std::chrono::hours(2);

constexpr size_t kMinCompressedRequestBytes = size_t{16} << 10;

// A worker that switches to a fork breaks its connections, and its next process accepts new ones.
Bytes SendRepeatableQuery(const std::string& address, const TlsContext& context,
                          const Bytes& request, Duration timeout, bool is_stable = false) try {
  return SendQuery(address, context, request, timeout, is_stable);
} catch (const MismatchError&) {
  throw;
} catch (const QueryFailedError&) {
  throw;
} catch (const QueryTimeoutError&) {
  throw;
} catch (const Error&) {
  return SendQuery(address, context, request, timeout, is_stable);
}

}  // namespace

StatusReport WorkerClient::FetchStatus(const std::string& address) const {
  return Deserialize<StatusReport>(
      SendRepeatableQuery(address, *tls_context_, Serialize(Query(StatusQuery())), kSwitchTimeout),
      "status of the worker at " + address);
}

StatusDocument WorkerClient::FetchStatusDocument(const std::string& address,
                                                 std::string_view request) const {
  const Bytes bytes(request.begin(), request.end());
  const Bytes reply =
      request == kStopRequest
          ? SendQuery(address, *tls_context_, bytes, kSwitchTimeout, /*is_stable=*/true,
                      kLegacyStopTimeout)
          : SendRepeatableQuery(address, *tls_context_, bytes, kStatusTimeout, /*is_stable=*/true);
  return StatusDocument::parse(reply);
}

Bytes WorkerClient::SendOnRoute(const WorkerRoute& route, Bytes request, Duration timeout) const {
  if (request.size() >= kMinCompressedRequestBytes) {
    request = Serialize(Query(CompressedQuery{CompressLongMessage(request)}));
  }
  const Query query = AddressedQuery{route.name, route.is_relayed, std::move(request),
                                     timeout / std::chrono::milliseconds(1)};
  return SendRepeatableQuery(route.address, *tls_context_, Serialize(query), timeout);
}

void WorkerClient::CheckRoute(const WorkerRoute& route) const {
  SendOnRoute(route, {}, route.is_relayed ? 2 * kStatusTimeout : kStatusTimeout);
}

SharedBytes WorkerClient::QueryCheckpoints(const WorkerRoute& route,
                                           const CheckpointQuery& query) const {
  const auto send_query = [&](const Query& request) {
    return RetryWhileUnreachable(
        [&] { return SendOnRoute(route, Serialize(request), kDiskTimeout); });
  };
  if (!query.state) return SharedBytes(send_query(query));
  Bytes state;
  for (DigestBuilder digest; digest.GetDigest() != query.state->digest;) {
    const Bytes block = send_query(CheckpointQuery{query.state, state.size()});
    if (block.empty()) {
      throw Error("its checkpoint of stage {}, step {} is damaged: the state has another digest",
                  query.state->stage, query.state->step);
    }
    state.reserve(kMaxQueryBlockCount * block.size());
    state.insert(state.end(), block.begin(), block.end());
    digest.Append(block);
  }
  return SharedBytes(std::move(state));
}

InputRecord WorkerClient::FetchInputs(const WorkerRoute& route) const {
  return Deserialize<InputRecord>(SendOnRoute(route, Serialize(Query(InputsQuery())), kDiskTimeout),
                                  "inputs of worker " + route.name);
}

InputRecord WorkerClient::FetchInputs(const std::string& address) const {
  return Deserialize<InputRecord>(
      SendRepeatableQuery(address, *tls_context_, Serialize(Query(InputsQuery())), kDiskTimeout),
      "inputs of " + address);
}

RosterReport WorkerClient::FetchRoster(const WorkerRoute& route) const {
  return Deserialize<RosterReport>(
      SendOnRoute(route, Serialize(Query(RosterQuery())), kSwitchTimeout),
      "roster of worker " + route.name);
}

ForkInventory WorkerClient::FetchForkInventory(const WorkerRoute& route, bool delays_stop) const {
  const Query query = ForkInventoryQuery{delays_stop};
  return Deserialize<ForkInventory>(
      DecompressLongMessage(
          SendOnRoute(route, Serialize(query), delays_stop ? 2 * kStatusTimeout : kSwitchTimeout)),
      "inventory of worker " + route.name);
}

ForkCheck WorkerClient::CheckFork(const WorkerRoute& route, const ForkCheckQuery& query) const {
  return Deserialize<ForkCheck>(SendOnRoute(route, Serialize(Query(query)), kSwitchTimeout),
                                "reply of worker " + route.name);
}

ForkDataReply WorkerClient::QueryForkData(const WorkerRoute& route,
                                          const ForkDataQuery& query) const {
  return Deserialize<ForkDataReply>(SendOnRoute(route, Serialize(Query(query)), kSwitchTimeout),
                                    "reply of worker " + route.name);
}

void WorkerClient::StartFork(const WorkerRoute& route, const ForkQuery& query) const {
  SendOnRoute(route, Serialize(Query(query)), kSwitchTimeout);
}

void WorkerClient::UpdateLease(const WorkerRoute& route, const LeaseQuery& query) const {
  SendOnRoute(route, Serialize(Query(query)),
              query.waits_for_disk ? kDiskQueueTimeout : 2 * kStatusTimeout);
}

void WorkerClient::ForgetWorkers(const WorkerRoute& route,
                                 const std::set<WorkerName>& names) const {
  SendOnRoute(route, Serialize(Query(ForgetQuery{names})), 2 * kStatusTimeout);
}

PinInventory WorkerClient::AddPins(const WorkerRoute& route, const PinSet& pins) const {
  return Deserialize<PinInventory>(
      SendOnRoute(route, Serialize(Query(PinQuery{pins})), kDiskQueueTimeout),
      "pins of worker " + route.name);
}

}  // namespace farpipe
