#pragma once

// A start never changes a history: `train`, `launch` and `worker` resume its current run. These
// functions only decide whether the start's arguments describe that history. They perform no I/O.

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

namespace farpipe {

// Returns the "table.key" of a "table.key = value" line, or of a value of --set.
std::string GetSettingName(const std::string& line);
// Returns the "table.key = value" line of `run` for the definition's setting called `name`.
std::string FormatRunSetting(const RunRecord& run, const std::string& name);

struct CommandCheck {
  // One sentence for each value of the command that a fork has replaced.
  std::vector<std::string> notes;
  // The "table.key = value" lines of the command that no run of the history has.
  std::vector<std::string> unknown_settings;
  // ListDataSettings of the command, if no run has its data.
  std::vector<std::string> unknown_data_settings;

  bool IsAccepted() const { return unknown_settings.empty() && unknown_data_settings.empty(); }
};

// `command` is a result of ReadConfig, and `data_digest` that of the data which it names, if that
// is known. An empty `history` accepts every command.
CommandCheck CheckCommand(const Config& command, std::optional<Digest> data_digest,
                          const RunHistory& history);

// The arguments by which `farpipe fork` finds a run: {DIR}, or {ADDRESSES, "--secret-file", FILE}.
using ForkTarget = std::vector<std::string>;

// Returns a shell command. `overrides` are "table.key = value" lines, or values of --set.
std::string FormatForkCommand(const ForkTarget& target, std::optional<Step> step,
                              const std::vector<std::string>& overrides);

// Returns the error for a `check` that is not accepted. Its last line is the command of the fork.
std::string DescribeRefusal(const CommandCheck& check, const RunHistory& history,
                            const std::string& directory, const ForkTarget& target);

// Returns why an unfinished run with RunDefinition::HasRetiredInt8 does not continue. The last line
// is the command of the fork, which also has `overrides`.
std::string DescribeRetiredInt8(const ForkTarget& target, std::vector<std::string> overrides = {});

}  // namespace farpipe
