#pragma once

#include <csignal>
#include <cstdlib>

namespace farpipe {

// Ends the process by the default action of `signal_number`. Linux discards that signal for process
// 1 of a container, which exits with the shell's status for it instead. Async-signal-safe.
[[noreturn]] inline void ExitBySignal(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  // A handler runs with its signal blocked.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(signal_number);
  std::_Exit(128 + signal_number);
}

}  // namespace farpipe
