#include "monitor/live_fork.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>

#include "fork/fork_definition.h"
#include "fork/retained_commits.h"
#include "fork/stored_mixtures.h"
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
  ClusterFork(RunLocator& locator, const LiveForkOptions& options)
      : client_(locator.client()), options_(options) {
    const RunLocator::Contact contact = FindRunningWorker(locator);
    // A worker that cannot start in the current run is unreachable, but answers queries.
    for (const std::string& address : locator.ListAddresses()) names_[address] = address;
    for (const WorkerStatus& worker : contact.status.run.workers) {
      if (worker.name != contact.status.run.reporter) names_[worker.address] = worker.name;
    }
    names_[contact.address] = contact.status.run.reporter;
  }

  ForkResult Run() {
    // The first round finds every error, and reads the data, while the run continues.
    const RunCommit checked_commit =
        CollectCommits(/*holds_checkpoints=*/false).SelectCommit(options_.step);
    const RunHistory history = PrepareFork(checked_commit);
    result_.history = AppendFork(history, checked_commit);
    CheckWorkers();
    if (!options_.is_dry_run) {
      const RetainedCommits commits = CollectCommits(/*holds_checkpoints=*/true);
      if (!HasSameRuns(history_, history)) throw Error("another fork was made in the meantime");
      result_.history = AppendFork(history, commits.SelectCommit(options_.step));
      QueryWorkers(
          [this](const std::string& address) { client_.StartFork(address, result_.history); });
    }
    result_.worker_count = static_cast<int>(names_.size());
    std::ranges::sort(result_.absent_workers);
    return result_;
  }

 private:
  // Sets `changes_`, and returns the history with all that is known about its data.
  RunHistory PrepareFork(const RunCommit& commit) {
    RunHistory history = history_;
    const int parent_index = FindComputingRun(history, commit.run_index, commit.record.step);
    changes_ = SelectForkChanges({options_.config, parent_index, static_cast<int>(history.size()),
                                  options_.record_directory},
                                 history);
    if (!HasData(history[parent_index], changes_.data.digest)) {
      AddMixtureFromData(options_.record_directory, options_.config.file_data, parent_index,
                         history);
    }
    return history;
  }

  RunHistory AppendFork(RunHistory history, const RunCommit& commit) const {
    history.push_back(CreateFork(history, commit, changes_));
    history.back().is_live = true;
    return history;
  }

  void CheckWorkers() {
    std::set<std::string> errors;
    std::set<std::string> warnings;
    bool has_data = false;
    QueryWorkers([&](const std::string& address) {
      const ForkCheck check = client_.CheckFork(address, result_.history);
      const std::lock_guard lock(mutex_);
      const std::string prefix = fmt::format("worker {}: ", names_.at(address));
      if (!check.error.empty()) errors.insert(prefix + check.error);
      for (const std::string& warning : check.warnings) warnings.insert(prefix + warning);
      has_data |= check.has_data;
    });
    if (errors.empty() && !has_data) {
      errors = warnings;
      errors.insert("no worker that answers has the data, and can host stage 0");
    }
    if (!errors.empty()) {
      throw Error("the workers cannot run this fork, so the run is unchanged:\n  {}",
                  fmt::join(errors, "\n  "));
    }
    result_.warnings.assign(warnings.begin(), warnings.end());
  }

  void MergeHistory(RunHistory history) {
    if (history.size() > history_.size()) std::swap(history, history_);
    for (size_t index = 0; index < history.size(); ++index) {
      if (history_[index].mixture.empty() && history_[index].run_id == history[index].run_id) {
        history_[index].mixture = history[index].mixture;
      }
    }
  }

  RetainedCommits CollectCommits(bool holds_checkpoints) {
    std::vector<CheckpointInventory> inventories;
    QueryWorkers([&](const std::string& address) {
      ForkInventory reply = client_.FetchForkInventory(address, holds_checkpoints);
      const std::lock_guard lock(mutex_);
      names_.at(address) = reply.name;
      inventories.push_back(std::move(reply.inventory));
      MergeHistory(std::move(reply.history));
    });
    // One worker may have several addresses.
    std::set<std::string> names;
    std::erase_if(names_, [&](const auto& entry) { return !names.insert(entry.second).second; });
    std::erase_if(result_.absent_workers, [&](const auto& name) { return names.contains(name); });
    if (history_.empty()) throw Error("no worker that answers has joined a run");
    return {inventories, /*requires_all_stages=*/true};
  }

  // A worker that fails is not asked again. Throws Error if all have failed.
  void QueryWorkers(const std::function<void(const std::string&)>& query_worker) {
    const std::vector<std::pair<std::string, std::string>> workers(names_.begin(), names_.end());
    std::string last_error;
    pool_.ParallelFor(workers.size(), [&](size_t index) {
      const auto& [address, name] = workers[index];
      try {
        query_worker(address);
      } catch (const Error& error) {
        const std::lock_guard lock(mutex_);
        last_error = error.what();
        names_.erase(address);
        if (name != address) result_.absent_workers.push_back(name);
      }
    });
    if (names_.empty()) throw Error("no worker accepted the fork: {}", last_error);
  }

  const WorkerClient& client_;
  const LiveForkOptions& options_;
  ThreadPool pool_{kMaxConcurrentQueries};
  std::mutex mutex_;
  std::map<std::string, std::string> names_;  // By address.
  RunHistory history_;                        // The newest of any worker.
  ForkChanges changes_;
  ForkResult result_;
};

}  // namespace

ForkResult ForkCluster(RunLocator& locator, const LiveForkOptions& options) {
  return ClusterFork(locator, options).Run();
}

}  // namespace farpipe
