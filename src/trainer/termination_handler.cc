#include "trainer/termination_handler.h"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>

#include "base/error.h"
#include "base/log_output.h"
#include "trainer/signal_exit.h"

namespace farpipe {
namespace {

// A signal handler can use only these.
sem_t wakeup;
timer_t grace_timer;
itimerspec grace_period;
std::atomic<bool> has_signal = false;

void OnSignal(int signal_number) {
  if (has_signal.exchange(true)) ExitBySignal(signal_number);
  timer_settime(grace_timer, 0, &grace_period, nullptr);
  sem_post(&wakeup);
}

void WaitForSignal(const std::function<void()>& save) {
  TEMP_FAILURE_RETRY(sem_wait(&wakeup));
  if (!has_signal) return;
  try {
    save();
  } catch (const std::exception& error) {
    LogToStderr("farpipe: error: {}", error.what());
  }
  FlushLogLines();
  ExitBySignal(SIGTERM);
}

}  // namespace

TerminationHandler::TerminationHandler(int grace_period_ms, std::function<void()> save)
    : save_(std::move(save)) {
  if (grace_period_ms == 0) return;
  sem_init(&wakeup, /*pshared=*/0, /*value=*/0);
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGTERM;
  if (timer_create(CLOCK_MONOTONIC, &event, &grace_timer) != 0) {
    throw Error("cannot create the timer of runtime.grace_period_ms: {}", std::strerror(errno));
  }
  grace_period = {.it_value = {grace_period_ms / 1000, grace_period_ms % 1000 * 1'000'000L}};
  // Without a further thread, the call is deferred, and only the timer ends the process.
  waiter_ = std::async(std::launch::async | std::launch::deferred, WaitForSignal, std::cref(save_));
  struct sigaction action {};
  action.sa_handler = OnSignal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
}

TerminationHandler::~TerminationHandler() {
  if (!waiter_.valid()) return;
  std::signal(SIGTERM, SIG_DFL);
  sem_post(&wakeup);
  waiter_.wait();
  timer_delete(grace_timer);
}

}  // namespace farpipe
