#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace farpipe {

// Follows a commits.jsonl, for the curves of the status page.
class CommitHistory {
 public:
  CommitHistory(std::filesystem::path path, int64_t tokens_per_step);

  // Reads the new lines, and returns "loss", "validation_loss" and "tokens_per_second" as arrays of
  // [step, value]. Consecutive steps are averaged to give at most `max_point_count` points.
  nlohmann::json ReadCurves(size_t max_point_count);

 private:
  struct Commit {
    double loss;
    double time;
  };

  void ReadNewLines();
  nlohmann::json ComputeGoodputCurve(size_t min_step_count) const;

  std::filesystem::path path_;
  int64_t tokens_per_step_;
  size_t read_bytes_ = 0;
  std::string last_line_;        // The end of those bytes.
  std::vector<Commit> commits_;  // From step 1.
  std::vector<std::pair<size_t, double>> validation_losses_;
};

}  // namespace farpipe
