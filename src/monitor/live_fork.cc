#include "monitor/live_fork.h"

#include <algorithm>
#include <mutex>

#include "fork/fork_definition.h"
#include "fork/retained_commits.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

constexpr int kMaxConcurrentQueries = 128;

RunLocator::Contact FindRunningWorker(RunLocator& locator) try {
  return locator.FindWorker();
} catch (const Error& error) {
  throw Error("{}. To fork a run that has stopped, add --fork-at STEP to the command that ran it",
              error.what());
}

class ClusterFork {
 public:
  explicit ClusterFork(RunLocator& locator) : client_(locator.client()) {
    const RunLocator::Contact contact = FindRunningWorker(locator);
    const RunStatus& status = contact.status.run;
    for (const WorkerStatus& worker : status.workers) {
      if (worker.state == "unreachable") {
        result_.absent_workers.push_back(worker.name);
      } else {
        addresses_[worker.name] = worker.address;
      }
    }
    addresses_[status.reporter] = contact.address;
  }

  ForkResult Run(const Config& config, std::optional<Step> step,
                 const std::filesystem::path& record_directory) {
    // The first round finds every error, and reads the data, while the run continues.
    RetainedCommits commits = CollectCommits(/*holds_checkpoints=*/false);
    const RunRecord current = result_.history.back();
    const Digest data_digest = config.data.train.empty()
                                   ? current.data_digest.value()
                                   : ComputeDataDigest(config, result_.history, record_directory);
    CreateFork(result_.history, commits.SelectCommit(step), config, data_digest);

    commits = CollectCommits(/*holds_checkpoints=*/true);
    RunRecord fork = CreateFork(result_.history, commits.SelectCommit(step), config, data_digest);
    fork.is_live = true;
    fork.data_overrides =
        data_digest == current.data_digest ? current.data_overrides : ListDataSettings(config);
    result_.history.push_back(std::move(fork));
    QueryWorkers(
        [this](const std::string& address) { client_.StartFork(address, result_.history); });
    result_.switched_count = static_cast<int>(addresses_.size());
    return result_;
  }

 private:
  RetainedCommits CollectCommits(bool holds_checkpoints) {
    std::vector<CheckpointInventory> inventories;
    QueryWorkers([&](const std::string& address) {
      ForkInventory reply = client_.FetchForkInventory(address, holds_checkpoints);
      const std::lock_guard lock(mutex_);
      inventories.push_back(std::move(reply.inventory));
      if (reply.history.size() > result_.history.size()) result_.history = std::move(reply.history);
    });
    if (result_.history.empty()) throw Error("no worker that answers has joined a run");
    return {inventories, /*requires_all_stages=*/true};
  }

  // A worker that fails is not asked again. Throws Error if all have failed.
  void QueryWorkers(const std::function<void(const std::string&)>& query_worker) {
    const std::vector<std::pair<std::string, std::string>> workers(addresses_.begin(),
                                                                   addresses_.end());
    std::string last_error;
    pool_.ParallelFor(workers.size(), [&](size_t index) {
      const auto& [name, address] = workers[index];
      try {
        query_worker(address);
      } catch (const Error& error) {
        const std::lock_guard lock(mutex_);
        last_error = error.what();
        addresses_.erase(name);
        result_.absent_workers.push_back(name);
      }
    });
    if (addresses_.empty()) throw Error("no worker accepted the fork: {}", last_error);
  }

  const WorkerClient& client_;
  ThreadPool pool_{kMaxConcurrentQueries};
  std::mutex mutex_;
  std::map<std::string, std::string> addresses_;  // By name.
  ForkResult result_;
};

}  // namespace

ForkResult ForkCluster(RunLocator& locator, const Config& config, std::optional<Step> step,
                       const std::filesystem::path& record_directory) {
  return ClusterFork(locator).Run(config, step, record_directory);
}

}  // namespace farpipe
