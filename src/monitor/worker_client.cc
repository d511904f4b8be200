#include "monitor/worker_client.h"

#include "base/serialize.h"
#include "transport/query.h"

namespace farpipe {
namespace {

// Each limits the time without progress.
constexpr Duration kStatusTimeout = std::chrono::seconds(3);
constexpr Duration kStopTimeout = std::chrono::seconds(20);
constexpr Duration kDiskTimeout = std::chrono::seconds(60);

template <typename Reply>
Reply RunQuery(const std::string& address, const TlsContext& tls_context, const Query& query,
               Duration timeout) {
  return Deserialize<Reply>(SendQuery(address, tls_context, Serialize(query), timeout),
                            "reply of the worker at " + address);
}

}  // namespace

StatusReport WorkerClient::FetchStatus(const std::string& address) const {
  return RunQuery<StatusReport>(address, tls_context_, StatusQuery(), kStatusTimeout);
}

StatusReport WorkerClient::StopRun(const std::string& address) const {
  return RunQuery<StatusReport>(address, tls_context_, StopQuery(), kStopTimeout);
}

std::vector<CommitRecord> WorkerClient::FetchCommits(const std::string& address,
                                                     Step first_step) const {
  return RunQuery<std::vector<CommitRecord>>(address, tls_context_, CommitsQuery{first_step},
                                             kDiskTimeout);
}

std::vector<CheckpointEntry> WorkerClient::FetchCheckpointList(const std::string& address) const {
  return RunQuery<std::vector<CheckpointEntry>>(address, tls_context_, CheckpointListQuery(),
                                                kDiskTimeout);
}

SharedBytes WorkerClient::FetchCheckpoint(const std::string& address, const StateInfo& info) const {
  const Query query = CheckpointQuery{info};
  SharedBytes bytes(SendQuery(address, tls_context_, Serialize(query), kDiskTimeout));
  if (ComputeDigest(bytes.span()) != info.digest) {
    throw Error("the state of stage {} at step {} from the worker at {} does not have digest {}",
                info.stage, info.step, address, info.digest.ToHex());
  }
  return bytes;
}

}  // namespace farpipe
