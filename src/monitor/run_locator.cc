#include "monitor/run_locator.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <sstream>

#include "config/config.h"
#include "store/directory_switch.h"
#include "store/run_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"
#include "trainer/run_report.h"
#include "transport/query.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConcurrentQueries = 32;

std::string ReadSecret(const std::string& target, const fs::path& secret_file) {
  if (!fs::is_directory(target) && target.find(':') == std::string::npos) {
    throw Error("'{}' is neither a directory nor an address of the form HOST:PORT", target);
  }
  if (fs::exists(fs::path(target) / kRunName) &&
      fs::is_directory(fs::path(target) / kTrainerStateDirectoryName)) {
    throw Error(
        "{} is the output directory of `train`, which has no workers; its progress is in {}",
        target, kCommitsName);
  }
  const fs::path launch_secret = fs::path(target) / kSecretName;
  if (secret_file.empty() && !fs::exists(launch_secret)) {
    throw Error("--secret-file is required, because {} is not the output directory of `launch`",
                target);
  }
  return ReadSecretFile(secret_file.empty() ? launch_secret : secret_file);
}

std::vector<fs::path> ListWorkerDirectories(const fs::path& directory) {
  const fs::path workers_directory = directory / kWorkersDirectoryName;
  if (!fs::is_directory(workers_directory)) return {directory};
  std::vector<fs::path> directories(fs::directory_iterator(workers_directory), {});
  std::sort(directories.begin(), directories.end());
  return directories;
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

// No other side of a partition can have a better answer.
bool IsConclusive(const StatusDocument& status) {
  return IsAdvancing(status) &&
         2 * CountReachableWorkers(status) >= std::ssize(status.at("workers"));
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

// Ignores the commits that the current run of `history` has abandoned.
StatusReport AddCommitsOfLine(StatusReport report, const RunHistory& history,
                              const StoreReader& reader, const SwitchProgress& progress) {
  const int current_index = GetCurrentRunIndex(history);
  if (progress.store_index > current_index) return report;
  std::vector<std::pair<int, StoreReader>> stores;
  if (progress.store_index < current_index) stores = ListEarlierStores(reader, current_index);
  if (!progress.has_left_run) stores.emplace_back(progress.store_index, reader);
  for (const auto& [index, store] : stores) {
    std::vector<CommitRecord> records = store.ReadCommits(report.GetCommittedStep() + 1);
    if (const std::optional<CommitRecord> last = store.ReadLastCommit()) records.push_back(*last);
    for (const CommitRecord& record : records) {
      if (record.step <= report.GetCommittedStep() || !IsInLine(history, index, record.step)) {
        continue;
      }
      report.run.last_commit = record;
      if (record.validation_loss) report.last_validation = record;
    }
  }
  return report;
}

}  // namespace

RunLocator::RunLocator(const std::string& target, const fs::path& secret_file)
    : target_(target),
      is_directory_(fs::is_directory(target)),
      client_(ReadSecret(target, secret_file)) {}

RunLocator::Answer RunLocator::AskWorkers(std::string_view request) {
  return AskWorkers(request, ListAddresses());
}

RunLocator::Answer RunLocator::AskWorkers(std::string_view request,
                                          std::vector<std::string> addresses) {
  const bool is_single_worker = addresses.size() == 1;
  std::stable_partition(addresses.begin(), addresses.end(),
                        [this](const std::string& address) { return address == last_address_; });
  std::optional<Answer> best;
  std::string failure = "no worker has started";
  bool has_timeout = false;
  for (size_t batch_size = 1; !addresses.empty() && !(best && IsConclusive(best->status));
       batch_size = kMaxConcurrentQueries) {
    std::map<std::string, std::future<StatusDocument>> replies;
    for (; !addresses.empty() && replies.size() < batch_size; addresses.erase(addresses.begin())) {
      replies[addresses.front()] =
          std::async(std::launch::async, &WorkerClient::FetchStatusDocument, &client_,
                     addresses.front(), request);
    }
    for (auto& [address, reply] : replies) {
      try {
        StatusDocument status = reply.get();
        std::erase_if(addresses,
                      [&](const std::string& other) { return ReachesAddress(status, other); });
        if (!best || RankStatus(status) > RankStatus(best->status)) {
          best = Answer{address, std::move(status)};
        }
      } catch (const MismatchError&) {
        if (is_single_worker) throw;
        failure = fmt::format("the worker at {} has another secret or protocol version", address);
      } catch (const Error& error) {
        has_timeout |= dynamic_cast<const QueryTimeoutError*>(&error) != nullptr;
        failure = error.what();
      }
    }
  }
  if (!best) {
    const std::string message = fmt::format("no worker of {} answers: {}", target_, failure);
    if (has_timeout) throw QueryTimeoutError("{}", message);
    throw Error("{}", message);
  }
  last_address_ = best->address;
  return *best;
}

StatusDocument RunLocator::StopRun() {
  std::vector<std::string> addresses = ListAddresses();
  const auto stop_one_side = [&] {
    const std::string address = AskWorkers(kAlertsRequest, addresses).address;
    StatusDocument side = client_.FetchStatusDocument(address, kStopRequest);
    std::erase_if(addresses, [&](const std::string& other) {
      return other == address || ReachesAddress(side, other);
    });
    return side;
  };
  StatusDocument status = stop_one_side();
  try {
    while (!addresses.empty()) {
      const StatusDocument side = stop_one_side();
      for (StatusDocument& worker : status.at("workers")) {
        if (ReachesAddress(side, worker.at("address"))) worker["state"] = "stopped";
      }
      if (GetCommittedStep(side) > GetCommittedStep(status)) {
        status["last_commit"] = side.at("last_commit");
      }
    }
  } catch (const Error&) {
    // No other worker answers.
  }
  return status;
}

RunLocator::Contact RunLocator::FindWorker() {
  const std::string address = AskWorkers().address;
  return {address, client_.FetchStatus(address)};
}

StatusDocument RunLocator::GetStatus(std::string_view request) {
  try {
    return AskWorkers(request).status;
  } catch (const MismatchError&) {
    throw;
  } catch (const Error& error) {
    if (!is_directory_ || !fs::exists(fs::path(target_) / kResolvedConfigName)) throw;
    StatusReport report = ReadStatusFromDisk(target_);
    if (dynamic_cast<const QueryTimeoutError*>(&error) != nullptr) {
      report.run.phase = "unresponsive";
    }
    return CreateStatusDocument(report);
  }
}

std::vector<std::string> RunLocator::ListAddresses() const {
  std::vector<std::string> addresses;
  std::string address;
  if (is_directory_) {
    for (const fs::path& directory : ListWorkerDirectories(target_)) {
      if (std::ifstream(directory / kAddressFileName) >> address) addresses.push_back(address);
    }
  } else {
    std::istringstream list(target_);
    while (std::getline(list, address, ',')) addresses.push_back(address);
  }
  return addresses;
}

StatusReport ReadStatusFromDisk(const fs::path& run_directory) {
  StatusReport report;
  RunStatus& run = report.run;
  Config config = ReadConfig(run_directory / kResolvedConfigName, {});
  config.history = ReadRunHistory(run_directory);
  // `farpipe fork` reaches the workers of `launch` first.
  for (const fs::path& directory : ListWorkerDirectories(run_directory)) {
    try {
      const RunHistory history = ReadRunHistory(directory);
      if (history.size() > 1 && ExtendsHistory(history, config.history)) config.history = history;
    } catch (const Error&) {
      // Other workers hold the same history.
    }
  }
  if (!config.history.empty())
    config.definition = ParseDefinition(config.history.back().definition);
  for (const fs::path& directory : ListWorkerDirectories(run_directory)) {
    try {
      const StoreReader reader(GetPosixFileSystem(), directory);
      if (const auto metadata = reader.ReadMetadata()) run.run_id = metadata->run_id;
      report = ReadConsistently(GetPosixFileSystem(), directory,
                                std::bind_front(AddCommitsOfLine, report, config.history, reader));
    } catch (const Error&) {
      // Other workers hold the same commits.
    }
  }
  report.FillFromConfig(config);
  run.phase = report.GetCommittedStep() == run.final_step ? "finished" : "not_running";
  return report;
}

}  // namespace farpipe
