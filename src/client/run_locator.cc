#include "client/run_locator.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <mutex>
#include <sstream>

#include "client/disk_status.h"
#include "client/unjoined_workers.h"
#include "kernels/thread_pool.h"
#include "store/process_locks.h"
#include "store/state_directories.h"
#include "transport/query.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConcurrentQueries = 32;
constexpr size_t kMaxConcurrentRouteChecks = 128;

std::string ReadSecret(const std::string& target, const fs::path& secret_file) {
  const bool is_directory = IsDirectoryTarget(target);
  if (!is_directory && target.find(':') == std::string::npos) {
    throw Error("'{}' is neither a directory nor an address of the form HOST:PORT", target);
  }
  if (is_directory && ClassifyDirectory(target) == DirectoryKind::kTrainOutput) {
    throw Error(
        "{} is the output directory of `train`, which has no workers; its progress is in {}",
        target, kCommitsName);
  }
  const fs::path launch_secret = fs::path(target) / kSecretName;
  if (secret_file.empty() && !(is_directory && fs::exists(launch_secret))) {
    throw Error("--secret-file is required, because {} is not the output directory of `launch`",
                target);
  }
  return ReadSecretFile(secret_file.empty() ? launch_secret : secret_file);
}

bool IsAdvancing(const StatusDocument& status) {
  return status.at("phase") != kStartingPhase && status.at("phase") != "stalled" &&
         !status.value("is_overdue", false);
}

int64_t CountReachableWorkers(const StatusDocument& status) {
  const StatusDocument& workers = status.at("workers");
  return std::count_if(workers.begin(), workers.end(), [](const StatusDocument& worker) {
    return worker.at("state") != "unreachable";
  });
}

// No other side of a partition can have a better answer. A side lists only the workers that it has
// met, which can be fewer than `endpoint_count`.
bool IsConclusive(const StatusDocument& status, int64_t endpoint_count) {
  return IsAdvancing(status) && 2 * CountReachableWorkers(status) >
                                    std::max(std::ssize(status.at("workers")), endpoint_count);
}

// Greater is better.
auto RankStatus(const StatusDocument& status) {
  return std::tuple(status.at("phase") != kStartingPhase, IsAdvancing(status),
                    CountReachableWorkers(status), GetCommittedStep(status));
}

bool ReachesAddress(const StatusDocument& status, const std::string& address) {
  const StatusDocument& workers = status.at("workers");
  return status.at("phase") != kStartingPhase &&
         std::any_of(workers.begin(), workers.end(), [&](const StatusDocument& worker) {
           return worker.at("address") == address && worker.at("state") != "unreachable";
         });
}

bool ReachesWorker(const StatusDocument& status, const StatusDocument& name) {
  return std::ranges::any_of(status.at("workers"), [&](const StatusDocument& worker) {
    return worker.at("name") == name && worker.at("state") != "unreachable";
  });
}

// Workers of release 0.3.0 and earlier do not say which directory they hold.
bool HoldsDirectory(const StatusDocument& status, const fs::path& directory) {
  return status.contains(kDirectoryIdField)
             ? IsHolderOfDirectory(status.at(kDirectoryIdField), directory)
             : IsDirectoryLocked(directory);
}

// A worker that has not joined a run lists no workers.
bool HasJoinedRun(const StatusDocument& status) {
  return !status.is_null() && !status.at("workers").empty();
}

void MergeStopReply(const StatusDocument& reply, StatusDocument& status) {
  if (!HasJoinedRun(status)) status = reply;
  StatusDocument& workers = status.at("workers");
  std::set<std::string> names;
  for (StatusDocument& worker : workers) {
    names.insert(worker.at("name").get<std::string>());
    if (worker.at("name") == reply.at("reporter")) {
      worker["state"] = kStoppedState;
    } else if (worker.at("state") == "unreachable" && ReachesWorker(reply, worker.at("name"))) {
      worker["state"] = "stopping";
    }
  }
  for (const StatusDocument& worker : reply.at("workers")) {
    if (!names.contains(worker.at("name"))) workers.push_back(worker);
  }
  if (GetCommittedStep(reply) > GetCommittedStep(status)) {
    status["last_commit"] = reply.at("last_commit");
  }
}

}  // namespace

bool IsDirectoryTarget(const std::string& target) {
  std::error_code error;
  const bool is_directory = fs::is_directory(target, error);
  if (error == std::errc::permission_denied && target.find(':') == std::string::npos) {
    throw Error("cannot open {}: {}", target, error.message());
  }
  return is_directory;
}

RunLocator::RunLocator(const std::string& target, const fs::path& secret_file)
    : target_(target),
      is_directory_(IsDirectoryTarget(target)),
      client_(ReadSecret(target, secret_file)) {}

RunLocator::Answer RunLocator::AskWorkers(std::string_view request) {
  // A minority may be ahead. A directory lists every worker, and each silent one costs a timeout.
  const std::vector<Answer> sides =
      AskSides(request, ListEndpoints(), /*needs_all_sides=*/!is_directory_);
  return std::ranges::max(sides, {}, [&](const Answer& side) {
    const bool is_comparable =
        IsAdvancing(side.status) && side.status.at("run_id") == sides.front().status.at("run_id");
    return is_comparable ? GetCommittedStep(side.status) : 0;
  });
}

StatusDocument RunLocator::AskEndpoint(const Endpoint& endpoint, std::string_view request) const {
  const fs::path& directory = endpoint.directory;
  try {
    StatusDocument status = client_.FetchStatusDocument(endpoint.address, request);
    const bool holds_directory = directory.empty() || HoldsDirectory(status, directory);
    status.erase(kDirectoryIdField);
    if (holds_directory && (endpoint.name.empty() || status.at("reporter") == endpoint.name)) {
      return status;
    }
  } catch (const MismatchError&) {
    if (directory.empty() || IsDirectoryLocked(directory)) throw;
  }
  throw Error("the process at {} is not the worker {}", endpoint.address,
              directory.empty() ? endpoint.name : "of " + directory.string());
}

std::vector<RunLocator::Answer> RunLocator::AskSides(std::string_view request,
                                                     std::vector<Endpoint> endpoints,
                                                     bool needs_all_sides) {
  std::stable_partition(endpoints.begin(), endpoints.end(),
                        [this](const Endpoint& other) { return other.address == last_address_; });
  const int64_t endpoint_count = std::ssize(endpoints);
  std::vector<Answer> sides;
  std::string failure = "no worker has started";
  bool has_timeout = false;
  std::exception_ptr mismatch;
  for (size_t batch_size = 1; !endpoints.empty(); batch_size = kMaxConcurrentQueries) {
    std::multimap<std::string, std::future<StatusDocument>> replies;
    for (; !endpoints.empty() && replies.size() < batch_size; endpoints.erase(endpoints.begin())) {
      replies.emplace(endpoints.front().address,
                      std::async(std::launch::async, &RunLocator::AskEndpoint, this,
                                 endpoints.front(), request));
    }
    for (auto& [address, reply] : replies) {
      try {
        StatusDocument status = reply.get();
        std::erase_if(endpoints,
                      [&](const Endpoint& other) { return ReachesAddress(status, other.address); });
        sides.push_back({address, std::move(status)});
      } catch (const MismatchError&) {
        mismatch = std::current_exception();
      } catch (const QueryTimeoutError& error) {
        has_timeout = true;
        silent_addresses_.insert(address);
        failure = error.what();
      } catch (const Error& error) {
        failure = error.what();
      }
    }
    std::stable_sort(sides.begin(), sides.end(), [](const Answer& left, const Answer& right) {
      return RankStatus(left.status) > RankStatus(right.status);
    });
    if (!needs_all_sides && !sides.empty() && IsConclusive(sides.front().status, endpoint_count))
      break;
  }
  if (sides.empty()) {
    if (mismatch) std::rethrow_exception(mismatch);
    const std::string message = fmt::format("no worker of {} answers: {}", target_, failure);
    if (has_timeout) throw QueryTimeoutError("{}", message);
    throw Error("{}", message);
  }
  last_address_ = sides.front().address;
  std::vector<Answer> distinct_sides;
  for (Answer& side : sides) {
    const auto covers_side = [&](const Answer& other) {
      return other.status.at("run_id") == side.status.at("run_id") &&
             ReachesWorker(other.status, side.status.at("reporter"));
    };
    if (std::ranges::none_of(distinct_sides, covers_side))
      distinct_sides.push_back(std::move(side));
  }
  return distinct_sides;
}

std::vector<RunLocator::Answer> RunLocator::FindOtherWorkers(const Answer& side,
                                                             const Error& timeout) try {
  std::vector<Endpoint> endpoints = ListEndpoints();
  for (const StatusDocument& worker : side.status.at("workers")) {
    if (worker.at("state") == "unreachable") continue;
    endpoints.push_back({.address = worker.at("address"), .name = worker.at("name")});
  }
  std::erase_if(endpoints,
                [&](const Endpoint& other) { return silent_addresses_.contains(other.address); });
  return AskSides(kAlertsRequest, std::move(endpoints), /*needs_all_sides=*/false);
} catch (const Error&) {
  throw QueryTimeoutError("{}. No other worker answers, so the run may not have stopped",
                          timeout.what());
}

void RunLocator::StopSides(const std::vector<Answer>& sides, std::vector<Endpoint>& endpoints,
                           StatusDocument& status) {
  for (const Answer& side : sides) {
    std::erase_if(endpoints, [&](const Endpoint& other) { return other.address == side.address; });
    try {
      MergeStopReply(client_.FetchStatusDocument(side.address, kStopRequest), status);
    } catch (const QueryFailedError&) {
      throw;
    } catch (const QueryTimeoutError& error) {
      silent_addresses_.insert(side.address);
      StopSides(FindOtherWorkers(side, error), endpoints, status);
    } catch (const Error&) {
      // After an earlier request, the worker may have exited since its answer.
      if (status.is_null()) throw;
    }
  }
}

StatusDocument RunLocator::StopRun() {
  std::vector<Endpoint> endpoints = ListEndpoints();
  std::set<std::string> known_addresses;
  for (const Endpoint& endpoint : endpoints) known_addresses.insert(endpoint.address);
  StatusDocument status;
  std::vector<Answer> sides = AskSides(kAlertsRequest, endpoints, /*needs_all_sides=*/true);
  // A worker that was listed as reachable may just have been cut off, so each is checked.
  while (!sides.empty()) {
    StopSides(sides, endpoints, status);
    for (const StatusDocument& worker : status.at("workers")) {
      const std::string address = worker.at("address");
      if (worker.at("state") != "unreachable" && worker.at("state") != kStoppedState &&
          worker.at("state") != "excluded" && known_addresses.insert(address).second) {
        endpoints.push_back({.address = address, .name = worker.at("name")});
      }
    }
    std::erase_if(endpoints,
                  [&](const Endpoint& other) { return silent_addresses_.contains(other.address); });
    try {
      sides = AskSides(kAlertsRequest, endpoints, /*needs_all_sides=*/true);
    } catch (const Error&) {
      sides.clear();
    }
  }
  if (!HasJoinedRun(status)) {
    throw Error(
        "worker {} has exited, but it had not joined its run, so other workers may still be "
        "running; run `farpipe stop` with the address of one of them",
        status.value("reporter", ""));
  }
  for (StatusDocument& worker : status.at("workers")) {
    if (worker.at("state") != kStoppedState && silent_addresses_.contains(worker.at("address"))) {
      worker["state"] = "unreachable";
    }
  }
  return status;
}

std::vector<RunLocator::Contact> RunLocator::FindContacts() {
  std::vector<Contact> contacts;
  for (const Answer& side : AskSides(kAlertsRequest, ListEndpoints(), /*needs_all_sides=*/true)) {
    contacts.push_back({side.address, client_.FetchStatus(side.address)});
  }
  return contacts;
}

RunLocator::Routes RunLocator::FindRoutes(const std::vector<Contact>& contacts,
                                          bool includes_unreachable) const {
  Routes result;
  std::map<WorkerName, std::vector<WorkerRoute>> candidates;
  for (const Contact& contact : contacts) {
    const WorkerName& reporter = contact.status.run.reporter;
    result.routes.emplace(reporter, WorkerRoute{reporter, contact.address});
    for (const WorkerStatus& worker : contact.status.run.workers) {
      const bool is_reachable = worker.state != "unreachable";
      if (!is_reachable && !includes_unreachable) continue;
      candidates[worker.name].push_back({worker.name, worker.address});
      if (is_reachable) candidates[worker.name].push_back({worker.name, contact.address, true});
    }
    // Such a worker has kept its files, and may have met others since.
    for (const WorkerStatus& worker : contact.status.run.departed_workers) {
      if (includes_unreachable) candidates[worker.name].push_back({worker.name, worker.address});
    }
  }
  std::erase_if(candidates, [&](const auto& entry) { return result.routes.contains(entry.first); });
  std::mutex mutex;
  ThreadPool pool(static_cast<int>(std::min(candidates.size() + 1, kMaxConcurrentRouteChecks)));
  pool.ParallelFor(candidates.size(), [&](size_t index) {
    const auto entry = std::next(candidates.begin(), static_cast<ptrdiff_t>(index));
    for (const WorkerRoute& route : entry->second) {
      try {
        client_.CheckRoute(route);
        const std::lock_guard lock(mutex);
        result.routes.emplace(route.name, route);
        result.errors.erase(route.name);
        return;
      } catch (const Error& error) {
        const std::lock_guard lock(mutex);
        result.errors.emplace(route.name, error.what());
      }
    }
  });
  return result;
}

StatusDocument RunLocator::GetStatus(std::string_view request) {
  try {
    StatusDocument status = AskWorkers(request).status;
    if (is_directory_) AddUnjoinedWorkers(target_, status);
    return status;
  } catch (const MismatchError&) {
    throw;
  } catch (const Error& error) {
    if (!is_directory_ || !fs::exists(fs::path(target_) / kResolvedConfigName)) throw;
    StatusReport report = ReadStatusFromDisk(target_);
    // A worker in a container may be running at an address that is not reachable from here.
    if (dynamic_cast<const QueryTimeoutError*>(&error) != nullptr ||
        std::ranges::any_of(ListWorkerDirectories(target_), IsDirectoryLocked)) {
      report.run.phase = "unresponsive";
    }
    return CreateStatusDocument(report);
  }
}

std::vector<RunLocator::Endpoint> RunLocator::ListEndpoints() const {
  std::vector<Endpoint> endpoints;
  std::string address;
  if (is_directory_) {
    for (const fs::path& directory : ListWorkerDirectories(target_)) {
      if (std::ifstream(directory / kAddressFileName) >> address) {
        endpoints.push_back({address, directory});
      }
    }
  } else {
    std::istringstream list(target_);
    while (std::getline(list, address, ',')) endpoints.push_back({address});
  }
  return endpoints;
}

}  // namespace farpipe
