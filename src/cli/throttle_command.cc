#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <climits>
#include <csignal>
#include <memory>

#include "base/child_process.h"
#include "cli/commands.h"
#include "launcher/core_reservation.h"
#include "launcher/speed_limiter.h"

namespace farpipe {
namespace {

struct ThrottleOptions {
  double speed = 1;
  int core_count = 1;
  pid_t process_group = 0;
  std::vector<std::string> arguments;
};

std::atomic<pid_t> child_process_group = 0;

void ForwardSignal(int signal_number) {
  if (const pid_t process_group = child_process_group) killpg(process_group, signal_number);
}

// The child leads its own process group, so the terminal's signals do not reach it.
ExitStatus ForwardSignalsUntilExit(const ChildProcess& child) {
  child_process_group = child.pid();
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2}) {
    std::signal(signal_number, ForwardSignal);
  }
  const ExitStatus status = child.WaitForExit();
  child_process_group = 0;
  return status;
}

// Returns the exit code that a shell would report.
int RunThrottled(const ThrottleOptions& options) {
  const CoreReservation reservation(options.core_count);
  const ChildProcess child({.arguments = options.arguments, .cores = reservation.cores()});
  const SpeedLimiter limiter(child.pid(), options.speed);
  const ExitStatus status = ForwardSignalsUntilExit(child);
  return status.signal_number == 0 ? status.exit_code : 128 + status.signal_number;
}

}  // namespace

// Only `launch` runs it, and an empty group hides it from --help.
void AddLimitSpeedCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(kLimitSpeedCommand)->group("");
  const auto options = std::make_shared<ThrottleOptions>();
  command.add_option("GROUP", options->process_group)->check(CLI::Range(2, INT_MAX))->required();
  command.add_option("SPEED", options->speed)->check(CLI::PositiveNumber)->required();
  command.callback([options] {
    const SpeedLimiter limiter(options->process_group, options->speed);
    while (true) pause();
  });
}

void AddThrottleCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "throttle", "Runs any program at the speed that `launch` would impose on a worker");
  command.footer("Example:\n  farpipe throttle --speed 0.5 -- python3 train.py --steps 10");
  const auto options = std::make_shared<ThrottleOptions>();
  command.add_option("--speed", options->speed, "The fraction of the time that the program runs")
      ->check(CLI::Range(0.01, 1.0))
      ->capture_default_str();
  command
      .add_option("--cores", options->core_count,
                  "Cores to pin the program to, if that many are free; 0 does not pin")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command.add_option("PROGRAM", options->arguments, "The program and its arguments, after --")
      ->required();
  command.callback([options] {
    if (const int exit_code = RunThrottled(*options)) throw CLI::RuntimeError(exit_code);
  });
}

}  // namespace farpipe
