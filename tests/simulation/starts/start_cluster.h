#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "worker/conflict_tracker.h"
#include "worker/run_selector.h"

namespace farpipe::simulation {

// A worker's name is also its address.
struct StartArguments {
  int stage = 0;
  std::vector<std::string> join_addresses;
  std::vector<std::string> overrides;
  uint64_t data_index = 0;  // Workers with equal values have the same data.
  bool is_resume_only = false;
  bool has_other_protocol_version = false;
};

// Runs the real RunSelector, ConflictTracker and argument check of each worker under a seeded clock
// and network. A node is reduced to its sessions and its committed step.
class StartCluster {
 public:
  struct Process {
    StartArguments arguments;
    uint64_t incarnation = 0;
    Time start_time;
    Time data_time;  // When its data is open.
    RunIdentity run;
    RunSelector selector;
    ConflictTracker conflicts;
    bool has_data = false;
    bool is_running = false;
    std::set<std::string> sessions;
    std::set<std::string> dialled_addresses;   // With a handshake in progress.
    std::set<std::string> answered_addresses;  // That have sent a hello, or are its own.
  };
  struct Machine {
    RunHistory history;  // This and the next two are its state directory.
    Step committed_step;
    Time first_commit_time;
    std::optional<Process> process;
    int partition_index = 0;
    std::string exit_error;
    int handshake_count = 0;   // Of the dials that it has accepted.
    int connection_count = 0;  // A dial has one or two.
    Time handshake_end_time;   // Of the last one in its queue.
    bool accepts_connections = true;
  };

  // A machine needs `handshake_duration` for each connection that it accepts, one after the other.
  explicit StartCluster(uint64_t seed, Duration handshake_duration = {})
      : random_(seed), handshake_duration_(handshake_duration) {}

  // Returns the record of a new run, or of a fork of `history`.
  static RunRecord CreateRun(const std::vector<std::string>& overrides, uint64_t data_index,
                             const RunHistory& history = {});

  // Ends the machine's previous process.
  void StartWorker(const std::string& name, const StartArguments& arguments);
  void KillWorker(const std::string& name);
  void WipeMachine(const std::string& name);
  // As `farpipe fork` does for one worker. Returns whether it has accepted.
  bool RequestFork(const std::string& name, const RunHistory& history);
  // As if a stage had no worker.
  void PreventCommits() { commits_steps_ = false; }
  // Calls `check` after each tick.
  void RunFor(
      Duration duration, const std::function<void()>& check = [] {});

  std::map<std::string, Machine>& machines() { return machines_; }
  bool IsRunning(const std::string& name);
  Time now() const { return now_; }
  size_t DrawBelow(size_t bound) { return random_() % bound; }
  // The workers that have refused their arguments before all their join addresses had answered.
  const std::set<std::string>& early_refusals() const { return early_refusals_; }

 private:
  void StartProcess(const std::string& name, StartArguments arguments, bool is_new_run);
  void AdvanceWorker(const std::string& name);
  void SelectAction(const std::string& name);
  Hello CreateHello(const std::string& name);
  // Returns why the worker opens no session, or an empty string. It may restart.
  std::string DeliverHello(const std::string& name, const Hello& hello, bool is_dialled);
  void DialAddress(const std::string& name, const std::string& address);
  // Calls `event` once `address` has made the handshakes of `count` connections.
  void QueueHandshakes(const std::string& address, int count, std::function<void()> event);
  void AcceptDial(const Hello& hello, const std::string& address);
  // The client's timeout ends at `deadline`, and the server may delay its hello until
  // `answer_time`.
  void AnswerDial(const Hello& hello, const std::string& address, Time deadline, Time answer_time);
  void OpenSession(const Hello& hello, const Hello& answer, bool is_accepted);
  void FailDial(const Hello& dialler, const std::string& address, ConnectFailure failure,
                const std::string& reason);
  // Null if the process that sent `hello` has ended.
  Process* FindSender(const Hello& hello);
  bool AreConnected(const std::string& first, const std::string& second);
  void ScheduleEvent(Duration max_delay, std::function<void()> event);

  std::mt19937_64 random_;
  Duration handshake_duration_;
  Time now_ = std::chrono::hours(24);
  bool commits_steps_ = true;
  uint64_t process_count_ = 0;
  std::map<std::string, Machine> machines_;
  std::multimap<Time, std::function<void()>> events_;
  std::set<std::string> early_refusals_;
};

}  // namespace farpipe::simulation
