#include "transport/handshake.h"

#include "config/run_definition.h"

namespace farpipe {

void MergeRunIdentity(RunIdentity& local, const RunIdentity& other, std::string_view owner) {
  if (local.definition != other.definition ||
      (local.data_digest && other.data_digest && local.data_digest != other.data_digest)) {
    throw MismatchError("{} belongs to another run: {}", owner,
                        DescribeRunMismatch(other.definition, local.definition));
  }
  if (local.numerics_fingerprint != other.numerics_fingerprint) {
    throw MismatchError("{} has the numerics fingerprint {}, but this program has {}", owner,
                        other.numerics_fingerprint.ToHex(), local.numerics_fingerprint.ToHex());
  }
  if (!local.data_digest) local.data_digest = other.data_digest;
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
