#include "config/run_history.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "base/error.h"
#include "config/run_definition.h"
#include "config/settings_table.h"
#include "config/shared_step.h"
#include "data/window_order.h"

namespace farpipe {
namespace {

std::vector<std::string> ListSettingLines(RunDefinition definition) {
  std::vector<std::string> lines;
  std::ranges::transform(ListSettings(definition), std::back_inserter(lines), FormatSetting);
  return lines;
}

std::string DescribeNewSource(const SourcePosition& source, int sequence_length) {
  if (source.extensions.empty()) {
    return "is read from its start. If it has files that the run has read, they are read again";
  }
  int64_t added_count = 0;
  for (const TokenRange& range : source.extensions.back().added_ranges) {
    added_count += range.token_count;
  }
  return fmt::format(
      "has {} more tokens in added files. The fork first reads the {} tokens of it that the run "
      "has "
      "not read, and then whole epochs",
      added_count, CountUnreadWindows(source.extensions, sequence_length) * sequence_length);
}

std::string DescribeSources(const RunRecord& fork) {
  const RunDefinition definition = ParseDefinition(fork.definition);
  const MixtureStart start = definition.GetMixtureStart();
  if (start.sources.empty()) return "";
  std::vector<int64_t> counts;
  std::string text;
  for (size_t index = 0; index < fork.mixture.size(); ++index) {
    const SourcePosition& source = start.sources.at(index);
    counts.push_back(source.token_count);
    if (source.token_count > 0) continue;
    text += fmt::format("\n{} {}.",
                        fork.mixture.size() > 1 ? fmt::format("Source {}", index) : "data.train",
                        DescribeNewSource(source, definition.training.sequence_length));
  }
  if (std::ranges::count(counts, 0) == std::ssize(counts)) return text;
  return fmt::format("\nIts sources read on after [{}] tokens.{}", fmt::join(counts, ", "), text);
}

}  // namespace

ReplayState ReplayState::Select(const RunHistory& history, int next_index) const {
  return {change_count + 1,
          next_index == GetCurrentRunIndex(history) ? std::nullopt : std::optional(next_index)};
}

int GetCurrentRunIndex(const RunHistory& history) {
  return std::max(static_cast<int>(history.size()) - 1, 0);
}

bool HasSameRuns(const RunHistory& left, const RunHistory& right) {
  return std::ranges::equal(left, right, {}, &RunRecord::run_id, &RunRecord::run_id);
}

bool ExtendsHistory(const RunHistory& history, const RunHistory& prefix) {
  return history.size() > prefix.size() &&
         std::ranges::equal(std::span(history).first(prefix.size()), prefix, {}, &RunRecord::run_id,
                            &RunRecord::run_id);
}

bool AreRivalHistories(const RunHistory& left, const RunHistory& right) {
  const auto [left_run, right_run] =
      std::ranges::mismatch(left, right, {}, &RunRecord::run_id, &RunRecord::run_id);
  return left_run != left.begin() && left_run != left.end() && right_run != right.end();
}

// A parent precedes its forks, so the two paths up the tree meet at their common ancestor.
Step FindLastSharedStep(const RunHistory& history, int left_index, int right_index) {
  Step step(INT64_MAX);
  while (left_index != right_index) {
    int& later_index = left_index > right_index ? left_index : right_index;
    step = std::min(step, history.at(later_index).fork_step);
    later_index = history.at(later_index).parent_index;
  }
  return step;
}

Step GetLastSharedStep(const RunHistory& history, int run_index) {
  return std::min(history.back().fork_step,
                  FindLastSharedStep(history, GetCurrentRunIndex(history), run_index));
}

bool IsInLine(const RunHistory& history, int run_index, Step step) {
  const int current_index = GetCurrentRunIndex(history);
  return run_index == current_index || (run_index >= 0 && run_index < current_index &&
                                        step <= GetLastSharedStep(history, run_index));
}

Step FindMaxStep(const RunHistory& history, const RunDefinition& definition) {
  int64_t step = definition.training.steps;
  for (const RunRecord& run : history) {
    step = std::max(step, ParseDefinition(run.definition).training.steps);
  }
  return Step(step);
}

std::set<Step> ListOriginSteps(const RunHistory& history) {
  std::set<Step> steps;
  for (int index = GetCurrentRunIndex(history); index > 0; index = history[index].parent_index) {
    steps.insert(history[index].fork_step);
  }
  return steps;
}

std::set<Step> ListDataChanges(const RunHistory& history) {
  const auto get_loss_settings = [](const RunRecord& run) {
    const TrainingSettings training = ParseDefinition(run.definition).training;
    return std::tuple(training.sequence_length, training.assistant_only_loss,
                      training.mask_documents, training.end_of_document_token,
                      training.start_of_document_token);
  };
  std::set<Step> steps;
  for (int index = GetCurrentRunIndex(history); index > 0; index = history[index].parent_index) {
    const RunRecord& fork = history[index];
    const RunRecord& parent = history[fork.parent_index];
    if (!HasData(parent, fork.data_digest.value()) ||
        get_loss_settings(parent) != get_loss_settings(fork)) {
      steps.insert(fork.fork_step);
    }
  }
  return steps;
}

Step FindLastDataChange(const RunHistory& history) {
  const std::set<Step> steps = ListDataChanges(history);
  return steps.empty() ? Step(0) : *steps.rbegin();
}

int FindComputingRun(const RunHistory& history, int run_index, Step step) {
  while (run_index > 0 && history.at(run_index).fork_step >= step) {
    run_index = history.at(run_index).parent_index;
  }
  return run_index;
}

bool HasData(const RunRecord& run, Digest data_digest) {
  return ComputeRunId(run.definition, data_digest) == run.run_id;
}

std::string DescribeFork(const RunHistory& history) {
  const RunRecord& fork = history.back();
  const RunRecord& parent = history.at(fork.parent_index);
  std::vector<std::string> changes;
  for (const std::string& line : ListSettingLines(ParseDefinition(fork.definition))) {
    if (!HasSettings(parent.definition, {line})) changes.push_back(line);
  }
  const bool has_other_data = !HasData(parent, fork.data_digest.value());
  if (has_other_data) changes.emplace_back("other data");
  std::string text = fmt::format("Run {} is a fork of run {} at step {}{}{}.", fork.run_id.ToHex(),
                                 parent.run_id.ToHex(), fork.fork_step,
                                 changes.empty() ? "" : ", with ", fmt::join(changes, ", "));
  if (has_other_data) text += DescribeSources(fork);
  return text;
}

void ValidateHistory(const RunHistory& history) {
  for (int index = 1; index < std::ssize(history); ++index) {
    const RunRecord& fork = history[index];
    if (fork.parent_index < 0 || fork.parent_index >= index || !fork.data_digest ||
        fork.fork_step <= history[fork.parent_index].fork_step) {
      throw Error("fork {} has parent {} and step {}, which contradicts the earlier runs", index,
                  fork.parent_index, fork.fork_step);
    }
  }
}

}  // namespace farpipe
