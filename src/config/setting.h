#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace farpipe {

struct RunDefinition;

// Binds a key of the configuration to a field. One declaration drives parsing, overrides,
// validation, formatting and the digest. The default is the field's initializer.
struct Setting {
  std::string name;
  std::variant<bool*, int*, int64_t*, uint64_t*, double*, std::string*, std::vector<int>*,
               std::vector<double>*, std::vector<std::string>*>
      field;
  // Inclusive limits of a number, or of each number in an array.
  double minimum = 0;
  double maximum = std::numeric_limits<int>::max();
  std::vector<std::string_view> choices;  // The allowed strings; empty allows all.

  // The value, as FormatSettingValue prints it, of runs that predate the setting. At this value the
  // setting is omitted from ListDefinition, so adding a setting changes no run's ID or state. Every
  // setting of the definition that release 0.1.0 lacks must have one, and it never changes.
  std::string_view legacy_value;
  // Replaces the field's initializer for a new run, where the default depends on other settings.
  // Called in the order of the table, unless the configuration gives the setting.
  void (*set_default)(RunDefinition&) = nullptr;
};

// Returns null if there is no setting called `name`.
const Setting* FindSetting(const std::vector<Setting>& settings, std::string_view name);

// Stores `value` in the setting called `name`. Throws Error, naming `prefix` + `name`, if there is
// no such setting or the value has the wrong type or range.
void AssignSetting(const std::vector<Setting>& settings, std::string_view prefix,
                   std::string_view name, const toml::node& value);

// AssignSetting for each key of `table`, which errors call `path`.
void AssignSettings(const std::vector<Setting>& settings, const std::string& path,
                    const toml::table& table);

// Returns the elements of `node`. Throws Error, naming `path`, unless it is an array of tables.
std::vector<const toml::table*> ListTables(const toml::node& node, std::string_view path);

// Throws Error, naming the line and the column.
toml::table ParseToml(std::string_view text);

// The inverse of FormatSettingValue. Throws Error.
void ParseSettingValue(const Setting& setting, std::string_view text);

// Returns the field's value as TOML. Equal values have equal text, which parses to the same bits.
std::string FormatSettingValue(const Setting& setting);
// Returns "name = value".
std::string FormatSetting(const Setting& setting);

}  // namespace farpipe
