#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "protocol/node.h"
#include "transport/transport.h"
#include "worker/console.h"
#include "worker/worker_options.h"

namespace farpipe {

class WorkerEndpoint;

// Ends a worker's process, or restarts it in another run: closes the sessions, sends the last
// replies, flushes the output, and chooses the exit status.
class WorkerExit {
 public:
  struct Dependencies {
    const WorkerOptions& options;
    asio::io_context& io_context;
    Transport& transport;
    Console& console;
    WorkerEndpoint& endpoint;
    // Answers the stop requests, with an error if it is not empty. Returns whether a final reply is
    // still being sent.
    std::function<bool(const std::string& error)> send_final_replies;
    // Writes the trace and, unless the process restarts, the node's reports.
    std::function<void(bool is_restart, std::chrono::milliseconds timeout)> flush_output;
    // Returns the message of a divergence with the commands that continue the run.
    std::function<std::string(const std::string& failure)> add_divergence_advice;
    // Returns false if there is no node. Otherwise its outcome follows.
    std::function<bool()> request_drain;
    std::function<std::set<WorkerName>()> list_met_workers;  // See AdoptedRun.
  };

  explicit WorkerExit(Dependencies dependencies);

  // Runs the event loop until an exit that has begun is complete. SIGINT begins one, and so
  // does SIGTERM after the node has drained. A second signal does not wait for that.
  [[noreturn]] void RunEventLoop();

  // Of these two, only the first call counts.
  void BeginExit(const NodeOutcome& outcome);
  // The node's threads cannot be stopped, so the process restarts.
  void RestartInRun(AdoptedRun run, const std::string& message);

  bool HasBegun() const { return outcome_.has_value(); }
  const std::optional<AdoptedRun>& next_run() const { return next_run_; }

 private:
  void WaitForSignal();
  void OnSignal(int signal_number);
  Task<> CloseSessions();
  [[noreturn]] void ExitProcess(NodeOutcome outcome);

  const Dependencies dependencies_;
  asio::signal_set signals_;
  int signal_number_ = 0;
  std::optional<NodeOutcome> outcome_;
  std::optional<AdoptedRun> next_run_;
  int next_listen_descriptor_ = -1;
};

}  // namespace farpipe
