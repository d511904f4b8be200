#include "client/live_fork.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "client/fork_quorum.h"
#include "client/retention_lease.h"
#include "fork/archive_check.h"
#include "fork/retained_commits.h"
#include "kernels/thread_pool.h"
#include "transport/query.h"

namespace farpipe {
namespace {

constexpr int kMaxConcurrentQueries = 128;
constexpr std::chrono::seconds kSwitchTimeout{20};
constexpr std::chrono::milliseconds kSwitchPollInterval{50};
constexpr std::chrono::seconds kListingTimeout{15};
constexpr std::chrono::milliseconds kListingPollInterval{200};
constexpr std::string_view kStoppedRunAdvice =
    "To fork a run that has stopped, name the output directory of `train` or `launch`, or start "
    "all workers with --paused and name their addresses";

std::vector<RunLocator::Contact> FindRunningWorkers(RunLocator& locator) try {
  return locator.FindContacts();
} catch (const Error& error) {
  throw NoWorkerError("{}. {}", error.what(), kStoppedRunAdvice);
}

// Throws Error for what no single worker can see.
void CheckWorkersTogether(const std::vector<ForkCheck>& checks, const RunHistory& history,
                          const DataTokenizer& tokenizer) {
  std::vector<Digest> tokenizer_digests;
  std::vector<StageCapacity> current_capacities;
  std::vector<StageCapacity> fork_capacities;
  for (const ForkCheck& check : checks) {
    if (check.tokenizer_digest) tokenizer_digests.push_back(*check.tokenizer_digest);
    current_capacities.push_back(check.current_capacity);
    fork_capacities.push_back(check.fork_capacity);
  }
  CheckForkTokenizer(history, tokenizer, tokenizer_digests);
  const int stage_count = ParseDefinition(history.back().definition).GetStageCount();
  // Stages whose workers are away must not prevent a rollback.
  if (const int count = CountHostableStages(fork_capacities, stage_count);
      count < CountHostableStages(current_capacities, stage_count)) {
    throw Error(
        "the memory and disks of the workers that answer would have room for only {} of the {} "
        "stages of this fork, so the run is unchanged; add a worker first",
        count, stage_count);
  }
}

class ClusterFork {
 public:
  ClusterFork(RunLocator& locator, const ForkRequest& request)
      : client_(locator.client()), request_(request), contacts_(FindRunningWorkers(locator)) {
    RunLocator::Routes found = locator.FindRoutes(contacts_, /*includes_unreachable=*/true);
    routes_ = std::move(found.routes);
    for (const auto& [name, error] : found.errors) quorum_.AddKnownWorker({name});
  }

  ForkResult Run() {
    const auto has_joined_run = [](const RunLocator::Contact& contact) {
      return !contact.status.run.workers.empty();
    };
    if (!request_.step && std::ranges::none_of(contacts_, has_joined_run)) {
      throw Error(
          "no worker that answers has joined its run, so the last commit is unknown; name a "
          "running worker too, or choose the step with --fork-at");
    }
    DiscoverWorkers();
    // The first round finds every error, and reads the data, while the run continues.
    const RunCommit checked_commit = SelectCheckedCommit();
    quorum_.CheckRequest(request_, last_step_);
    if (!request_.step) CheckArchive();
    const RunHistory history = history_;
    if (request_.takes_parent_data ||
        std::ranges::any_of(request_.file_config.given_settings, IsDataSetting) ||
        std::ranges::any_of(ReadOverrides(request_.overrides).given_settings, IsDataSetting)) {
      request_.inputs = FetchInputs();
    }
    request_.query_workers = std::bind_front(&ClusterFork::QueryForkData, this);
    const ForkPlan plan(request_, history, checked_commit);
    plan.AppendFork(checked_commit, last_step_, result_);
    file_lists_ = plan.GetFileLists();
    if (!result_.is_repeated) CheckWorkers(plan.tokenizer());
    if (!result_.is_repeated && request_.step) {
      RecordExpiringSteps(CollectPinInventory(), /*includes_uncommitted=*/false, result_);
    } else if (!result_.is_repeated) {
      PinInventory inventory = CollectPinInventory();
      // Running workers have committed those checkpoints by now.
      inventory.commit_steps = CollectPinInventory().commit_steps;
      CheckLogHasLastStep(inventory, last_step_);
    }
    quorum_.CheckRequest(request_, last_step_);
    if (result_.is_repeated) {
      WaitUntilSwitched();  // The workers that have the fork pass it on.
    } else if (!request_.is_dry_run) {
      try {
        const RunCommit commit = SelectLeasedCommit(checked_commit);
        if (!HasSameRuns(history_, history)) throw Error("another fork was made in the meantime");
        plan.AppendFork(commit, last_step_, result_);
        quorum_.CheckRequest(request_, last_step_);
      } catch (const Error&) {
        SendQueries(routes_, std::bind_front(&RetentionLease::CancelFork, &lease_));
        throw;
      }
      SwitchWorkers();
      NameUnlistedCommits();
    }
    result_.worker_count = static_cast<int>(routes_.size());
    for (const KnownWorker& worker : quorum_.ListAbsentWorkers()) {
      if (!refusing_workers_.contains(worker.name)) result_.absent_workers.push_back(worker.name);
    }
    return result_;
  }

 private:
  using Routes = std::map<WorkerName, WorkerRoute>;
  using WorkerQuery = std::function<void(const WorkerRoute&)>;
  struct Failure {
    std::string error;
    bool is_refusal = false;  // The worker has answered with `error`.
  };
  using Failures = std::map<WorkerName, Failure>;

  void CheckArchive() const {
    for (const RunLocator::Contact& contact : contacts_) {
      const ArchiveStatus archive = contact.status.run.phase == kPausedState
                                        ? WaitUntilArchiveIsListed(contact)
                                        : contact.status.archive;
      CheckArchiveIsNotAhead(archive.steps, history_, last_step_);
    }
  }

  // A bucket that does not answer sets no error for minutes, so a timeout throws Error too.
  ArchiveStatus WaitUntilArchiveIsListed(const RunLocator::Contact& contact) const {
    const auto deadline = std::chrono::steady_clock::now() + kListingTimeout;
    ArchiveStatus archive = contact.status.archive;
    while (!archive.location.empty() && !archive.is_listed) {
      if (!archive.error.empty()) ThrowUnreadArchive(archive.error);
      if (std::chrono::steady_clock::now() > deadline) {
        ThrowUnreadArchive(fmt::format("worker {} has not listed {} after {} s",
                                       contact.status.run.reporter, archive.location,
                                       kListingTimeout.count()));
      }
      std::this_thread::sleep_for(kListingPollInterval);
      archive = client_.FetchStatus(contact.address).archive;
    }
    return archive;
  }

  std::map<WorkerName, ForkDataReply> QueryForkData(const ForkDataQuery& query) {
    std::map<WorkerName, ForkDataReply> replies;
    QueryWorkers([&](const WorkerRoute& route) {
      ForkDataReply reply = client_.QueryForkData(route, query);
      const std::lock_guard lock(mutex_);
      replies[route.name] = std::move(reply);
    });
    return replies;
  }

  // Asks until a worker has the list of the current run.
  InputRecord FetchInputs() const {
    InputRecord record;
    const auto is_current = [&](const InputReference& reference) {
      return reference.kind == InputKind::kTokenFiles &&
             HasData(history_.back(), reference.owner) && record.objects.contains(reference.digest);
    };
    for (const auto& [name, route] : routes_) {
      if (std::ranges::any_of(record.references, is_current)) break;
      try {
        record.MergeRecord(client_.FetchInputs(route));
      } catch (const Error&) {
        continue;  // CheckWorkers reports a worker that does not answer.
      }
    }
    return record;
  }

  void FetchRoster(const WorkerRoute& route) {
    RosterReport report = client_.FetchRoster(route);
    const std::lock_guard lock(mutex_);
    quorum_.AddReport(route.name, std::move(report));
  }

  // Collects the rosters. A contact that has not joined its run lists no workers, so this also asks
  // those that only a roster names.
  void DiscoverWorkers() {
    std::set<WorkerName> asked_names;
    for (const KnownWorker& worker : quorum_.ListAbsentWorkers()) asked_names.insert(worker.name);
    for (Routes routes = routes_; !routes.empty();) {
      for (const auto& [name, route] : routes) {
        asked_names.insert(name);
        routes_.emplace(name, route);
      }
      RemoveFailedWorkers(SendQueries(routes, std::bind_front(&ClusterFork::FetchRoster, this)),
                          request_.is_forced);
      routes.clear();
      for (const KnownWorker& worker : quorum_.ListAbsentWorkers()) {
        if (worker.address.empty() || asked_names.contains(worker.name)) continue;
        routes.emplace(worker.name, WorkerRoute{worker.name, worker.address});
      }
    }
  }

  void CheckWorkers(const DataTokenizer& tokenizer) {
    std::set<std::string> errors;
    std::set<std::string> warnings;
    bool has_data = false;
    std::vector<ForkCheck> checks;
    QueryWorkers([&](const WorkerRoute& route) {
      const ForkCheck check =
          client_.CheckFork(route, {result_.history, file_lists_, request_.is_dry_run});
      const std::lock_guard lock(mutex_);
      const std::string prefix = fmt::format("worker {}: ", route.name);
      if (!check.error.empty()) errors.insert(prefix + check.error);
      for (const std::string& warning : check.warnings) warnings.insert(prefix + warning);
      has_data |= check.has_data;
      checks.push_back(check);
    });
    if (errors.empty() && !has_data) {
      errors = warnings;
      errors.insert("no worker that answers has the data, and can host stage 0");
    }
    if (!errors.empty()) {
      throw Error("the workers cannot run this fork, so the run is unchanged:\n  {}",
                  fmt::join(errors, "\n  "));
    }
    CheckWorkersTogether(checks, result_.history, tokenizer);
    result_.warnings.insert(result_.warnings.end(), warnings.begin(), warnings.end());
  }

  void MergeHistory(const RunHistory& history) {
    MergeRunHistory(history_, history);
    for (size_t index = 0; index < history.size(); ++index) {
      if (history_[index].mixture.empty()) history_[index].mixture = history[index].mixture;
    }
  }

  // Also sets `history_` and `last_step_`. Throws Error if the workers belong to conflicting forks,
  // or if one is stopping.
  std::vector<CheckpointInventory> CollectInventories(bool delays_stop) {
    std::vector<ForkInventory> replies;
    QueryWorkers([&](const WorkerRoute& route) {
      ForkInventory reply = client_.FetchForkInventory(route, delays_stop);
      const std::lock_guard lock(mutex_);
      replies.push_back(std::move(reply));
    });
    std::vector<CheckpointInventory> inventories;
    for (const ForkInventory& reply : replies) {
      if (reply.is_stopping) throw Error("the run is stopping. {}", kStoppedRunAdvice);
      MergeHistory(reply.history);
      inventories.push_back(reply.inventory);
      // A failed disk may not have recorded the fork.
      if (reply.history.size() > 1) MergeRunHistory(inventories.back().history, reply.history);
    }
    if (history_.empty()) throw Error("no worker that answers has joined a run");
    last_step_ = std::max(history_.back().fork_step,
                          RetainedCommits(inventories, /*requires_all_stages=*/true).last_step());
    for (const ForkInventory& reply : replies) {
      if (reply.history.size() == history_.size()) {
        last_step_ = std::max(last_step_, reply.committed_step);
      }
    }
    return inventories;
  }

  // The run advances while the workers answer, so one may name a commit that another has not stored
  // yet. Each has stored it, or a later one, by the next round.
  RunCommit SelectCheckedCommit() {
    std::vector<CheckpointInventory> inventories = CollectInventories(/*delays_stop=*/false);
    if (request_.step) {
      return SelectForkCommit(request_, StepCatalog(inventories), last_step_);
    }
    const Step step = last_step_;
    inventories = CollectInventories(/*delays_stop=*/false);
    RunCommit commit =
        RetainedCommits(inventories, /*requires_all_stages=*/false).GetNewestCommit();
    for (Stage stage; stage.value() < std::ssize(commit.record.state_digests); ++stage) {
      const auto holds_stage = [&](const CheckpointInventory& inventory) {
        return std::ranges::any_of(inventory.states, [&](const StateInfo& state) {
          return state.stage == stage && state.step >= step;
        });
      };
      if (std::ranges::any_of(inventories, holds_stage)) continue;
      throw Error(
          "cannot fork at step {}, the last commit: no worker that answers holds stage {} of it. "
          "Wait for that stage's workers, or roll back with --fork-at",
          step, stage);
    }
    return commit;
  }

  WorkerQuery CreatePinQuery(PinInventory& merged_inventory) {
    return [this, &merged_inventory](const WorkerRoute& route) {
      const PinInventory reply = client_.AddPins(route, {});
      const std::lock_guard lock(mutex_);
      merged_inventory.Merge(reply);
    };
  }

  PinInventory CollectPinInventory() {
    PinInventory inventory;
    QueryWorkers(CreatePinQuery(inventory));
    return inventory;
  }

  // The workers keep the result until they have switched.
  RunCommit SelectLeasedCommit(const RunCommit& checked_commit) {
    QueryWorkers([&](const WorkerRoute& route) { lease_.Acquire(route); });
    QueryWorkers(std::bind_front(&ClusterFork::FetchRoster, this));
    CollectInventories(/*delays_stop=*/false);
    const Step step = request_.step.value_or(last_step_);
    known_step_ = last_step_;
    // The listed steps must still exist after the switch, so that the user can pin them.
    if (request_.step) {
      RecordExpiringSteps(CollectPinInventory(), /*includes_uncommitted=*/false, result_);
    }
    std::set<Step> steps = {step};
    for (const StepId id : result_.expiring.steps) steps.insert(id.step);
    // Two clients that both ignored the other's lease would split the run.
    RemoveFailedWorkers(
        SendQueries(routes_, [&](const WorkerRoute& route) { lease_.RenewForFork(route, steps); }),
        /*accepts_refusals=*/false);
    const StepCatalog catalog(CollectInventories(/*delays_stop=*/true));
    // The notes about the step were printed in the first round.
    ForkRequest request = request_;
    request.run = std::to_string(checked_commit.run_index);
    return SelectForkCommit(request, catalog, step);
  }

  void SwitchWorkers() {
    const auto start_fork = [this](const WorkerRoute& route) {
      client_.StartFork(route, {result_.history, lease_.id(), file_lists_});
    };
    Routes unconfirmed_routes;
    Failures failures;
    // A worker that switches relays nothing more.
    for (const bool is_relayed : {true, false}) {
      Routes routes = routes_;
      std::erase_if(routes,
                    [&](const auto& entry) { return entry.second.is_relayed != is_relayed; });
      failures.merge(SendQueries(routes, start_fork));
    }
    if (failures.size() == routes_.size()) RemoveFailedWorkers(failures, /*accepts_refusals=*/true);
    // A request also fails if its worker, or the relay, is restarting because a peer has told it of
    // the fork. So only a second failure, after the restarts, counts.
    for (const auto& [name, failure] : failures) unconfirmed_routes.emplace(name, routes_.at(name));
    WaitUntilSwitched();
    RemoveFailedWorkers(SendQueries(unconfirmed_routes, start_fork), /*accepts_refusals=*/true);
  }

  // The fork has taken effect, so a failure is no error: `status` names those steps too.
  void NameUnlistedCommits() {
    PinInventory inventory;  // A worker's log may lack the last commits before its switch.
    const Failures failures = SendQueries(routes_, CreatePinQuery(inventory));
    result_.unlisted_steps = DescribeUnlistedCommits(inventory, known_step_, result_);
    if (failures.size() < routes_.size()) return;
    result_.warnings.push_back(
        fmt::format("cannot tell whether steps after {} were committed before the switch: {}",
                    known_step_, failures.begin()->second.error));
  }

  // Whether `contact` is in the fork, and again reaches the switched workers that it reached
  // before.
  bool HasSwitched(const RunLocator::Contact& contact) try {
    const StatusDocument status = client_.FetchStatusDocument(contact.address, kAlertsRequest);
    const StatusDocument& forks = status.at("forks");
    if (forks.empty() || forks.back().at("run_id") != result_.history.back().run_id.ToHex()) {
      return false;
    }
    std::set<WorkerName> reached;
    for (const StatusDocument& worker : status.at("workers")) {
      if (worker.at("state") != "unreachable") reached.insert(worker.value("name", ""));
    }
    return std::ranges::all_of(contact.status.run.workers, [&](const WorkerStatus& worker) {
      return worker.state == "unreachable" || !routes_.contains(worker.name) ||
             reached.contains(worker.name);
    });
  } catch (const Error&) {
    return false;  // It is restarting.
  }

  // So that the next command finds the whole cluster. The fork is durable already.
  void WaitUntilSwitched() {
    const auto deadline = std::chrono::steady_clock::now() + kSwitchTimeout;
    for (const RunLocator::Contact& contact : contacts_) {
      while (!HasSwitched(contact)) {
        if (std::chrono::steady_clock::now() > deadline) {
          return result_.warnings.push_back(
              fmt::format("the fork is recorded, but not all workers have rejoined after {} s",
                          kSwitchTimeout.count()));
        }
        std::this_thread::sleep_for(kSwitchPollInterval);
      }
    }
  }

  // A relay, or another worker at the same address, also answers with an error.
  bool IsReachable(const WorkerRoute& route) const try {
    client_.CheckRoute(route);
    return true;
  } catch (const Error&) {
    return false;
  }

  Failures SendQueries(const Routes& routes, const WorkerQuery& query_worker) {
    const std::vector<std::pair<WorkerName, WorkerRoute>> workers(routes.begin(), routes.end());
    Failures failures;
    pool_.ParallelFor(workers.size(), [&](size_t index) {
      const auto& [name, route] = workers[index];
      try {
        query_worker(route);
      } catch (const Error& error) {
        const bool is_refusal =
            dynamic_cast<const QueryFailedError*>(&error) != nullptr && IsReachable(route);
        const std::lock_guard lock(mutex_);
        failures[name] = {error.what(), is_refusal};
      }
    });
    return failures;
  }

  // Those workers are not asked again. Throws Error if none is left. A worker that refuses is
  // present, and may have later commits, so that throws too unless `accepts_refusals`.
  void RemoveFailedWorkers(const Failures& failures, bool accepts_refusals) {
    for (const auto& [name, failure] : failures) {
      if (failure.is_refusal && !accepts_refusals) {
        throw Error(
            "worker {} has refused the fork, so the run is unchanged: {}. If that persists, stop "
            "that worker",
            name, failure.error);
      }
      if (failure.is_refusal) {
        refusing_workers_.insert(name);
        result_.warnings.push_back(
            fmt::format("worker {} has refused, and follows when it reaches the others: {}", name,
                        failure.error));
      }
      routes_.erase(name);
      quorum_.AddKnownWorker({name});
      quorum_.RemoveReport(name);
      if (routes_.empty()) throw Error("no worker accepted the fork: {}", failure.error);
    }
  }

  void QueryWorkers(const WorkerQuery& query_worker) {
    RemoveFailedWorkers(SendQueries(routes_, query_worker), request_.is_forced);
  }

  const WorkerClient& client_;
  ForkRequest request_;
  const std::vector<RunLocator::Contact> contacts_;
  RetentionLease lease_{client_};
  ThreadPool pool_{kMaxConcurrentQueries};
  std::mutex mutex_;
  Routes routes_;  // Of the workers that have answered every query.
  ForkQuorum quorum_;
  std::set<WorkerName> refusing_workers_;
  Step last_step_;      // The last commit that any worker has named.
  Step known_step_;     // `last_step_` when the abandoned steps were listed.
  RunHistory history_;  // The newest of any worker.
  std::vector<TokenFileList> file_lists_;
  ForkResult result_;
};

}  // namespace

ForkResult ForkCluster(RunLocator& locator, const ForkRequest& request) {
  return ClusterFork(locator, request).Run();
}

}  // namespace farpipe
