#include "base/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/file_descriptor.h"

namespace farpipe {
namespace {

constexpr int kCannotExecuteExitCode = 127;

std::vector<char*> GetPointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  return pointers;
}

}  // namespace

ChildProcess::ChildProcess(const ProcessOptions& options) {
  // Other threads may hold the allocator's locks at the fork, so everything is allocated here.
  std::vector<char*> arguments = GetPointers(options.arguments);
  arguments.push_back(nullptr);
  std::vector<char*> environment = GetPointers(options.environment);  // getenv takes the first.
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (const int core : options.cores) CPU_SET(core, &cores);
  const std::string failure_message =
      fmt::format("farpipe: error: cannot execute {}\n", options.arguments.at(0));

  // Both sides set the affinity, so it holds whichever runs first.
  const auto set_affinity = [&](pid_t process) {
    if (!options.cores.empty()) sched_setaffinity(process, sizeof cores, &cores);
  };
  Fork([&] {
    set_affinity(0);
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + options.nice_increment);
    if (options.output_descriptor >= 0) {
      dup2(options.output_descriptor, STDOUT_FILENO);
      dup2(options.output_descriptor, STDERR_FILENO);
    }
    if (options.closes_other_descriptors) close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    for (const int descriptor : options.inherited_descriptors) fcntl(descriptor, F_SETFD, 0);
    execvpe(arguments[0], arguments.data(), environment.data());
    [[maybe_unused]] const ssize_t written_bytes =
        write(STDERR_FILENO, failure_message.data(), failure_message.size());
    return kCannotExecuteExitCode;
  });
  set_affinity(pid_);
}

ChildProcess::ChildProcess(const std::function<int()>& function) { Fork(function); }

void ChildProcess::Fork(const std::function<int()>& function) {
  const pid_t parent = getpid();
  pid_ = CheckSystemCall(fork(), "start a process");
  // Both sides create the group, so it exists whichever runs first.
  setpgid(pid_, pid_);
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  _exit(getppid() == parent ? function() : 1);
}

ChildProcess::~ChildProcess() {
  Kill();
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::Kill() const { killpg(pid_, SIGKILL); }

void ChildProcess::Terminate() const { kill(pid_, SIGTERM); }

std::optional<ExitStatus> ChildProcess::PollExitStatus() const { return WaitForStatus(WNOHANG); }

ExitStatus ChildProcess::WaitForExit() const { return WaitForStatus(0).value(); }

void ChildProcess::WaitUntilStopped() const { WaitForStatus(WSTOPPED); }

std::optional<ExitStatus> ChildProcess::WaitForStatus(int wait_flags) const {
  siginfo_t information{};
  CheckSystemCall(
      TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &information, WEXITED | WNOWAIT | wait_flags)),
      "wait for a process");
  if (information.si_pid == 0) return std::nullopt;
  if (information.si_code == CLD_EXITED) return ExitStatus{.exit_code = information.si_status};
  return ExitStatus{.signal_number = information.si_status};
}

}  // namespace farpipe
