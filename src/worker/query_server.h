#pragma once

#include <functional>
#include <vector>

#include "monitor/worker_client.h"
#include "store/store_reader.h"
#include "transport/query.h"
#include "worker/job_thread.h"

namespace farpipe {

// Answers WorkerClient. Belongs to the event loop's thread, and reads the disk on its own thread so
// that a download delays no checkpoint.
class QueryServer {
 public:
  struct Callbacks {
    std::function<StatusReport(bool polls_leaders)> get_status;
    std::function<void()> request_stop;
    // Runs a job in the order of the node's own writes, and delays the later ones.
    std::function<void(std::function<void()>)> hold_disk;
    std::function<void(const RunHistory&)> start_fork;  // Throws Error.
    // Returns a function for another thread.
    std::function<std::function<ForkCheck()>(const RunHistory&)> create_fork_check;
    std::function<RunHistory()> get_history;  // Empty unless the run is a fork.
    WorkerName name;
  };

  QueryServer(asio::io_context& io_context, const std::filesystem::path& state_directory,
              Callbacks callbacks);

  // Throws Error if `request` is malformed.
  void HandleRequest(const SharedBytes& request, const QueryResponder& respond);
  // Call when the run has ended.
  void AnswerStopQueries();

 private:
  void HandleQuery(StatusQuery query, const QueryResponder& respond);
  void HandleQuery(const CheckpointQuery& query, const QueryResponder& respond);
  void HandleQuery(TokenizerQuery query, const QueryResponder& respond);
  void HandleQuery(ForkInventoryQuery query, const QueryResponder& respond);
  void HandleQuery(const ForkQuery& query, const QueryResponder& respond) const;
  void HandleQuery(const ForkCheckQuery& query, const QueryResponder& respond);
  // Returns a job for another thread that responds with the result or the error of `read_disk`.
  std::function<void()> CreateDiskJob(std::function<SharedBytes()> read_disk,
                                      QueryResponder respond);
  void SubmitDiskJob(std::function<SharedBytes()> read_disk, const QueryResponder& respond);
  // Calls `on_collected` once the leaders have had the time to answer.
  void CollectStatus(std::function<void(const StatusReport&)> on_collected);

  asio::io_context& io_context_;
  const StoreReader reader_;
  const Callbacks callbacks_;
  std::vector<QueryResponder> stop_responders_;
  std::vector<WorkerStatus> workers_before_stop_;
  std::chrono::steady_clock::time_point status_complete_time_;
  std::chrono::steady_clock::time_point status_expiry_time_;
  JobThread disk_thread_{"query"};
};

}  // namespace farpipe
