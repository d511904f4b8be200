#include "fork/command_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/command_line.h"
#include "config/settings_table.h"

namespace farpipe {

std::string GetSettingName(const std::string& line) {
  const size_t offset = std::min(line.find_first_not_of(' '), line.size());
  return line.substr(offset, line.find_first_of(" =", offset) - offset);
}

std::string FormatRunSetting(const RunRecord& run, const std::string& name) {
  RunDefinition definition = ParseDefinition(run.definition);
  CreateBoundarySettings(definition, name);
  const std::vector<Setting> settings = ListSettings(definition);
  return FormatSetting(*FindSetting(settings, name));
}

CommandCheck CheckCommand(const Config& command, std::optional<Digest> data_digest,
                          const RunHistory& history) {
  CommandCheck check;
  if (history.empty()) return check;
  for (const std::string& line : ListGivenSettings(command)) {
    const std::string name = GetSettingName(line);
    const std::string current_line = FormatRunSetting(history.back(), name);
    if (line == current_line) continue;
    if (std::ranges::any_of(
            history, [&](const RunRecord& run) { return FormatRunSetting(run, name) == line; })) {
      check.notes.push_back(
          fmt::format("a fork has replaced {}; the run continues with {}", line, current_line));
    } else {
      check.unknown_settings.push_back(line);
    }
  }
  if (!data_digest || HasData(history.back(), *data_digest)) return check;
  if (std::ranges::any_of(history,
                          [&](const RunRecord& run) { return HasData(run, *data_digest); })) {
    check.notes.emplace_back(
        "a fork has replaced the data of data.train and data.validation; the run continues with "
        "the fork's data");
  } else {
    check.unknown_data_settings = ListDataSettings(command);
  }
  return check;
}

std::string FormatForkCommand(const ForkTarget& target, std::optional<Step> step,
                              const std::vector<std::string>& overrides) {
  std::vector<std::string> arguments = {ReadCommandLine().front(), "fork"};
  arguments.insert(arguments.end(), target.begin(), target.end());
  if (step) arguments.insert(arguments.end(), {"--fork-at", std::to_string(step->value())});
  for (std::string line : overrides) {
    if (const size_t offset = line.find(" = "); offset < line.find('=')) {
      line = fmt::format("{}={}", line.substr(0, offset), line.substr(offset + 3));
    }
    arguments.insert(arguments.end(), {"--set", line});
  }
  return FormatShellCommand(arguments);
}

std::string DescribeRefusal(const CommandCheck& check, const RunHistory& history,
                            const std::string& directory, const ForkTarget& target) {
  std::vector<std::string> differences;
  std::vector<std::string> overrides = check.unknown_settings;
  if (!overrides.empty()) {
    std::vector<std::string> current_lines;
    std::ranges::transform(overrides, std::back_inserter(current_lines),
                           [&](const std::string& line) {
                             return FormatRunSetting(history.back(), GetSettingName(line));
                           });
    differences.push_back(DescribeRunMismatch(current_lines, overrides));
  }
  if (!check.unknown_data_settings.empty()) {
    differences.emplace_back(
        "the content of data.train or data.validation differs, or data.train_weights does");
    std::ranges::copy(check.unknown_data_settings, std::back_inserter(overrides));
  }
  return fmt::format(
      "{} belongs to another run: {}. Restore that run's inputs to resume it, or choose another "
      "directory. To continue it with the new inputs, run this first:\n  {}",
      directory, fmt::join(differences, ", and "),
      FormatForkCommand(target, std::nullopt, overrides));
}

std::string DescribeRetiredInt8(const ForkTarget& target, std::vector<std::string> overrides) {
  overrides.push_back(fmt::format("training.int8_version={}", kInt8Version));
  return fmt::format(
      "the run has training.int8_version = 1, the arithmetic of release 0.2.0, whose biased "
      "rounding lets the attention scores grow without bound. To continue from its last commit "
      "with the current arithmetic, run this first:\n  {}",
      FormatForkCommand(target, std::nullopt, overrides));
}

}  // namespace farpipe
