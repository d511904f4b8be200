#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "monitor/worker_client.h"

namespace farpipe {

// The file of a state directory that holds the address at which its worker can be reached locally.
inline constexpr const char* kAddressFileName = "address";

// Returns what the files of `launch` or of a worker say, in phase "finished" or "not_running".
StatusReport ReadStatusFromDisk(const std::filesystem::path& directory);

// Finds a worker of a run that answers.
class RunLocator {
 public:
  // `target` is the output directory of `launch`, a worker's state directory, or comma-separated
  // addresses. An empty `secret_file` means the one in the output directory. Throws Error.
  RunLocator(const std::string& target, const std::filesystem::path& secret_file);
  RunLocator(std::string address, WorkerClient client)
      : target_(std::move(address)), client_(std::move(client)) {}

  struct Answer {
    std::string address;
    StatusDocument status;
  };
  // Asks the worker that answered last. If it sees trouble, asks those that it cannot reach too,
  // and returns the answer of the largest side that advances. Throws Error if none answers.
  Answer AskWorkers(std::string_view request = kStatusRequest);

  struct Contact {
    std::string address;
    StatusReport status;
  };
  // The same for clients that need equal protocol versions anyway.
  Contact FindWorker();

  // AskWorkers's status or, if no worker of a directory answers, what its files say.
  StatusDocument GetStatus(std::string_view request = kStatusRequest);

  // Ends the run on every side of a partition that the target names. Returns the last status, in
  // which the workers that no request has reached are unreachable.
  StatusDocument StopRun();

  // Those that the target names.
  std::vector<std::string> ListAddresses() const;
  const WorkerClient& client() const { return client_; }

 private:
  Answer AskWorkers(std::string_view request, std::vector<std::string> addresses);

  std::string target_;
  bool is_directory_ = false;
  WorkerClient client_;
  std::string last_address_;
};

}  // namespace farpipe
