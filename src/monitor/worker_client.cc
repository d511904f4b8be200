#include "monitor/worker_client.h"

#include "base/serialize.h"
#include "transport/query.h"

namespace farpipe {
namespace {

// Each limits the time without progress.
constexpr Duration kStatusTimeout = std::chrono::seconds(3);
constexpr Duration kSwitchTimeout = std::chrono::seconds(20);
constexpr Duration kDiskTimeout = std::chrono::seconds(60);

}  // namespace

StatusReport WorkerClient::FetchStatus(const std::string& address) const {
  return Deserialize<StatusReport>(
      SendQuery(address, *tls_context_, Serialize(Query(StatusQuery())), kStatusTimeout),
      "status of the worker at " + address);
}

StatusDocument WorkerClient::FetchStatusDocument(const std::string& address,
                                                 std::string_view request) const {
  const Bytes reply = SendQuery(address, *tls_context_, Bytes(request.begin(), request.end()),
                                request == kStopRequest ? kQueryHandlerTimeout : kStatusTimeout,
                                /*is_stable=*/true);
  return StatusDocument::parse(reply);
}

SharedBytes WorkerClient::QueryCheckpoints(const std::string& address,
                                           const CheckpointQuery& query) const {
  return SharedBytes(SendQuery(address, *tls_context_, Serialize(Query(query)), kDiskTimeout));
}

DataTokenizer WorkerClient::FetchTokenizer(const std::string& address) const {
  return Deserialize<DataTokenizer>(
      SendQuery(address, *tls_context_, Serialize(Query(TokenizerQuery())), kDiskTimeout),
      "tokenizer of the worker at " + address);
}

ForkInventory WorkerClient::FetchForkInventory(const std::string& address,
                                               bool holds_checkpoints) const {
  const Query query = ForkInventoryQuery{holds_checkpoints};
  return Deserialize<ForkInventory>(
      SendQuery(address, *tls_context_, Serialize(query), kStatusTimeout),
      "inventory of the worker at " + address);
}

ForkCheck WorkerClient::CheckFork(const std::string& address, const RunHistory& history) const {
  return Deserialize<ForkCheck>(
      SendQuery(address, *tls_context_, Serialize(Query(ForkCheckQuery{history})),
                kQueryHandlerTimeout),
      "reply of the worker at " + address);
}

void WorkerClient::StartFork(const std::string& address, const RunHistory& history) const {
  SendQuery(address, *tls_context_, Serialize(Query(ForkQuery{history})), kSwitchTimeout);
}

}  // namespace farpipe
