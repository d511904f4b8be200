#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "base/job_thread.h"
#include "client/worker_client.h"
#include "store/store_reader.h"
#include "transport/query.h"
#include "worker/lease_table.h"
#include "worker/query_relay.h"
#include "worker/worker_options.h"

namespace farpipe {

// Answers WorkerClient. Belongs to the event loop's thread, and reads the disk on its own thread so
// that a download delays no checkpoint.
class QueryServer {
 public:
  struct Callbacks {
    std::function<StatusReport(bool polls_leaders)> get_status;
    std::function<void()> request_stop;
    // Runs a job on another thread, after the node's pending disk jobs.
    std::function<void(std::function<void()>)> submit_disk_job;
    // See RunJoiner::StartFork.
    std::function<void(const RunHistory&, std::function<void(const std::string&)>)> start_fork;
    std::function<WorkerOptions()> get_fork_options;  // For CheckFork and AnswerForkDataQuery.
    std::function<RunHistory()> get_history;          // Empty unless the run is a fork.
    WorkerName name;
    QueryRelay::Sender send_relayed_query;
    // Whether the worker has just started, and may know only a part of its run.
    std::function<bool()> is_discovering_peers;
    std::function<bool()> is_stopping;
    std::function<void(const PinSet&)> add_pins;           // See Node::AddPins.
    std::function<void(const WorkerName&)> forget_worker;  // See Node::ForgetWorker.
    std::function<RosterReport()> get_roster;
    Digest directory_id;  // See NodeOptions.
  };

  QueryServer(asio::io_context& io_context, const std::filesystem::path& state_directory,
              Callbacks callbacks);

  // Throws Error if `request` is malformed.
  void HandleRequest(const SharedBytes& request, const QueryResponder& respond);
  void OnRelayedQuery(const WorkerName& source, const RelayedQuery& message);
  void OnSessionOpened(const WorkerName& peer) { neighbors_.insert(peer); }
  // Call before the node learns of it.
  void OnSessionClosed(const WorkerName& peer, const std::string& reason);
  // Call when the sessions have ended. With an `error`, the stop has failed. `stopped_peers` have
  // confirmed it.
  void AnswerStopQueries(const std::string& error, const std::set<WorkerName>& stopped_peers);
  // Whether a reply that announces this process's exit or restart is still being sent.
  bool IsSendingFinalReply() const { return final_reply_token_.use_count() > 1; }
  // See NodeOptions::is_leased.
  bool IsLeased(Step step) const {
    return leases_.IsLeased(step, std::chrono::steady_clock::now());
  }

 private:
  struct LongJobThread {
    bool is_busy = false;
    JobThread thread{"fork_check"};
  };

  Task<> RequestStop();
  // Updates `disk_errors_` for the reachable workers of `run`.
  void RecordDiskErrors(const RunStatus& run);
  Task<> RunAfterDiscovery(std::function<void()> action) const;
  // Runs on the disk thread. The progress of one job counts for those that wait behind it.
  void ReportDiskProgress();
  void HandleQuery(const AddressedQuery& query, const QueryResponder& respond);
  void HandleQuery(const CompressedQuery& query, const QueryResponder& respond);
  void HandleQuery(StatusQuery query, const QueryResponder& respond);
  void HandleQuery(const CheckpointQuery& query, const QueryResponder& respond);
  void HandleQuery(InputsQuery query, const QueryResponder& respond);
  void HandleQuery(RosterQuery query, const QueryResponder& respond);
  void HandleQuery(ForkInventoryQuery query, const QueryResponder& respond);
  void HandleQuery(const ForkQuery& query, const QueryResponder& respond);
  // Replies to a ForkQuery whose fork is recorded. `lists` are its token files.
  void ConfirmFork(const std::vector<TokenFileList>& lists, const QueryResponder& respond);
  void HandleQuery(const ForkCheckQuery& query, const QueryResponder& respond);
  void HandleQuery(const ForkDataQuery& query, const QueryResponder& respond);
  void HandleQuery(const LeaseQuery& query, const QueryResponder& respond);
  void HandleQuery(const PinQuery& query, const QueryResponder& respond);
  void HandleQuery(const ForgetQuery& query, const QueryResponder& respond) const;
  // Returns a job for another thread that responds with the result or the error of `read_disk`.
  std::function<void()> CreateDiskJob(std::function<SharedBytes()> read_disk,
                                      QueryResponder respond);
  void SubmitDiskJob(std::function<SharedBytes()> read_disk, const QueryResponder& respond);
  // For a job that may read a whole corpus, and so gets a thread of its own. It reports progress
  // while it runs.
  void SubmitLongDiskJob(std::function<SharedBytes()> read_disk, const QueryResponder& respond);
  // Calls `on_collected` once the leaders have had the time to answer.
  void CollectStatus(std::function<void(const StatusReport&)> on_collected);

  asio::io_context& io_context_;
  const StoreReader reader_;
  const Callbacks callbacks_;
  LeaseTable leases_;
  std::vector<QueryResponder> stop_responders_;
  std::optional<std::vector<WorkerStatus>> workers_before_stop_;
  // The last known since the stop request. A status has none for a peer that has already exited.
  std::map<WorkerName, std::string> disk_errors_;
  // Of the open sessions, and of those that have ended since the stop request.
  std::set<WorkerName> neighbors_;
  // Until then, a fork that has found this worker not stopping may still start.
  std::chrono::steady_clock::time_point fork_deadline_;
  const std::shared_ptr<void> final_reply_token_ = std::make_shared<bool>();
  std::map<uint64_t, QueryResponder> disk_responders_;  // Of the jobs of `disk_thread_`.
  uint64_t disk_job_count_ = 0;
  std::chrono::steady_clock::time_point next_progress_time_;  // Belongs to `disk_thread_`.
  QueryRelay relay_{io_context_, callbacks_.send_relayed_query,
                    std::bind_front(&QueryServer::HandleRequest, this)};
  std::chrono::steady_clock::time_point status_complete_time_;
  std::chrono::steady_clock::time_point status_expiry_time_;
  JobThread disk_thread_{"query"};
  std::list<LongJobThread> long_job_threads_;
};

}  // namespace farpipe
