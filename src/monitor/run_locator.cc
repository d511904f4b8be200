#include "monitor/run_locator.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "config/config.h"
#include "store/state_directories.h"
#include "store/store_reader.h"
#include "trainer/run_report.h"
#include "transport/connection.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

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

}  // namespace

RunLocator::RunLocator(const std::string& target, const fs::path& secret_file)
    : target_(target),
      is_directory_(fs::is_directory(target)),
      client_(ReadSecret(target, secret_file)) {}

RunLocator::Contact RunLocator::FindWorker() {
  std::vector<std::string> addresses = ListAddresses();
  std::stable_partition(addresses.begin(), addresses.end(),
                        [this](const std::string& address) { return address == last_address_; });
  std::optional<Contact> contact;
  std::string failure = "no worker has started";
  for (const std::string& address : addresses) {
    try {
      contact = Contact{address, client_.FetchStatus(address)};
      last_address_ = address;
      if (contact->status.run.phase != kStartingPhase) break;
    } catch (const MismatchError&) {
      if (addresses.size() == 1) throw;
      failure = fmt::format("the worker at {} has another secret or protocol version", address);
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  if (!contact) throw Error("no worker of {} answers: {}", target_, failure);
  return *contact;
}

StatusReport RunLocator::GetStatus() {
  try {
    return FindWorker().status;
  } catch (const MismatchError&) {
    throw;
  } catch (const Error&) {
    if (!is_directory_ || !fs::exists(fs::path(target_) / kResolvedConfigName)) throw;
    return ReadStatusFromDisk();
  }
}

std::vector<fs::path> RunLocator::ListStateDirectories() const {
  const fs::path workers_directory = fs::path(target_) / kWorkersDirectoryName;
  if (!fs::is_directory(workers_directory)) return {target_};
  std::vector<fs::path> directories(fs::directory_iterator(workers_directory), {});
  std::sort(directories.begin(), directories.end());
  return directories;
}

std::vector<std::string> RunLocator::ListAddresses() const {
  std::vector<std::string> addresses;
  std::string address;
  if (is_directory_) {
    for (const fs::path& directory : ListStateDirectories()) {
      if (std::ifstream(directory / kAddressFileName) >> address) addresses.push_back(address);
    }
  } else {
    std::istringstream list(target_);
    while (std::getline(list, address, ',')) addresses.push_back(address);
  }
  return addresses;
}

StatusReport RunLocator::ReadStatusFromDisk() const {
  StatusReport report;
  RunStatus& run = report.run;
  const Config config = ReadConfig(fs::path(target_) / kResolvedConfigName, {});
  run.final_step = Step(config.definition.training.steps);
  for (const fs::path& directory : ListStateDirectories()) {
    try {
      const StoreReader reader(GetPosixFileSystem(), directory);
      if (const auto metadata = reader.ReadMetadata()) run.run_id = metadata->run_id;
      const std::vector<CommitRecord> commits = reader.ReadCommits(report.GetCommittedStep() + 1);
      if (!commits.empty()) run.last_commit = commits.back();
    } catch (const Error&) {
      // Other workers hold the same commits.
    }
  }
  run.phase = report.GetCommittedStep() == run.final_step ? "finished" : "not_running";
  return report;
}

}  // namespace farpipe
