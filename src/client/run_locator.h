#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/worker_client.h"
#include "store/state_directories.h"

namespace farpipe {

// The file of a state directory that holds the path of its worker's --secret-file.
inline constexpr const char* kSecretPathFileName = "secret_path";

// Unlike std::filesystem::is_directory, it accepts an address list of any length.
bool IsDirectoryTarget(const std::string& target);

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
  // and returns the answer of the advancing side with the newest commit among those asked. Throws
  // Error if none answers.
  Answer AskWorkers(std::string_view request = kStatusRequest);

  struct Contact {
    std::string address;
    StatusReport status;
  };
  // Returns a worker of each side of a partition that the target names, the best first. It needs
  // equal protocol versions.
  std::vector<Contact> FindContacts();

  struct Routes {
    std::map<WorkerName, WorkerRoute> routes;
    std::map<WorkerName, std::string> errors;  // Of the workers without a route.
  };
  // Tries every worker that `contacts` list: at its own address, and then through the contact.
  // A worker that cannot start in the current run is unreachable, but answers queries.
  Routes FindRoutes(const std::vector<Contact>& contacts, bool includes_unreachable) const;

  // AskWorkers's status or, if no worker of a directory answers, what its files say.
  StatusDocument GetStatus(std::string_view request = kStatusRequest);

  // Ends the run on every side of a partition that the target names. Returns the last status, in
  // which the workers that no request has reached are unreachable. Throws Error if no worker
  // that answers has joined a run.
  StatusDocument StopRun();

  const WorkerClient& client() const { return client_; }

 private:
  // An address may belong to another process by now. The members that are set identify the right
  // one.
  struct Endpoint {
    std::string address;
    std::filesystem::path directory;
    WorkerName name;
  };

  // Those that the target names.
  std::vector<Endpoint> ListEndpoints() const;
  StatusDocument AskEndpoint(const Endpoint& endpoint, std::string_view request) const;
  // Returns one answer for each side, the best first. Throws Error if there is none. Adds the
  // addresses that neither answer nor refuse to `silent_addresses_`.
  std::vector<Answer> AskSides(std::string_view request, std::vector<Endpoint> endpoints,
                               bool needs_all_sides);
  // Returns answers of workers that can stop `side`, whose own worker has failed with `timeout`.
  std::vector<Answer> FindOtherWorkers(const Answer& side, const Error& timeout);
  // Stops `sides`, and merges their replies into `status`. Leaves
  // those in `endpoints` that must be checked again. If a worker falls silent, another of its side
  // is asked.
  void StopSides(const std::vector<Answer>& sides, std::vector<Endpoint>& endpoints,
                 StatusDocument& status);

  std::string target_;
  bool is_directory_ = false;
  WorkerClient client_;
  std::string last_address_;
  std::set<std::string> silent_addresses_;
};

}  // namespace farpipe
