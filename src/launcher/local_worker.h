#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/child_process.h"
#include "base/failure.h"
#include "base/file_descriptor.h"
#include "config/config.h"
#include "worker/report.h"

namespace farpipe {

// The file in a worker's state directory that receives its stdout and stderr.
inline constexpr const char* kWorkerOutputName = "output.log";

// Supervises the successive processes of one worker on this machine. Not thread-safe.
class LocalWorker {
 public:
  enum class State : uint8_t {
    kDown,  // Not started, killed by a fault, or exited without a restart.
    kRunning,
    kRestarting,  // Exited, and waits for its restart.
    kEnded,       // The run is finished or was stopped.
    kFailed,      // Exited with an error that a restart would repeat.
  };

  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual std::vector<std::string> BuildCommandLine(const LocalWorker& worker) = 0;
    // `previous` is the process's last report, or empty for its first.
    virtual void OnReport(const LocalWorker& worker, const WorkerReport& previous,
                          const WorkerReport& report) = 0;
    // The process exited, other than by Stop, and the worker is in its new state.
    virtual void OnExit(const LocalWorker& worker) = 0;
  };

  struct Options {
    WorkerConfig config;
    std::filesystem::path directory;
    std::string proxy_token;
    bool restarts = true;
    bool pins_cores = true;  // If enough cores are free when a process starts.
    int nice_increment = 0;
    bool has_fault_schedule = false;
  };

  LocalWorker(asio::io_context& io_context, Options options, Delegate& delegate);
  ~LocalWorker();

  // Starts a process unless one is running.
  void Start();
  // Sends SIGKILL. The exit is handled like any other.
  void Kill() const;
  // Sends SIGTERM once. Unless it `restarts`, the worker stays down after its exit.
  void Drain(bool restarts);
  // Kills and reaps the process, and cancels its restart.
  void Stop();
  // To be called after each SIGCHLD.
  void PollExit();

  // A pause lasts until it is lifted or the process exits.
  void SetPaused(bool is_paused);
  // These three outlast restarts. A full disk fails every write to a file, through RLIMIT_FSIZE.
  void SetDiskFull(bool is_full);
  void SetDiskDelay(double delay_seconds);
  void RequestWrongCodecMessage();
  void SetSpeed(double speed);
  // Calls `function` while every thread of the process, if there is one, is stopped.
  void RunWhileStopped(const std::function<void()>& function);

  const WorkerConfig& config() const { return options_.config; }
  const std::filesystem::path& directory() const { return options_.directory; }
  State state() const { return state_; }
  bool IsActive() const { return state_ == State::kRunning || state_ == State::kRestarting; }
  bool is_pinned() const { return is_pinned_; }
  int start_count() const { return start_count_; }
  // Says how the last process exited.
  const std::string& exit_description() const { return exit_description_; }
  // Empty while it runs, or if a signal ended it.
  std::optional<int> exit_code() const { return exit_code_; }
  FailureKind failure_kind() const { return failure_kind_; }

 private:
  struct Process;

  void WaitForReports();
  // Returns false at the end of the stream.
  bool ReadReports();
  void HandleExit(ExitStatus status, bool has_progressed);
  void ApplySpeed();

  asio::io_context& io_context_;
  Options options_;
  Delegate& delegate_;
  asio::steady_timer restart_timer_;
  std::unique_ptr<Process> process_;
  State state_ = State::kDown;
  const FileDescriptor fault_file_;
  bool is_disk_full_ = false;
  bool is_pinned_ = false;
  int start_count_ = 0;
  int crash_count_ = 0;  // Since the last process that made progress.
  std::string exit_description_;
  std::optional<int> exit_code_;
  FailureKind failure_kind_ = FailureKind::kOther;
};

}  // namespace farpipe
