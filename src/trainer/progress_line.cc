#include "trainer/progress_line.h"

#include <fmt/core.h>

#include <cmath>
#include <cstdio>
#include <string>

namespace farpipe {
namespace {

constexpr size_t kRateWindowCommits = 10;

std::string FormatDuration(double seconds) {
  const auto total = std::llround(seconds);
  return fmt::format("{}:{:02}:{:02}", total / 3600, total / 60 % 60, total % 60);
}

}  // namespace

ProgressLine::ProgressLine(const RunDefinition& definition)
    : step_count_(definition.training.steps),
      tokens_per_step_(definition.GetTokensPerStep()),
      recent_times_{{0, Clock::now()}} {}

void ProgressLine::PrintCommit(const CommitRecord& record, int64_t new_step_count,
                               std::optional<double> compression_ratio) {
  recent_times_.emplace_back(recent_times_.back().first + new_step_count, Clock::now());
  if (recent_times_.size() > kRateWindowCommits + 1) recent_times_.pop_front();
  const auto& [first_count, first_time] = recent_times_.front();
  const auto& [last_count, last_time] = recent_times_.back();
  const std::chrono::duration<double> window = last_time - first_time;
  const double step_seconds = window.count() / static_cast<double>(last_count - first_count);

  std::string line =
      fmt::format("step {}/{}  loss {:.4f}  {:.0f} tokens/s", record.step, step_count_, record.loss,
                  static_cast<double>(tokens_per_step_) / step_seconds);
  if (compression_ratio) line += fmt::format("  ratio {:.2f}x", *compression_ratio);
  const auto remaining_steps = static_cast<double>(step_count_ - record.step.value());
  line += fmt::format("  {} left", FormatDuration(remaining_steps * step_seconds));
  if (record.validation_loss)
    line += fmt::format("  validation loss {:.4f}", *record.validation_loss);
  std::puts(line.c_str());
  std::fflush(stdout);
}

}  // namespace farpipe
