#include "transport/handshake.h"

#include <algorithm>

#include "config/run_definition.h"

namespace farpipe {
namespace {

RunHistory ListRuns(const RunIdentity& run) {
  if (!run.history.empty()) return run.history;
  return {{ComputeRunId(run.definition, run.data_digest.value_or(Digest())), run.definition,
           run.data_digest}};
}

// Whether `local` is new, and was configured for `other` or for a run before it.
bool AcceptsRun(const RunIdentity& local, const RunIdentity& other) {
  return local.required_settings && std::ranges::any_of(ListRuns(other), [&](const RunRecord& run) {
           const bool has_other_data =
               local.data_digest && run.data_digest && local.data_digest != run.data_digest;
           return !has_other_data && AcceptsSettings(run, *local.required_settings);
         });
}

}  // namespace

bool ShouldAdoptRun(const RunIdentity& local, const RunIdentity& other) {
  if (local.numerics_fingerprint != other.numerics_fingerprint) return false;
  if (!local.required_settings) {
    return other.history.size() > 1 &&
           (ExtendsHistory(other.history, ListRuns(local)) ||
            (HasSameRuns(other.history, local.history) && local.replay.Follows(other.replay)));
  }
  if (other.is_waiting || (local.definition == other.definition && !local.is_waiting)) return false;
  // Two new workers of different releases may accept each other's defaults.
  return AcceptsRun(local, other) &&
         (local.is_waiting || !AcceptsRun(other, local) || local.definition < other.definition);
}

void MergeRunIdentity(RunIdentity& local, const RunIdentity& other, std::string_view owner) {
  if (local.definition != other.definition || !HasSameRuns(local.history, other.history) ||
      (local.data_digest && other.data_digest && local.data_digest != other.data_digest)) {
    throw MismatchError("{} belongs to another run: {}", owner,
                        DescribeRunMismatch(other.definition, local.definition));
  }
  if (local.numerics_fingerprint != other.numerics_fingerprint) {
    throw MismatchError("{} has the numerics fingerprint {}, but this program has {}", owner,
                        other.numerics_fingerprint.ToHex(), local.numerics_fingerprint.ToHex());
  }
  if (!local.data_digest) local.data_digest = other.data_digest;
  local.replay = std::max(local.replay, other.replay);
}

Task<> ReadProtocolVersion(Connection& connection) {
  CheckProtocolVersion(co_await connection.ReadMessage<uint32_t>("protocol version"));
}

void CheckProtocolVersion(uint32_t peer_version) {
  if (peer_version != kProtocolVersion) {
    throw MismatchError("the protocol version is {} here and {} in the peer", kProtocolVersion,
                        peer_version);
  }
}

}  // namespace farpipe
