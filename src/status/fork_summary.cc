#include "status/fork_summary.h"

#include <algorithm>

#include "config/run_definition.h"
#include "config/settings_table.h"

namespace farpipe {
namespace {

std::vector<std::string> ListChanges(const RunRecord& parent, const RunRecord& run) {
  RunDefinition before = ParseDefinition(parent.definition);
  RunDefinition after = ParseDefinition(run.definition);
  const std::vector<Setting> earlier_settings = ListSettings(before);
  std::vector<std::string> changes;
  for (const Setting& setting : ListSettings(after)) {
    const Setting* earlier = FindSetting(earlier_settings, setting.name);
    if (earlier == nullptr || FormatSettingValue(*earlier) != FormatSettingValue(setting)) {
      changes.push_back(FormatSetting(setting));
    }
  }
  if (parent.data_digest && parent.data_digest != run.data_digest) changes.emplace_back("data");
  return changes;
}

}  // namespace

std::vector<ForkSummary> SummarizeLine(const RunHistory& history) {
  std::vector<ForkSummary> line;
  for (size_t index = history.size(); index-- > 0; index = history[index].parent_index + 1) {
    const RunRecord& run = history[index];
    line.push_back({run.fork_step, run.run_id, ParseDefinition(run.definition).GetTokensPerStep(),
                    ListChanges(history.at(run.parent_index), run)});
    if (index == 0) break;
  }
  std::ranges::reverse(line);
  return line;
}

}  // namespace farpipe
