#include "transport/handshake.h"

#include <algorithm>

#include "config/run_definition.h"

namespace farpipe {

RunHistory RunIdentity::ListRuns() const {
  if (!history.empty()) return history;
  return {{ComputeRunId(definition, data_digest.value_or(Digest())), definition, data_digest}};
}

bool ShouldFollowRun(const RunIdentity& local, const RunIdentity& other) {
  return local.numerics_fingerprint == other.numerics_fingerprint && other.history.size() > 1 &&
         (ExtendsHistory(other.history, local.ListRuns()) ||
          (HasSameRuns(other.history, local.history) && local.replay.Follows(other.replay)));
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

void CheckProtocolVersion(uint32_t peer_version) {
  if (peer_version != kProtocolVersion) {
    throw MismatchError("the protocol version is {} here and {} in the peer", kProtocolVersion,
                        peer_version);
  }
}

}  // namespace farpipe
