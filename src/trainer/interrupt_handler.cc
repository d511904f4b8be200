#include "trainer/interrupt_handler.h"

#include <csignal>
#include <ctime>
#include <utility>

#include "base/log_output.h"
#include "trainer/signal_exit.h"

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
// After the signal, a step counts as stalled after this many steps' time plus the margin.
constexpr int kStallStepCount = 4;
constexpr std::chrono::seconds kStallMargin{10};
// The duration of the first step is unknown, so it counts as stalled once the process uses less CPU
// time than this within the margin.
constexpr std::clock_t kMinCpuTime = CLOCKS_PER_SEC / 5;

std::atomic<bool> is_interrupted = false;

}  // namespace

InterruptHandler::InterruptHandler(std::function<void()> save) : save_(std::move(save)) {
  struct sigaction action {};
  action.sa_handler = [](int signal_number) {
    if (is_interrupted.exchange(true)) ExitBySignal(signal_number);
  };
  action.sa_flags = SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  // Without a further thread, the call is deferred, and only a second signal ends a stall.
  waiter_ =
      std::async(std::launch::async | std::launch::deferred, &InterruptHandler::WaitForStall, this);
}

InterruptHandler::~InterruptHandler() {
  destruction_.set_value();
  waiter_.wait();
}

bool InterruptHandler::FinishStep() {
  const Clock::time_point now = Clock::now();
  step_duration_ = now - std::exchange(step_start_time_, now);
  return is_stopping_ = is_interrupted.load();
}

void InterruptHandler::WaitForStall() {
  const auto waits_in_full = [&](Clock::duration timeout) {
    return is_destroyed_.wait_for(timeout) == std::future_status::timeout;
  };
  while (!is_interrupted) {
    if (!waits_in_full(kPollInterval)) return;
  }
  for (bool is_stalled = false; !is_stalled;) {
    const Clock::duration step_duration = step_duration_;
    const std::clock_t cpu_time = std::clock();
    if (!waits_in_full(kStallStepCount * step_duration + kStallMargin) || is_stopping_) return;
    is_stalled = step_duration != Clock::duration::zero() || std::clock() - cpu_time < kMinCpuTime;
  }
  try {
    save_();
  } catch (const std::exception& error) {
    LogToStderr("farpipe: error: {}", error.what());
  }
  FlushLogLines();
  ExitBySignal(SIGINT);
}

}  // namespace farpipe
