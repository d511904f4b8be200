#include "monitor/commit_history.h"

#include <fstream>
#include <nlohmann/json.hpp>

namespace farpipe {
namespace {

using Json = nlohmann::json;

// Lines that follow each other faster were copied from a commit log, and their times mean nothing.
constexpr double kMinStepSeconds = 1e-3;

}  // namespace

CommitHistory::CommitHistory(std::filesystem::path path, int64_t tokens_per_step)
    : path_(std::move(path)), tokens_per_step_(tokens_per_step) {}

Json CommitHistory::ReadCurves(size_t max_point_count) {
  ReadNewLines();
  Json losses = Json::array();
  Json goodputs = Json::array();
  const size_t steps_per_point = commits_.size() / max_point_count + 1;
  for (size_t begin = 0; begin < commits_.size(); begin += steps_per_point) {
    const size_t end = std::min(begin + steps_per_point, commits_.size());
    double loss_sum = 0;
    double seconds = 0;
    double tokens = 0;
    for (size_t index = begin; index < end; ++index) {
      loss_sum += commits_[index].loss;
      const double step_seconds = index > 0 ? commits_[index].time - commits_[index - 1].time : 0;
      if (step_seconds < kMinStepSeconds) continue;
      seconds += step_seconds;
      tokens += static_cast<double>(tokens_per_step_);
    }
    losses.push_back({end, loss_sum / static_cast<double>(end - begin)});
    if (seconds > 0) goodputs.push_back({end, tokens / seconds});
  }
  return {
      {"loss", losses}, {"validation_loss", validation_losses_}, {"tokens_per_second", goodputs}};
}

void CommitHistory::ReadNewLines() {
  std::ifstream file(path_, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(read_bytes_));
  for (std::string line; std::getline(file, line) && !file.eof();) {
    const Json commit = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!commit.is_object() || commit.value("step", Json()) != commits_.size() + 1) {
      *this = CommitHistory(path_, tokens_per_step_);  // The file was rewritten.
      return;
    }
    commits_.push_back({commit.at("loss"), commit.at("time")});
    if (commit.contains("validation_loss")) {
      validation_losses_.emplace_back(commits_.size(), commit.at("validation_loss"));
    }
    read_bytes_ += line.size() + 1;
  }
}

}  // namespace farpipe
