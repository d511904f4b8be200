#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace farpipe {

// Progress and warnings, whose loss must not end or stall a run. Write errors are ignored. A
// command's result goes through stdio instead, and main() checks that. Thread-safe.

enum class LogStream : uint8_t { kStdout, kStderr };

// Appends a newline.
void WriteLogLine(LogStream stream, std::string line);

template <typename... Args>
void LogToStdout(fmt::format_string<Args...> format, Args&&... args) {
  WriteLogLine(LogStream::kStdout, fmt::format(format, std::forward<Args>(args)...));
}

template <typename... Args>
void LogToStderr(fmt::format_string<Args...> format, Args&&... args) {
  WriteLogLine(LogStream::kStderr, fmt::format(format, std::forward<Args>(args)...));
}

// Turns SIGHUP, SIGPIPE and SIGXFSZ into write errors, for child processes too.
void IgnoreWriteSignals();
// After this call, a stream that blocks no longer blocks WriteLogLine: its lines are queued, and
// dropped if the queue is full.
void StartLogThreads();
// Waits for the queued lines, with a timeout.
void FlushLogLines();

}  // namespace farpipe
