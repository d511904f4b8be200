#pragma once

#include <future>

#include <functional>
#include <string>

#include "worker/archive_restorer.h"
#include "worker/conflict_tracker.h"
#include "worker/data_loader.h"
#include "worker/run_selector.h"
#include "worker/worker_endpoint.h"
#include "worker/worker_services.h"

namespace farpipe {

// Takes a worker from its start into a run, and from there into that run's forks. It does the I/O
// for the decisions of RunSelector.
class RunJoiner {
 public:
  // `start_node` is called once, when the transport's RunIdentity is that of the selected run.
  RunJoiner(WorkerServices services, WorkerEndpoint& endpoint, DataLoader& data_loader,
            RunSelectorOptions selector_options, std::function<void()> start_node);

  // Opens the listeners and the data, and dials until the node starts or the worker exits.
  // `fork_error` is that of StartupState. Throws Error.
  Task<> JoinRun(std::string fork_error, bool needs_data);

  // As in TransportListener.
  JoinState GetJoinState() const;
  bool MayDelayHello(const Hello& hello) const;
  std::string OnHello(const Hello& hello, bool is_dialled);
  void OnConnectFailed(const std::string& address, ConnectFailure failure,
                       const std::string& reason);
  void OnOtherProtocolVersion() { selector_.OnOtherProtocolVersion(); }
  void OnSessionOpened();
  // The worker has no home stage, and has opened its data after its start.
  void OnLateData();
  void OnCommittedStep(Step step) { selector_.OnCommittedStep(step); }

  // Takes the text of an error, or an empty string.
  using ForkResponder = std::function<void(const std::string&)>;
  // Durably follows the fork that a client requests. Either throws Error, or calls `respond`: at
  // once, or when a hung disk has returned.
  void StartFork(const RunHistory& history, const ForkResponder& respond);

  // Sets the fields of `status` that say how the worker has selected its run, or why it has not.
  void FillStatus(StatusReport& status) const;
  std::map<WorkerName, ConflictingRun> ListConflicts() const;
  bool IsReferred() const { return selector_.IsReferred(); }
  bool HasStoredRun() const { return selector_.options().has_stored_run; }

 private:
  // Calls `attempt` until it succeeds; at a first start, only once. `resource` is for the status.
  Task<> WaitForResource(std::string resource, std::function<Task<>()> attempt);
  void SetWaitingFor(std::string waiting_for);
  Task<> OpenData();
  // Adds the digest of the worker's data to `run`, unless that is a stored run with other data.
  void AddDataDigest(RunIdentity& run);
  // Whether the worker has opened other data than that of its stored run or, if it is new, of the
  // runs in `hello`.
  bool HasUnknownData(const Hello& hello) const;
  Task<> OpenPeerFiles(Digest data_digest);
  void DialJoinAddresses();
  void ApplySelection();
  // Runs `record_run` on another thread, and throws its error. Returns false if it has not ended
  // after runtime.disk_timeout_ms, and at once if an earlier one has not ended.
  bool RecordRunWithTimeout(std::function<void()> record_run);
  void AdoptRun(const Hello& hello);
  Task<> WaitForForkRecord(std::shared_future<void> job, RunHistory history, ForkResponder respond);
  void RestartInFork(const RunHistory& history, bool has_hung_disk);

  const WorkerServices services_;
  WorkerEndpoint& endpoint_;
  DataLoader& data_loader_;
  const std::function<void()> start_node_;
  const Time start_time_;
  RunSelector selector_;
  ConflictTracker conflicts_;
  ArchiveRestorer restorer_{services_,
                            {std::bind_front(&RunJoiner::SetWaitingFor, this),
                             std::bind_front(&RunJoiner::DialJoinAddresses, this)}};
  std::string waiting_for_;                 // Empty once the listeners and the data are open.
  std::string wait_reason_;                 // Of the selector's last decision.
  std::optional<Digest> peer_data_digest_;  // Of the last OpenPeerFiles.
  std::shared_future<void> record_job_;     // The last one of RecordRunWithTimeout.
  std::shared_future<void> read_job_;  // It starts with that one, and shows whether reads hang too.
  bool is_opening_peer_files_ = false;
  bool has_joined_ = false;
  bool has_unreachable_address_ = false;
};

}  // namespace farpipe
