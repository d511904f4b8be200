#include "base/log_output.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "base/job_thread.h"
#include "base/terminal_text.h"
#include "base/text_file.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kWriteTimeout{500};
constexpr std::chrono::seconds kFlushTimeout{2};
constexpr int kMaxQueuedLineCount = 10'000;

class LogWriter {
 public:
  void WriteLine(int descriptor, std::string line) {
    if (queued_count_ >= kMaxQueuedLineCount) {
      ++dropped_count_;
      return;
    }
    if (const int64_t count = dropped_count_.exchange(0)) {
      line.insert(0, fmt::format("farpipe: warning: {} unread lines were dropped\n", count));
    }
    const bool was_idle = queued_count_++ == 0;
    thread_.Submit([this, descriptor, line = std::move(line)] {
      WriteToDescriptor(descriptor, line);
      --queued_count_;
    });
    // Keeps the order between the streams, unless this one blocks.
    if (was_idle) WaitUntilIdle(kWriteTimeout);
  }

  void WaitUntilIdle(Clock::duration timeout) { thread_.WaitUntilIdle(Clock::now() + timeout); }

 private:
  std::atomic<int> queued_count_ = 0;
  std::atomic<int64_t> dropped_count_ = 0;
  JobThread thread_{"log"};
};

// Indexed by LogStream. Never destroyed, because a thread may be blocked at the exit.
using LogWriters = std::array<LogWriter, 2>;
std::atomic<LogWriters*> log_writers = nullptr;

}  // namespace

void WriteLogLine(LogStream stream, std::string line) {
  const int descriptor = stream == LogStream::kStdout ? STDOUT_FILENO : STDERR_FILENO;
  line = EscapeControlCharacters(line) + '\n';
  if (LogWriters* const writers = log_writers) {
    writers->at(static_cast<size_t>(stream)).WriteLine(descriptor, std::move(line));
  } else {
    WriteToDescriptor(descriptor, line);
  }
}

void IgnoreWriteSignals() {
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

void StartLogThreads() {
  static auto* const writers = new LogWriters;
  log_writers = writers;
}

void FlushLogLines() {
  if (LogWriters* const writers = log_writers) {
    for (LogWriter& writer : *writers) writer.WaitUntilIdle(kFlushTimeout);
  }
}

}  // namespace farpipe
