#include "monitor/commit_history.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/median.h"
#include "trainer/step_rate.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

// A step that arrives this many times faster than the preceding ones belongs to their burst.
constexpr double kBurstFactor = 100;
// More would merge into a band.
constexpr size_t kMaxValidationPointCount = 40;

}  // namespace

Json CommitHistory::ReadCurves(size_t max_point_count, const std::vector<ForkSummary>& line) {
  ReadNewLines();
  Json losses = Json::array();
  const size_t steps_per_point = commits_.size() / max_point_count + 1;
  for (size_t begin = 0; begin < commits_.size(); begin += steps_per_point) {
    const size_t end = std::min(begin + steps_per_point, commits_.size());
    double loss_sum = 0;
    for (size_t index = begin; index < end; ++index) loss_sum += commits_[index].loss;
    losses.push_back({end, loss_sum / static_cast<double>(end - begin)});
  }
  Json validation_losses = Json::array();
  const size_t count = validation_losses_.size();
  const size_t stride = count / kMaxValidationPointCount + 1;
  for (size_t index = (count - 1) % stride; index < count; index += stride) {
    validation_losses.push_back(validation_losses_[index]);
  }
  Json goodputs = Json::array();
  for (size_t index = 0; index < line.size(); ++index) {
    const size_t limit = index + 1 < line.size() ? line[index + 1].fork_step.value() : SIZE_MAX;
    for (const Point& point :
         ComputeGoodputCurve(line[index].fork_step.value(), std::min(limit, commits_.size()),
                             line[index].tokens_per_step, steps_per_point)) {
      goodputs.push_back(point);
    }
  }
  return {
      {"loss", losses}, {"validation_loss", validation_losses}, {"tokens_per_second", goodputs}};
}

// A point ends with the last step of a burst, so its time is that of all its steps.
std::vector<CommitHistory::Point> CommitHistory::ComputeGoodputCurve(size_t begin, size_t limit,
                                                                     int64_t tokens_per_step,
                                                                     size_t min_step_count) const {
  std::vector<Point> points;
  for (size_t end = begin + 1; end < limit; ++end) {
    const double seconds = commits_[end].time - commits_[begin].time;
    const double step_seconds = seconds / static_cast<double>(end - begin);
    if (seconds < 0) begin = end;  // The wall clock was set back.
    if (seconds < StepRate::kMinIntervalSeconds || end - begin < min_step_count) continue;
    if (end + 1 < limit &&
        commits_[end + 1].time - commits_[end].time < step_seconds / kBurstFactor) {
      continue;
    }
    points.emplace_back(end + 1, static_cast<double>(tokens_per_step) / step_seconds);
    begin = end;
  }
  // Lines that were copied from a commit log have the time of the copy.
  const double max_goodput = StepRate::kOutlierFactor * ComputeLowerMedian(points, &Point::second);
  std::erase_if(points, [&](const Point& point) { return point.second > max_goodput; });
  return points;
}

void CommitHistory::ReadNewLines() {
  std::ifstream file(path_, std::ios::binary);
  // A fork replaces the file by one that has the same beginning, and may be shorter or longer.
  std::string stored_line;
  file.seekg(static_cast<std::streamoff>(read_bytes_ - last_line_.size()));
  if (!last_line_.empty() &&
      (!std::getline(file, stored_line) || stored_line + "\n" != last_line_)) {
    *this = CommitHistory(path_);
    file.clear();
    file.seekg(0);
  }
  for (std::string line; std::getline(file, line) && !file.eof();) {
    const Json commit = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!commit.is_object() || commit.value("step", Json()) != commits_.size() + 1) {
      *this = CommitHistory(path_);  // The file was rewritten.
      return;
    }
    commits_.push_back({commit.at("loss"), commit.at("time")});
    if (commit.contains("validation_loss")) {
      validation_losses_.emplace_back(commits_.size(), commit.at("validation_loss"));
    }
    read_bytes_ += line.size() + 1;
    last_line_ = line + "\n";
  }
}

}  // namespace farpipe
