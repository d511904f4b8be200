#include "fork/fork_arguments.h"

#include <algorithm>

#include "fork/fork_changes.h"

namespace farpipe {
namespace {

constexpr std::string_view kPrefix = "--fork-at ";

std::vector<std::string> FilterSettings(std::vector<std::string> lines, const Config& config,
                                        bool is_overridden) {
  std::erase_if(lines, [&](const std::string& line) {
    return config.overridden_settings.contains(line.substr(0, line.find(' '))) != is_overridden;
  });
  return lines;
}

}  // namespace

std::string FormatForkArguments(const Config& config, Step fork_step) {
  std::string text = std::string(kPrefix) + std::to_string(fork_step.value());
  for (const auto& lines : {ListGivenSettings(config), ListDataSettings(config)}) {
    for (const std::string& line : FilterSettings(lines, config, /*is_overridden=*/true)) {
      text += " --set " + line;
    }
  }
  for (const std::string& line : ListRevertLines(config)) text += " " + line;
  return text;
}

std::string RemoveDataArguments(std::string arguments) {
  const size_t offset = arguments.find(" --set data.");
  if (offset == std::string::npos) return arguments;
  const size_t end_offset = std::min(arguments.find(" --revert ", offset), arguments.size());
  return arguments.erase(offset, end_offset - offset);
}

std::vector<std::string> ListOverriddenSettings(const Config& config) {
  return FilterSettings(ListGivenSettings(config), config, /*is_overridden=*/true);
}

std::vector<std::string> ListFileSettings(const Config& config) {
  return FilterSettings(ListGivenSettings(config), config, /*is_overridden=*/false);
}

bool MatchesForkArguments(const RunRecord& run, const Config& config, Step fork_step) {
  return run.fork_step == fork_step &&
         HasSettings(run.definition, ListOverriddenSettings(config)) &&
         AcceptsSettings(run, ListRevertLines(config));
}

bool HasForkArguments(const RunRecord& run) {
  return std::ranges::any_of(run.superseded_settings,
                             [](const std::string& line) { return line.starts_with(kPrefix); });
}

bool DropsDataArguments(const RunRecord& run, const Config& config, Step fork_step) {
  const auto has_more_data_options = [&](std::string arguments) {
    for (const std::string& line :
         FilterSettings(ListDataSettings(config), config, /*is_overridden=*/true)) {
      const size_t offset = arguments.find(" --set " + line);
      if (offset == std::string::npos) return false;
      arguments.erase(offset, (" --set " + line).size());
    }
    return arguments.starts_with(kPrefix) && arguments.find(" --set data.") != std::string::npos;
  };
  return MatchesForkArguments(run, config, fork_step) && config.reverted_settings.empty() &&
         std::ranges::any_of(run.superseded_settings, has_more_data_options);
}

}  // namespace farpipe
