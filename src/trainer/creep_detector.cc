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

auto CreepDetector::Series::FindRise(size_t first_index, double tolerance) const
    -> std::optional<std::pair<Window, Window>> {
  if (windows.size() < first_index + 3) return std::nullopt;
  const auto is_worse = [&](const Window& recent, const Window& best) {
    const double noise = std::sqrt(recent.ComputeVarianceOfMean() + best.ComputeVarianceOfMean());
    return recent.GetMean() - best.GetMean() >
           std::max(tolerance * best.GetMean(), kStandardErrorCount * noise);
  };
  const std::span candidates = std::span(windows).subspan(first_index);
  const Window& best = *std::ranges::min_element(candidates, {}, &Window::GetMean);
  if (is_worse(candidates.back(), best) && is_worse(candidates[candidates.size() - 2], best)) {
    return std::pair(best, candidates.back());
  }
  // A slower rise shows only in means over a quarter of the windows.
  const size_t length = candidates.size() / 4;
  if (length < 2) return std::nullopt;
  std::vector<Window> quarters(candidates.size() - length + 1);
  for (size_t first = 0; first < quarters.size(); ++first) {
    for (const Window& window : candidates.subspan(first, length)) quarters[first].Add(window);
  }
  const Window& best_quarter = *std::ranges::min_element(quarters, {}, &Window::GetMean);
  if (!is_worse(quarters.back(), best_quarter)) return std::nullopt;
  return std::pair(best_quarter, quarters.back());
}

CreepDetector::CreepDetector(Step data_change_step) : loss_{.last_step = data_change_step} {}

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
    const auto rise = stage ? series.FindRise(series.windows.size() / 2, kMetricTolerance)
                            : series.FindRise(0, kLossTolerance);
    if (!rise) return;
    const auto& [best, recent] = *rise;
    list.push_back({name, stage, best.GetMean(), best.last_step, recent.GetMean()});
  };
  check_series(loss_, "loss", std::nullopt);
  for (const auto& [key, series] : metrics_) check_series(series, key.second, key.first);
  return list;
}

}  // namespace farpipe
