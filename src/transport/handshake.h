#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"
#include "config/run_history.h"
#include "store/retention_policy.h"
#include "transport/connection.h"

namespace farpipe {

// Covers the handshake, the frames of protocol/ and the queries.
inline constexpr uint32_t kProtocolVersion = 12;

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
  ReplayState replay;
  FARPIPE_FIELDS(replay, definition, numerics_fingerprint, data_digest, history)

  // Returns `history`, or the one run that it stands for if it is empty.
  RunHistory ListRuns() const;
};

// How far a worker is in selecting its run; see RunSelector.
struct JoinState {
  // It has a run that an earlier process stored, or that has a commit.
  bool has_history = false;
  bool is_history_damaged = false;  // Its RunIdentity then means nothing.
  bool is_running = false;          // Its node has started.
  bool must_adopt_run = false;      // It opens no session with its present RunIdentity.
  // The next four describe the search for a stored run, which precedes a new one. Of this worker
  // and of those that it joins, directly or not: whether all their join addresses have answered.
  std::map<WorkerName, bool> search_results;
  uint32_t search_round = 0;  // The results of an unfinished search are void in a later round.
  bool has_found_run = false;
  bool may_start_new_run = false;
  // Its join addresses, until its first commit. They had no run when that of a running worker
  // began, so it answers for them.
  std::set<std::string> join_addresses;
  std::vector<std::string> unreachable_addresses;  // Those of them that its search waits for.
  // The next five are for SearchDelegation, and end with the first commit too.
  std::string address;      // The advertised one.
  bool is_crowded = false;  // So many workers join through it that further ones should spare it.
  std::vector<std::string> referral_addresses;  // Of the joiners that they may wait at instead.
  bool is_referred = false;                     // It dials such an address, not a join address.
  bool awaits_start = false;  // It needs the server's hello only once that worker runs.
  // The lines that the definition of a new run must have for this worker to adopt it.
  std::vector<std::string> given_settings;
  RetentionPolicy retention;  // Of its settings.
  // For messages only.
  Step committed_step;
  int64_t run_age_us = 0;
  bool is_new_run = false;  // The run began at step 0, and no worker has restarted in it since.
  FARPIPE_FIELDS(has_history, is_history_damaged, is_running, must_adopt_run, search_results,
                 has_found_run, may_start_new_run, given_settings, committed_step, run_age_us,
                 is_new_run, join_addresses, is_crowded, retention, search_round,
                 unreachable_addresses, address, referral_addresses, is_referred, awaits_start)

  // Whether the worker's dials are mostly questions, for which one connection suffices.
  bool IsLikelyDeclined() const { return !is_running && !join_addresses.empty(); }
};

// Sent by both ends of a control connection; see HelloExchange.
struct Hello {
  WorkerName name;
  uint64_t incarnation = 0;
  int64_t uptime_us = 0;  // Decides which of two workers with one name is the duplicate.
  RunIdentity run;
  std::string waiting_for;  // If not empty, the worker accepts no session yet.
  JoinState join_state;
  int64_t peer_timeout_us = 0;  // The sender's, which the receiver's heartbeats must meet.
  FARPIPE_FIELDS(name, incarnation, uptime_us, run, waiting_for, join_state, peer_timeout_us)
};

// The last message of each end. The worker with the smaller name sends its verdict second, so it
// alone chooses between simultaneous dials.
enum class HandshakeVerdict : uint8_t {
  kAccepted,
  kAlreadyConnected,
  kNameHeldByOlderWorker,
  kNameHeldByNewerWorker,
};

// Whether `other` is a later fork or ReplayState of `local`, so that its workers must restart in
// it.
bool ShouldFollowRun(const RunIdentity& local, const RunIdentity& other);

// Throws MismatchError, naming `owner` (of `other`) and the difference, unless the runs are the
// same. Then `local` adopts the data digest of `other` if it has none.
void MergeRunIdentity(RunIdentity& local, const RunIdentity& other, std::string_view owner);

// Throws MismatchError if `peer_version` differs from kProtocolVersion.
void CheckProtocolVersion(uint32_t peer_version);

}  // namespace farpipe
