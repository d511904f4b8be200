#include "config/path_encoding.h"

#include "base/error.h"
#include "config/setting.h"

namespace farpipe {
namespace {

void CheckPath(const char* setting_name, const std::string& path) {
  std::string parsed_path = path;
  const Setting setting{.name = setting_name, .field = &parsed_path};
  ParseSettingValue(setting, FormatSettingValue(setting));
  if (parsed_path == path) return;
  throw Error(
      "{} has the path {}, which is not UTF-8, so a TOML file cannot hold it; rename it, or give "
      "the absolute path of a symbolic link to it",
      setting_name, parsed_path);
}

}  // namespace

void CheckPathEncoding(const DataConfig& data) {
  for (const std::string& pattern : data.train) CheckPath("data.train", pattern);
  for (const std::string& pattern : data.validation) CheckPath("data.validation", pattern);
  CheckPath("data.initial_weights", data.initial_weights);
}

}  // namespace farpipe
