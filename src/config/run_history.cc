#include "config/run_history.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.h"

namespace farpipe {

bool ExtendsHistory(const RunHistory& history, const RunHistory& prefix) {
  return history.size() > prefix.size() &&
         std::equal(prefix.begin(), prefix.end(), history.begin(),
                    [](const RunRecord& a, const RunRecord& b) { return a.run_id == b.run_id; });
}

// A parent precedes its forks, so the two paths up the tree meet at their common ancestor.
Step GetLastSharedStep(const RunHistory& history, int run_index) {
  Step step = history.back().fork_step;
  for (int current_index = static_cast<int>(history.size()) - 1; current_index != run_index;) {
    int& later_index = current_index > run_index ? current_index : run_index;
    step = std::min(step, history.at(later_index).fork_step);
    later_index = history.at(later_index).parent_index;
  }
  return step;
}

int FindComputingRun(const RunHistory& history, int run_index, Step step) {
  while (run_index > 0 && history.at(run_index).fork_step >= step) {
    run_index = history.at(run_index).parent_index;
  }
  return run_index;
}

std::string DescribeFork(const RunHistory& history) {
  const RunRecord& fork = history.back();
  const RunRecord& parent = history.at(fork.parent_index);
  std::vector<std::string> changes;
  for (const std::string& line : fork.definition) {
    const bool is_setting = line.find('.') < line.find('=');
    if (is_setting && std::ranges::count(parent.definition, line) == 0) changes.push_back(line);
  }
  if (parent.data_digest && parent.data_digest != fork.data_digest)
    changes.emplace_back("other data");
  return fmt::format("Run {} is a fork of run {} at step {}{}{}.", fork.run_id.ToHex(),
                     parent.run_id.ToHex(), fork.fork_step, changes.empty() ? "" : ", with ",
                     fmt::join(changes, ", "));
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
