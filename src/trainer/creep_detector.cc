#include "trainer/creep_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace farpipe {
namespace {

constexpr size_t kMaxWindowCount = 32;
constexpr double kStandardErrorCount = 4;
constexpr double kLossTolerance = 0.01;
// A boundary's errors rise while the model learns, so a metric counts only if it doubles within the
// second half of the run.
constexpr double kMetricTolerance = 1;

}  // namespace

std::string Creep::FormatMessage() const {
  return fmt::format("{} has crept up to {:.4g} from its best of {:.4g} near step {}",
                     stage ? fmt::format("{} of boundary {}", name, *stage) : "the training loss",
                     recent_value, best_value, best_step);
}

void CreepDetector::Window::Add(const Window& other) {
  count += other.count;
  sum += other.sum;
  square_sum += other.square_sum;
  last_step = other.last_step;
}

double CreepDetector::Window::ComputeVarianceOfMean() const {
  return std::max(square_sum / count - GetMean() * GetMean(), 0.0) / count;
}

void CreepDetector::Series::Add(Step step, double value) {
  if (step <= last_step) return;
  last_step = step;
  open_window.Add({1, value, value * value, step});
  if (open_window.count < window_size) return;
  windows.push_back(std::exchange(open_window, {}));
  if (windows.size() < kMaxWindowCount) return;
  for (size_t index = 0; index < kMaxWindowCount / 2; ++index) {
    windows[index] = windows[2 * index];
    windows[index].Add(windows[2 * index + 1]);
  }
  windows.resize(kMaxWindowCount / 2);
  window_size *= 2;
}

const CreepDetector::Window* CreepDetector::Series::FindBetterWindow(size_t first_index,
                                                                     double tolerance) const {
  if (windows.size() < first_index + 3) return nullptr;
  const std::span candidates = std::span(windows).subspan(first_index);
  const Window& best = *std::ranges::min_element(candidates, {}, &Window::GetMean);
  const bool has_crept = std::ranges::all_of(candidates.last(2), [&](const Window& window) {
    const double noise = std::sqrt(window.ComputeVarianceOfMean() + best.ComputeVarianceOfMean());
    return window.GetMean() > best.GetMean() * (1 + tolerance) + kStandardErrorCount * noise;
  });
  return has_crept ? &best : nullptr;
}

void CreepDetector::AddLoss(Step step, double loss) { loss_.Add(step, loss); }

void CreepDetector::AddMetrics(Stage stage, Step step,
                               const std::map<std::string, double>& metrics) {
  for (const auto& [name, value] : metrics) {
    if (name.ends_with("_error")) metrics_[{stage, name}].Add(step, value);
  }
}

std::vector<Creep> CreepDetector::ListCreep() const {
  std::vector<Creep> list;
  const auto check_series = [&](const Series& series, const std::string& name,
                                std::optional<Stage> stage) {
    const Window* best = stage
                             ? series.FindBetterWindow(series.windows.size() / 2, kMetricTolerance)
                             : series.FindBetterWindow(0, kLossTolerance);
    if (best == nullptr) return;
    list.push_back(
        {name, stage, best->GetMean(), best->last_step, series.windows.back().GetMean()});
  };
  check_series(loss_, "loss", std::nullopt);
  for (const auto& [key, series] : metrics_) check_series(series, key.second, key.first);
  return list;
}

}  // namespace farpipe
