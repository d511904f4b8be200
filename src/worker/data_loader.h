#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "stage/run_inputs.h"
#include "worker/worker_services.h"

namespace farpipe {

// Hello::waiting_for of a worker that is opening its data starts with this.
inline constexpr const char* kDataResource = "its data";

// OpenWorkerInputs for the run of `config`, which is that of `options` or an earlier one. A
// launched worker also uses the records of its launcher.
RunInputs OpenKnownInputs(Config config, const WorkerOptions& options, PeerData peers);

// Opens a worker's training data. Stage 0 needs it, and it lets any other worker host stage 0.
class DataLoader {
 public:
  // `config` is that of the run whose steps the worker computes. `on_change` is called when data
  // that the worker can start without has been opened, or has a new error.
  DataLoader(WorkerServices services, Config config, std::function<void()> on_change);

  // Throws Error if the worker needs the data and cannot open it. Otherwise it goes on trying after
  // it has returned, also while the node runs.
  Task<> OpenData(bool has_stored_run);

  // The patterns of a new worker may match more files than those of a peer's run, whose current
  // data has `data_digest`. Opens the run's files instead, if the worker has them.
  Task<> OpenPeerFiles(Digest data_digest);
  // The optional data is not that of the run which the worker has joined. Tries again, as its node
  // receives the list of the run's files.
  void RejectDataset();
  // Durably stores the lists of files and the block digests that peers have sent. Throws Error.
  void RecordPeerInputs() const;

  const std::shared_ptr<const Dataset>& dataset() const { return dataset_; }
  const std::string& error() const { return error_; }  // Why `dataset` is null.

 private:
  // `data_digest` is that of the worker's run, if it is known. Waits while a bucket is unreachable.
  Task<RunInputs> OpenInputs(std::optional<Digest> data_digest);
  // Returns the size of the largest source that the worker downloads to compute its block digests.
  int64_t GetMaxDownloadSize() const;
  // If that fails for lack of a list of the run's files, asks the join addresses for one.
  Task<> OpenRequiredData();
  // Returns whether any of them had a list.
  Task<bool> FetchFileLists();
  Task<> RetryUntilOpen();
  // Throws Error if `dataset`, which the worker has started without, is not that of its run or may
  // be an incomplete copy.
  Task<> CheckLateData(std::shared_ptr<const Dataset> dataset);

  const WorkerServices services_;
  const Config config_;
  const std::function<void()> on_change_;
  std::shared_ptr<const Dataset> dataset_;
  std::string error_;
  std::vector<TokenFileList> peer_file_lists_;
  std::shared_ptr<const InputRecord> peer_inputs_;  // Null until the peers have been asked.
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  JobThread thread_{"data"};  // A hung data mount must block no other job.
};

}  // namespace farpipe
