#include "trainer/progress_line.h"

#include <fmt/core.h>

#include <chrono>
#include <cmath>
#include <utility>

#include "base/log_output.h"

namespace farpipe {
namespace {

double GetMonotonicSeconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string FormatDuration(double seconds) {
  const auto total = std::llround(seconds);
  return fmt::format("{}:{:02}:{:02}", total / 3600, total / 60 % 60, total % 60);
}

}  // namespace

ProgressLine::ProgressLine(const RunDefinition& definition)
    : step_count_(definition.training.steps), tokens_per_step_(definition.GetTokensPerStep()) {}

void ProgressLine::StartClock() { step_rate_.AddCommit(0, GetMonotonicSeconds()); }

std::string ProgressLine::FormatLine(const CommitRecord& record,
                                     std::optional<double> compression_ratio) {
  if (std::exchange(timed_step_count_, new_step_count_) < new_step_count_) {
    step_rate_.AddCommit(new_step_count_, GetMonotonicSeconds());
  }
  const std::optional<double> step_seconds = step_rate_.EstimateStepSeconds();
  std::string line = fmt::format("step {}/{}  loss {:.4f}", record.step, step_count_, record.loss);
  if (step_seconds) {
    line += fmt::format("  {:.0f} tokens/s", static_cast<double>(tokens_per_step_) / *step_seconds);
  }
  if (compression_ratio) line += fmt::format("  ratio {:.2f}x", *compression_ratio);
  if (step_seconds) {
    const auto remaining_steps = static_cast<double>(step_count_ - record.step.value());
    line += fmt::format("  {} left", FormatDuration(remaining_steps * *step_seconds));
  }
  if (record.validation_loss)
    line += fmt::format("  validation loss {:.4f}", *record.validation_loss);
  return line;
}

void ProgressLine::PrintCommit(const CommitRecord& record,
                               std::optional<double> compression_ratio) {
  LogToStdout("{}", FormatLine(record, compression_ratio));
}

void ProgressLine::PrintUncommittedStep(const CommitRecord& record) {
  LogToStdout("{}  (not saved yet)", FormatLine(record, /*compression_ratio=*/std::nullopt));
}

}  // namespace farpipe
