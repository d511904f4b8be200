#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "config/run_history.h"
#include "transport/connection.h"

namespace farpipe {

// Covers the handshake, the frames of protocol/ and the queries.
inline constexpr uint32_t kProtocolVersion = 10;

// The first message of every connection, from the client.
struct Greeting {
  // A kStableQuery is answered whatever the two protocol versions are. No release may change the
  // TLS settings, the framing, this message or the query's ReplyHeader.
  enum class Purpose : uint8_t { kControl, kBulk, kQuery, kStableQuery };
  uint32_t protocol_version = kProtocolVersion;
  Purpose purpose = Purpose::kControl;
  uint64_t session_id = 0;  // Random; pairs a session's control and bulk connections.
  FARPIPE_FIELDS(protocol_version, purpose, session_id)
};

// What two workers of one run must agree on.
struct RunIdentity {
  std::vector<std::string> definition;  // ListDefinition.
  Digest numerics_fingerprint;
  std::optional<Digest> data_digest;  // Unknown until a worker without data has met a peer.
  RunHistory history;                 // Empty unless the run is a fork.
  // Present until the worker has a run of its own: the lines that a peer's run must have for the
  // worker to adopt it.
  std::optional<std::vector<std::string>> required_settings;
  bool is_waiting = false;  // The worker opens no session before it has adopted a peer's run.
  ReplayState replay;
  FARPIPE_FIELDS(replay, definition, numerics_fingerprint, data_digest, history, required_settings,
                 is_waiting)
};

// Sent by both ends of a control connection.
struct Hello {
  WorkerName name;
  uint64_t incarnation = 0;
  int64_t uptime_us = 0;  // Decides which of two workers with one name is the duplicate.
  RunIdentity run;
  std::string waiting_for;  // If not empty, the worker accepts no session yet.
  // The worker has not asked all its join addresses yet, so it starts no run with a new worker.
  bool is_seeking_run = false;
  Bytes fork_survey;  // A serialized ForkSurvey, or empty.
  FARPIPE_FIELDS(name, incarnation, uptime_us, run, waiting_for, is_seeking_run, fork_survey)
};

// The last message of each end. The worker with the smaller name sends its verdict second, so it
// alone chooses between simultaneous dials.
enum class HandshakeVerdict : uint8_t {
  kAccepted,
  kAlreadyConnected,
  kNameHeldByOlderWorker,
  kNameHeldByNewerWorker,
};

// Whether a worker of the run `local` must leave it for `other`: that is a later fork or
// ReplayState of it, or the worker is new and `other` supplies the settings that its configuration
// leaves unset.
bool ShouldAdoptRun(const RunIdentity& local, const RunIdentity& other);

// Throws MismatchError, naming `owner` (of `other`) and the difference, unless the runs are the
// same. Then `local` adopts the data digest of `other` if it has none.
void MergeRunIdentity(RunIdentity& local, const RunIdentity& other, std::string_view owner);

// Reads the peer's protocol version. Throws MismatchError if it differs from ours.
Task<> ReadProtocolVersion(Connection& connection);
void CheckProtocolVersion(uint32_t peer_version);

}  // namespace farpipe
