#include "config/setting.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>
#include <type_traits>

#include "base/error.h"

namespace farpipe {
namespace {

std::string FormatNode(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

void ReadValue(const Setting& setting, const toml::node& node, bool& field) {
  if (!node.is_boolean()) {
    throw Error("{} must be true or false, but is {}", setting.name, FormatNode(node));
  }
  field = node.as_boolean()->get();
}

void ReadValue(const Setting& setting, const toml::node& node, std::string& field) {
  if (!node.is_string()) {
    throw Error("{} must be a string, but is {}", setting.name, FormatNode(node));
  }
  field = node.as_string()->get();
  if (!setting.choices.empty() &&
      !std::count(setting.choices.begin(), setting.choices.end(), field)) {
    throw Error("{} must be one of \"{}\", but is {}", setting.name,
                fmt::join(setting.choices, "\", \""), FormatNode(node));
  }
}

template <typename Number>
void ReadValue(const Setting& setting, const toml::node& node, Number& field) {
  constexpr bool kIsInteger = std::is_integral_v<Number>;
  double value = std::numeric_limits<double>::quiet_NaN();
  if (node.is_integer()) value = static_cast<double>(node.as_integer()->get());
  if (node.is_floating_point() && !kIsInteger) value = node.as_floating_point()->get();
  if (!(value >= setting.minimum && value <= setting.maximum)) {
    throw Error("{} must be {} from {} to {}, but is {}", setting.name,
                kIsInteger ? "an integer" : "a number", setting.minimum, setting.maximum,
                FormatNode(node));
  }
  // Adding zero turns -0.0 into 0.0, so that both have one digest.
  field =
      kIsInteger ? static_cast<Number>(node.as_integer()->get()) : static_cast<Number>(value + 0.0);
}

// A single value stands for an array of one element.
template <typename Element>
void ReadValue(const Setting& setting, const toml::node& node, std::vector<Element>& field) {
  field.clear();
  if (!node.is_array()) return ReadValue(setting, node, field.emplace_back());
  for (const toml::node& element : *node.as_array()) {
    ReadValue(setting, element, field.emplace_back());
  }
}

std::string FormatValue(const std::string& value) { return FormatNode(toml::value(value)); }

template <typename Scalar>
std::string FormatValue(Scalar value) {
  return fmt::format("{}", value);
}

template <typename Element>
std::string FormatValue(const std::vector<Element>& values) {
  std::vector<std::string> elements;
  elements.reserve(values.size());
  for (const Element& value : values) elements.push_back(FormatValue(value));
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

// Returns the names that share the table of `name`, or else the names of all tables.
std::vector<std::string_view> ListAlternatives(const std::vector<Setting>& settings,
                                               std::string_view name) {
  const auto get_table = [](std::string_view key) { return key.substr(0, key.find('.')); };
  std::vector<std::string_view> siblings;
  std::vector<std::string_view> tables;
  for (const Setting& setting : settings) {
    const std::string_view table = get_table(setting.name);
    if (table == get_table(name)) siblings.emplace_back(setting.name);
    if (tables.empty() || tables.back() != table) tables.push_back(table);
  }
  return siblings.empty() ? tables : siblings;
}

}  // namespace

const Setting* FindSetting(const std::vector<Setting>& settings, std::string_view name) {
  const auto found = std::find_if(settings.begin(), settings.end(),
                                  [&](const Setting& setting) { return setting.name == name; });
  return found == settings.end() ? nullptr : &*found;
}

void AssignSetting(const std::vector<Setting>& settings, std::string_view prefix,
                   std::string_view name, const toml::node& value) {
  const Setting* found = FindSetting(settings, name);
  if (found == nullptr) {
    // The config.toml of every run of 0.1.0 and 0.2.0 has this removed setting.
    if (fmt::format("{}{}", prefix, name) == "runtime.routing") return;
    throw Error("unknown setting {}{}; expected one of: {}", prefix, name,
                fmt::join(ListAlternatives(settings, name), ", "));
  }
  Setting setting = *found;
  setting.name.insert(0, prefix);
  std::visit([&](auto* field) { ReadValue(setting, value, *field); }, setting.field);
}

void AssignSettings(const std::vector<Setting>& settings, const std::string& path,
                    const toml::table& table) {
  for (const auto& [key, value] : table) AssignSetting(settings, path + ".", key.str(), value);
}

std::vector<const toml::table*> ListTables(const toml::node& node, std::string_view path) {
  if (!node.is_array()) throw Error("{0} must be an array of tables: write [[{0}]]", path);
  std::vector<const toml::table*> tables;
  for (const toml::node& element : *node.as_array()) {
    if (!element.is_table()) throw Error("{}[{}] must be a table", path, tables.size());
    tables.push_back(element.as_table());
  }
  return tables;
}

toml::table ParseToml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw Error("invalid TOML at line {}, column {}: {}", error.source().begin.line,
                error.source().begin.column, error.description());
  }
}

void ParseSettingValue(const Setting& setting, std::string_view text) {
  const toml::table document = ParseToml(fmt::format("value = {}", text));
  std::visit([&](auto* field) { ReadValue(setting, *document.get("value"), *field); },
             setting.field);
}

std::string FormatSettingValue(const Setting& setting) {
  return std::visit([](const auto* field) { return FormatValue(*field); }, setting.field);
}

std::string FormatSetting(const Setting& setting) {
  return fmt::format("{} = {}", setting.name, FormatSettingValue(setting));
}

}  // namespace farpipe
