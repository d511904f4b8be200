#include "simulation/scale_table.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "kernels/thread_pool.h"
#include "simulation/scale_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kReferenceWorkerCount = 24;

struct Column {
  int worker_count = 0;
  SteadyState steady;
  FaultGaps gaps;
  SteadyState fixed_batch;
};

std::string FormatDistribution(const Distribution& distribution, double unit) {
  return fmt::format("{:.0f} / {:.0f}", distribution.median / unit, distribution.maximum / unit);
}

// Returns pairs of a row's title and the cell of `column`.
std::vector<std::pair<std::string, std::string>> FormatCells(const Column& column,
                                                             const Column& reference) {
  const SteadyState& steady = column.steady;
  const auto format_seconds = [](double seconds) { return fmt::format("{:.2f}", seconds); };
  const auto format_steps = [&](double seconds) {
    return fmt::format("{:.2f}", seconds / steady.step_seconds);
  };
  const double goodput_ratio = steady.goodput_per_speed / reference.steady.goodput_per_speed;
  return {
      {"workers", std::to_string(column.worker_count)},
      {"---", "---"},
      {"step, s", format_seconds(steady.step_seconds)},
      {"goodput per unit of speed", fmt::format("{:.0f}%", 100 * goodput_ratio)},
      {"first commit, s", format_seconds(steady.first_commit_seconds)},
      {"sessions, median / maximum", FormatDistribution(steady.session_count, 1)},
      {"sessions opened per worker and step", fmt::format("{:.1f}", steady.opened_session_count)},
      {"peak sessions with start and faults, all / older than 1 s",
       fmt::format("{} / {}", column.gaps.session_counts.peak,
                   column.gaps.session_counts.lasting_peak)},
      {"control kB/s, median / maximum", FormatDistribution(steady.control_bytes_per_second, 1e3)},
      {"heap kB, median / maximum", FormatDistribution(steady.heap_bytes, 1e3)},
      {"busiest link, MB/s", fmt::format("{:.1f}", steady.link_bytes_per_second / 1e6)},
      {"most control on a link, kB/s",
       fmt::format("{:.0f}", steady.link_control_bytes_per_second / 1e3)},
      {"a site at half speed, steps", format_steps(steady.slow_site_seconds)},
      {"commit gap, 10% killed, steps", format_steps(column.gaps.kill_seconds)},
      {"commit gap, 10% join, steps", format_steps(column.gaps.join_seconds)},
      {"commit gap, a site cut off, steps", format_steps(column.gaps.isolation_seconds)},
      {fmt::format("step with {} microbatches, s", kFixedMicrobatchCount),
       format_seconds(column.fixed_batch.step_seconds)}};
}

}  // namespace

std::string TabulateScale(const ScaleShape& base_shape, std::vector<int> worker_counts,
                          int thread_count) {
  worker_counts.push_back(kReferenceWorkerCount);
  std::sort(worker_counts.begin(), worker_counts.end());
  worker_counts.erase(std::unique(worker_counts.begin(), worker_counts.end()), worker_counts.end());
  std::vector<Column> columns;
  columns.reserve(worker_counts.size());
  for (const int worker_count : worker_counts) columns.push_back({worker_count});
  // The longest runs start first.
  ThreadPool(thread_count).ParallelFor(3 * columns.size(), [&](size_t index) {
    Column& column = columns[columns.size() - 1 - index / 3];
    ScaleShape shape{.worker_count = column.worker_count,
                     .seed = base_shape.seed,
                     .task_factor = base_shape.task_factor,
                     .max_first_dial_delay = base_shape.max_first_dial_delay};
    if (index % 3 == 0) {
      column.gaps = MeasureFaultGaps(shape);
    } else if (index % 3 == 1) {
      column.steady = MeasureSteadyState(shape);
    } else {
      shape.microbatch_count = kFixedMicrobatchCount;
      column.fixed_batch = MeasureSteadyState(shape);
    }
  });
  std::vector<std::string> rows;
  for (const Column& column : columns) {
    const auto cells = FormatCells(column, columns.front());
    for (size_t index = 0; index < cells.size(); ++index) {
      if (index == rows.size()) rows.push_back(fmt::format("| {} |", cells[index].first));
      rows[index] += fmt::format(" {} |", cells[index].second);
    }
  }
  return fmt::format("{}\n", fmt::join(rows, "\n"));
}

}  // namespace farpipe::simulation
