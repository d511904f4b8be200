#include "client/pin_holders.h"

#include <fmt/ranges.h>

#include <fstream>
#include <mutex>
#include <thread>

#include "base/file_owner_scope.h"
#include "client/run_locator.h"
#include "client/stored_metadata.h"
#include "fork/directory_fork.h"
#include "kernels/thread_pool.h"
#include "store/process_locks.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"
#include "transport/connection.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// For a worker that is starting, exiting or switching to a fork, and for a deletion by `train`.
constexpr std::chrono::seconds kBusyDirectoryTimeout{10};
constexpr std::chrono::milliseconds kRetryInterval{20};
constexpr size_t kMaxConcurrentQueries = 128;

bool NamesAddresses(const PinTargets& targets) {
  return std::ranges::none_of(targets.targets, IsDirectoryTarget);
}

std::string JoinAddresses(const std::vector<std::string>& addresses) {
  return fmt::format("{}", fmt::join(addresses, ","));
}

bool IsTrainDirectory(const fs::path& directory) {
  return ClassifyDirectory(directory) == DirectoryKind::kTrainerState;
}

// No worker reads a pin in the directory of a single run.
void CheckIsNotEarlierStore(const fs::path& directory) {
  if (const std::optional<fs::path> owner = FindOwnerDirectory(directory)) {
    throw Error("{} holds the files of one run, and has no pins of its own; name {} instead",
                directory.string(), owner->string());
  }
}

std::vector<fs::path> FindStateDirectories(const PinTargets& targets) {
  std::vector<fs::path> directories;
  for (const std::string& target : targets.targets) {
    if (!IsDirectoryTarget(target)) {
      throw Error("{} is not a directory; name either directories or addresses", target);
    }
    const std::vector<fs::path> found = ListStateDirectories(GetPosixFileSystem(), target);
    if (found.empty()) {
      throw Error("{} is neither the output directory of a run nor a worker's state directory",
                  target);
    }
    for (const fs::path& directory : found) {
      const auto is_same = [&](const fs::path& other) { return equivalent(directory, other); };
      if (std::ranges::none_of(directories, is_same)) directories.push_back(directory);
    }
  }
  return directories;
}

// A worker reads its pins only at its start, which the lock delays.
PinInventory AddPinsToDirectory(const fs::path& directory, const PinSet& pins) {
  FileSystem& file_system = GetPosixFileSystem();
  if (!pins.empty()) {
    static std::mutex mutex;  // The umask belongs to the whole process.
    const std::lock_guard umask_lock(mutex);
    const FileOwnerScope owner(FindWorkerOwnedPath(directory));
    const auto lock = IsTrainDirectory(directory) ? nullptr : WaitForDirectoryLock(directory);
    RetentionFiles(file_system, directory).AddPins(pins);
  }
  return ReadPinInventory(file_system, directory);
}

std::unique_ptr<DirectoryLock> LockTrainerRetention(const fs::path& directory) {
  // A copy of the directory may lack this empty one, which has the lock.
  if (const fs::path path = directory / kCheckpointDirectoryName; !exists(path)) {
    const FileOwnerScope owner(FindWorkerOwnedPath(directory));
    GetPosixFileSystem().CreateDirectory(path);
  }
  const RetentionFiles files(GetPosixFileSystem(), directory);
  for (const auto deadline = Clock::now() + kBusyDirectoryTimeout; Clock::now() < deadline;) {
    if (std::unique_ptr<DirectoryLock> lock = files.TryLockRetention()) return lock;
    std::this_thread::sleep_for(kRetryInterval);
  }
  throw Error("{} has been deleting a checkpoint for {} s, so no pin was changed",
              directory.string(), kBusyDirectoryTimeout.count());
}

std::string ReadFirstLine(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

fs::path FindSecretFile(const PinTargets& targets, const std::vector<fs::path>& directories) {
  if (!targets.secret_file.empty()) return targets.secret_file;
  for (const fs::path& directory : directories) {
    fs::path path = ReadFirstLine(directory / kSecretPathFileName);
    if (std::ifstream(path)) return path;
  }
  throw Error(
      "the worker of {} is running, and its secret file is not readable here; pass --secret-file",
      directories.front().string());
}

ArchiveStatus FetchArchiveStatus(const WorkerClient& client, const std::string& address,
                                 const std::string& location) {
  if (location.empty()) return {};
  try {
    return client.FetchStatus(address).archive;
  } catch (const Error& error) {
    return {.location = location, .error = error.what()};
  }
}

}  // namespace

PinInventory MergePinInventories(const std::vector<PinInventory>& inventories) {
  PinInventory merged;
  for (const PinInventory& inventory : inventories) merged.Merge(inventory);
  merged.DropUncommittedSteps();
  return merged;
}

PinInventory ReadPinTargets(const PinTargets& targets, std::vector<std::string>& errors) {
  if (NamesAddresses(targets)) {
    PinHolders holders(targets, {});
    const std::vector<PinInventory> inventories = holders.AddPins({});
    std::ranges::copy(holders.errors(), std::back_inserter(errors));
    return MergePinInventories(inventories);
  }
  std::vector<PinInventory> inventories;
  for (const fs::path& directory : FindStateDirectories(targets)) {
    inventories.push_back(ReadPinInventory(GetPosixFileSystem(), directory));
  }
  return MergePinInventories(inventories);
}

PinHolders::PinHolders(const PinTargets& targets, const std::set<Step>& leased_steps) {
  if (NamesAddresses(targets)) {
    AddCluster(JoinAddresses(targets.targets), targets.secret_file, leased_steps);
  } else {
    AddDirectories(targets, leased_steps);
  }
}

void PinHolders::AddDirectories(const PinTargets& targets, const std::set<Step>& leased_steps) {
  const std::vector<fs::path> directories = FindStateDirectories(targets);
  for (const std::string& target : targets.targets) CheckIsNotEarlierStore(target);
  named_history_ = ReadPinTargets(targets, errors_).history;
  std::vector<fs::path> running_directories;
  for (const auto deadline = Clock::now() + kBusyDirectoryTimeout;;) {
    running_directories.clear();
    std::vector<std::string> addresses;
    for (const fs::path& directory : directories) {
      if (IsTrainDirectory(directory) || !IsDirectoryLocked(directory)) continue;
      running_directories.push_back(directory);
      addresses.push_back(ReadFirstLine(directory / kAddressFileName));
    }
    if (running_directories.empty()) break;
    try {
      AddCluster(JoinAddresses(addresses), FindSecretFile(targets, running_directories),
                 leased_steps);
      break;
    } catch (const Error& error) {
      if (Clock::now() >= deadline) throw Error("no pin was changed: {}", error.what());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  for (const fs::path& directory : directories) {
    if (std::ranges::count(running_directories, directory) > 0) continue;
    if (IsTrainDirectory(directory)) trainer_locks_.push_back(LockTrainerRetention(directory));
    StoredSites sites = ReadStoredSites(directory);
    known_sites_.merge(sites.peer_sites);
    known_sites_.insert(sites.own_site);
    known_worker_count_ = std::max(known_worker_count_, sites.peer_count + 1);
    holders_.push_back({directory, sites.own_site, std::bind_front(AddPinsToDirectory, directory)});
  }
  is_local_run_ = trainer_locks_.size() == directories.size();
  is_whole_run_ |= is_local_run_;
}

void PinHolders::AddCluster(const std::string& addresses, const fs::path& secret_file,
                            const std::set<Step>& leased_steps) {
  RunLocator locator(addresses, secret_file);
  const std::vector<RunLocator::Contact> contacts = locator.FindContacts();
  const RunLocator::Routes found = locator.FindRoutes(contacts, /*includes_unreachable=*/true);
  // A worker that has just joined may not know of the absent ones, but sees stages without a
  // replica.
  const auto knows_all_workers = [](const RunLocator::Contact& contact) {
    const RunStatus& run = contact.status.run;
    return !run.workers.empty() &&
           (run.phase == "paused" || std::ranges::count(run.stages, "", &StageStatus::leader) == 0);
  };
  is_whole_run_ = found.errors.empty() && std::ranges::any_of(contacts, knows_all_workers);
  std::map<WorkerName, std::string> worker_sites;
  for (const RunLocator::Contact& contact : contacts) {
    for (const WorkerStatus& worker : contact.status.run.workers) {
      known_sites_.insert(worker.site);
      if (!worker.site.empty()) worker_sites[worker.name] = worker.site;
    }
  }
  known_worker_count_ = worker_sites.size();
  archive_status_fetcher_ =
      std::bind_front(FetchArchiveStatus, locator.client(), contacts.at(0).address,
                      contacts.at(0).status.archive.location);
  if (!leased_steps.empty()) {
    lease_ = std::make_unique<RetentionLease>(locator.client(), leased_steps);
  }
  for (const auto& entry : found.routes) {
    holders_.push_back(
        {"worker " + entry.first, worker_sites[entry.first],
         [this, client = locator.client(), route = entry.second](const PinSet& pins) {
           if (lease_) lease_->Acquire(route);
           return client.AddPins(route, pins);
         }});
  }
}

bool PinHolders::LacksSecondSite() const {
  const auto count_sites = [](const std::set<std::string>& sites) {
    return sites.size() - sites.count("");
  };
  std::set<std::string> holder_sites;
  for (const Holder& holder : holders_) holder_sites.insert(holder.site);
  // The directories of earlier releases do not record their own sites.
  if (holder_sites.contains("") && errors_.empty() && holders_.size() >= known_worker_count_) {
    return false;
  }
  return count_sites(known_sites_) > 1 && count_sites(holder_sites) < 2;
}

std::vector<PinInventory> PinHolders::AddPins(const PinSet& pins) {
  std::vector<PinInventory> inventories;
  std::string last_error;
  std::mutex mutex;
  ThreadPool pool(static_cast<int>(std::min(holders_.size(), kMaxConcurrentQueries)));
  pool.ParallelFor(holders_.size(), [&](size_t index) {
    try {
      PinInventory inventory = holders_[index].add_pins(pins);
      const std::lock_guard lock(mutex);
      inventories.push_back(std::move(inventory));
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      last_error = error.what();
      errors_.push_back(fmt::format("{}: {}", holders_[index].name, last_error));
      holders_[index].add_pins = nullptr;
      is_whole_run_ = false;
    }
  });
  std::erase_if(holders_, [](const Holder& holder) { return !holder.add_pins; });
  // A directory's address may be stale, and belong to a worker of another run.
  for (const PinInventory& inventory : inventories)
    MergeRunHistory(named_history_, inventory.history);
  if (!inventories.empty()) return inventories;
  throw Error("{}: {}", pins.empty() ? "cannot read the pins" : "no disk has confirmed the change",
              last_error);
}

}  // namespace farpipe
