#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "stage/state_info.h"

namespace farpipe {

// A loss or a boundary metric that has stayed well above its best level.
struct Creep {
  std::string name;            // "loss", or a key of StateInfo::metrics.
  std::optional<Stage> stage;  // The owner of the boundary; none for the loss.
  double best_value = 0;       // The mean of the best window of steps.
  Step best_step;              // The last step of that window.
  double recent_value = 0;     // The mean of the latest steps.

  std::string FormatMessage() const;
};

// Finds slow deterioration that the noise of single steps hides. It compares means over windows
// that double as the run grows, so its memory is constant. Pure: no clock and no I/O. Not
// thread-safe.
class CreepDetector {
 public:
  // Ignores the losses up to `data_change_step`, which are those of other data.
  explicit CreepDetector(Step data_change_step = Step(0));

  // Both ignore a step that is not newer than the last one of its series. Steps may be missing.
  void AddLoss(Step step, double loss);
  void AddMetrics(Stage stage, Step step, const std::map<std::string, double>& metrics);

  // What is above its best level now. An entry disappears when its series recovers.
  std::vector<Creep> ListCreep() const;

 private:
  struct Window {
    double count = 0;
    double sum = 0;
    double square_sum = 0;
    Step last_step;

    void Add(const Window& other);
    double GetMean() const { return sum / count; }
    double ComputeVarianceOfMean() const;
  };

  struct Series {
    std::vector<Window> windows;  // Complete ones, oldest first.
    Window open_window;
    double window_size = 50;
    Step last_step;

    void Add(Step step, double value);
    // Considers the windows from `first_index` on. Returns the best and the latest level, if the
    // latest is higher by more than `tolerance` times the best, and by more than their noise.
    std::optional<std::pair<Window, Window>> FindRise(size_t first_index, double tolerance) const;
  };

  Series loss_;
  std::map<std::pair<Stage, std::string>, Series> metrics_;
};

}  // namespace farpipe
