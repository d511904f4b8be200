#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "status/fork_summary.h"

namespace farpipe {

// Follows a commits.jsonl, for the curves of the status page.
class CommitHistory {
 public:
  explicit CommitHistory(std::filesystem::path path) : path_(std::move(path)) {}

  // Reads the new lines, and returns "loss", "validation_loss" and "tokens_per_second" as arrays of
  // [step, value]. Consecutive steps are averaged to give at most `max_point_count` points. `line`
  // is not empty, and gives the size of each step.
  nlohmann::json ReadCurves(size_t max_point_count, const std::vector<ForkSummary>& line);

 private:
  struct Commit {
    double loss;
    double time;
  };

  void ReadNewLines();
  using Point = std::pair<size_t, double>;
  // For the commits from index `begin` up to `limit`, which one run computed.
  std::vector<Point> ComputeGoodputCurve(size_t begin, size_t limit, int64_t tokens_per_step,
                                         size_t min_step_count) const;

  std::filesystem::path path_;
  size_t read_bytes_ = 0;
  std::string last_line_;        // The end of those bytes.
  std::vector<Commit> commits_;  // From step 1.
  std::vector<Point> validation_losses_;
};

}  // namespace farpipe
