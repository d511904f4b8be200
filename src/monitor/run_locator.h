#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "monitor/worker_client.h"

namespace farpipe {

// The file of a state directory that holds the address at which its worker can be reached locally.
inline constexpr const char* kAddressFileName = "address";

// Finds a worker of a run that answers.
class RunLocator {
 public:
  // `target` is the output directory of `launch`, a worker's state directory, or comma-separated
  // addresses. An empty `secret_file` means the one in the output directory. Throws Error.
  RunLocator(const std::string& target, const std::filesystem::path& secret_file);

  struct Contact {
    std::string address;
    StatusReport status;
  };
  // Asks the workers in turn, starting with the one that answered last, and prefers one that has
  // joined the run. Throws Error if none answers.
  Contact FindWorker();

  // FindWorker's status or, if no worker of a directory answers, what its files say.
  StatusReport GetStatus();

  const WorkerClient& client() const { return client_; }

 private:
  std::vector<std::filesystem::path> ListStateDirectories() const;
  std::vector<std::string> ListAddresses() const;
  StatusReport ReadStatusFromDisk() const;

  std::string target_;
  bool is_directory_;
  WorkerClient client_;
  std::string last_address_;
};

}  // namespace farpipe
