#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace farpipe {

struct ProcessOptions {
  std::vector<std::string> arguments;    // The first is the program, which is searched in PATH.
  std::vector<std::string> environment;  // NAME=VALUE entries that override the inherited ones.
  std::vector<int> cores;                // The affinity mask; empty inherits it.
  int output_descriptor = -1;            // Replaces stdout and stderr unless negative.
  std::vector<int> inherited_descriptors;
  int nice_increment = 0;
  // Also those without FD_CLOEXEC, such as a worker's locks. The standard streams stay open.
  bool closes_other_descriptors = false;
};

struct ExitStatus {
  int exit_code = 0;  // Meaningful if `signal_number` is 0.
  int signal_number = 0;
};

// A child that leads its own process group and never outlives the thread that created it: the
// kernel kills it, even while it is stopped, if this process dies.
class ChildProcess {
 public:
  // If the program cannot be executed, the child reports it and exits with 127.
  explicit ChildProcess(const ProcessOptions& options);
  // Runs `function` in a forked copy of this process, which must have only one thread.
  explicit ChildProcess(const std::function<int()>& function);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Kills the group and reaps the child. Until then, `pid` is not reused.
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  void Kill() const;
  void Terminate() const;  // Sends SIGTERM.
  // Returns nothing while the child is alive.
  std::optional<ExitStatus> PollExitStatus() const;
  ExitStatus WaitForExit() const;
  // Also returns if the child has exited.
  void WaitUntilStopped() const;

 private:
  void Fork(const std::function<int()>& function);
  // Leaves the child unreaped.
  std::optional<ExitStatus> WaitForStatus(int wait_flags) const;

  pid_t pid_ = 0;
};

}  // namespace farpipe
