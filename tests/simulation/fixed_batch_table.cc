#include "simulation/fixed_batch_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "kernels/thread_pool.h"

namespace farpipe::simulation {
namespace {

std::string FormatCell(std::span<const SiteLoss> runs, double SiteLoss::*field) {
  std::vector<double> values;
  for (const SiteLoss& run : runs) values.push_back(run.*field);
  const auto [minimum, maximum] = std::minmax_element(values.begin(), values.end());
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  return fmt::format("{:.2f} ({:.2f} to {:.2f})", sum / static_cast<double>(values.size()),
                     *minimum, *maximum);
}

}  // namespace

std::string TabulateFixedBatch(ScaleShape shape, std::span<const int> worker_counts,
                               size_t seed_count, int thread_count) {
  shape.microbatch_count = kFixedMicrobatchCount;
  std::vector<SiteLoss> runs(worker_counts.size() * seed_count);
  ThreadPool(thread_count).ParallelFor(runs.size(), [&](size_t position) {
    // With ascending worker counts, the longest runs start first.
    const size_t index = runs.size() - 1 - position;
    ScaleShape run_shape = shape;
    run_shape.worker_count = worker_counts[index / seed_count];
    run_shape.seed += index % seed_count;
    runs[index] = MeasureSiteLoss(run_shape);
  });
  std::string table =
      "| workers | step, s | commit gap after the loss of a site, s | step without it, s |\n"
      "| --- | --- | --- | --- |\n";
  for (size_t row = 0; row < worker_counts.size(); ++row) {
    const auto row_runs = std::span(runs).subspan(row * seed_count, seed_count);
    table += fmt::format("| {} | {} | {} | {} |\n", worker_counts[row],
                         FormatCell(row_runs, &SiteLoss::earlier_step_seconds),
                         FormatCell(row_runs, &SiteLoss::gap_seconds),
                         FormatCell(row_runs, &SiteLoss::later_step_seconds));
  }
  return table;
}

}  // namespace farpipe::simulation
