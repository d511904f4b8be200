#pragma once

#include <memory>
#include <string>
#include <variant>

#include "config/run_history.h"
#include "data/input_record.h"
#include "fork/fork_files.h"
#include "fork/stage_capacity.h"
#include "protocol/membership/roster_report.h"
#include "status/status_document.h"
#include "status/status_report.h"
#include "store/checkpoint_query.h"
#include "store/pin_inventory.h"
#include "transport/tls_context.h"

namespace farpipe {

// The requests that work between releases. Each is plain text, and its reply is a StatusDocument.
inline constexpr std::string_view kStatusRequest = "status";
inline constexpr std::string_view kAlertsRequest = "alerts";  // See Node::GetStatus(false).
inline constexpr std::string_view kStopRequest = "stop";      // Answered when the worker has ended.
// In the reply to kStopRequest, the state of a worker that has confirmed the stop.
inline constexpr const char* kStoppedState = "stopped";
// A further field of those replies after release 0.3.0: GetLockedDirectoryId of the worker.
inline constexpr const char* kDirectoryIdField = "directory_id";

// The requests that need equal protocol versions. WorkerClient's methods define the replies.
struct StatusQuery {
  FARPIPE_FIELDS()
};
struct ForkInventoryQuery {
  bool delays_stop = false;
  FARPIPE_FIELDS(delays_stop)
};
struct RosterQuery {
  FARPIPE_FIELDS()
};
struct ForkQuery {
  RunHistory history;
  uint64_t lease_id = 0;
  std::vector<TokenFileList> file_lists;  // See ForkPlan::GetFileLists.
  FARPIPE_FIELDS(history, lease_id, file_lists)
};
// See RetentionLease.
struct LeaseQuery {
  uint64_t id = 0;
  std::set<Step> steps;      // Empty for all.
  uint32_t duration_ms = 0;  // From its arrival, by the monotonic clock. 0 releases the lease.
  bool is_renewal = false;   // It then fails if the lease has expired.
  bool waits_for_disk = false;
  bool is_for_fork = false;  // It then fails while another client has such a lease.
  FARPIPE_FIELDS(id, steps, duration_ms, is_renewal, waits_for_disk, is_for_fork)
};
struct PinQuery {
  PinSet pins;
  FARPIPE_FIELDS(pins)
};
struct ForgetQuery {
  std::set<WorkerName> names;
  FARPIPE_FIELDS(names)
};
struct InputsQuery {
  FARPIPE_FIELDS()
};
struct ForkCheckQuery {
  RunHistory history;
  std::vector<TokenFileList> file_lists;  // See ForkPlan::GetFileLists.
  bool is_dry_run = false;
  FARPIPE_FIELDS(history, file_lists, is_dry_run)
};
struct AddressedQuery {
  WorkerName destination;
  bool is_relayed = false;  // Otherwise a receiver with another name refuses it.
  Bytes request;            // An empty one has an empty reply.
  int64_t timeout_ms = 0;   // The client leaves after this time without progress.
  FARPIPE_FIELDS(destination, is_relayed, request, timeout_ms)
};
struct CompressedQuery {
  Bytes request;  // A result of CompressLongMessage.
  FARPIPE_FIELDS(request)
};
using Query = std::variant<StatusQuery, CheckpointQuery, ForkInventoryQuery, ForkQuery,
                           ForkCheckQuery, InputsQuery, AddressedQuery, LeaseQuery, PinQuery,
                           ForgetQuery, ForkDataQuery, CompressedQuery, RosterQuery>;

struct WorkerRoute {
  WorkerName name;
  std::string address;
  bool is_relayed = false;  // `address` is that of another worker.
};

struct ForkInventory {
  RunHistory history;
  CheckpointInventory inventory;
  Step committed_step;  // As the node knows it. The log on its disk may end earlier.
  bool is_stopping = false;
  FARPIPE_FIELDS(history, inventory, committed_step, is_stopping)
};

// Whether one worker can run a fork.
struct ForkCheck {
  std::string error;  // Empty if it can.
  std::vector<std::string> warnings;
  bool has_data = false;  // It can host stage 0.
  StageCapacity current_capacity;
  StageCapacity fork_capacity;
  std::optional<Digest> tokenizer_digest;  // Of the tokenizer that it has recorded for the run.
  FARPIPE_FIELDS(error, warnings, has_data, current_capacity, fork_capacity, tokenizer_digest)
};

// Asks running workers. Every method blocks, and throws Error naming the address. Thread-safe.
class WorkerClient {
 public:
  explicit WorkerClient(std::string_view secret)
      : tls_context_(std::make_shared<TlsContext>(secret)) {}

  // Covers the whole run, with each worker's address.
  StatusReport FetchStatus(const std::string& address) const;
  // `request` is one of the texts above.
  StatusDocument FetchStatusDocument(const std::string& address, std::string_view request) const;
  // Returns if the worker answers on `route`.
  void CheckRoute(const WorkerRoute& route) const;
  // Returns AnswerCheckpointQuery of the worker's state directory.
  SharedBytes QueryCheckpoints(const WorkerRoute& route, const CheckpointQuery& query) const;
  // Returns ReadInputRecord of the worker's state directory.
  InputRecord FetchInputs(const WorkerRoute& route) const;
  InputRecord FetchInputs(const std::string& address) const;
  RosterReport FetchRoster(const WorkerRoute& route) const;
  // With `delays_stop`, a stop request waits for a few seconds, so that it does not split
  // StartFork.
  ForkInventory FetchForkInventory(const WorkerRoute& route, bool delays_stop) const;
  // Changes no run. It takes as long as the worker needs to read data that is new to it.
  ForkCheck CheckFork(const WorkerRoute& route, const ForkCheckQuery& query) const;
  // Changes nothing, and takes as long as CheckFork.
  ForkDataReply QueryForkData(const WorkerRoute& route, const ForkDataQuery& query) const;
  // Returns once the worker has durably recorded the fork. It then restarts in it. It refuses
  // unless RetentionLease::RenewForFork has recently renewed the lease with `query.lease_id`.
  void StartFork(const WorkerRoute& route, const ForkQuery& query) const;
  void UpdateLease(const WorkerRoute& route, const LeaseQuery& query) const;
  // Returns ReadPinInventory of the worker's state directory, once `pins`, which may be empty, are
  // durable there and no deletion affects their steps any more.
  PinInventory AddPins(const WorkerRoute& route, const PinSet& pins) const;
  // Calls Node::ForgetWorker for each of `names`.
  void ForgetWorkers(const WorkerRoute& route, const std::set<WorkerName>& names) const;

 private:
  Bytes SendOnRoute(const WorkerRoute& route, Bytes request, Duration timeout) const;

  std::shared_ptr<const TlsContext> tls_context_;
};

}  // namespace farpipe
